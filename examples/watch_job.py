"""Follow a job with `exactstream status --watch`, and write its report to DIRECTORY/report.html.

python examples/watch_job.py INDEX_LOCATION DIRECTORY
"""

import subprocess
import sys
import time

from exactstream import Loader

index_location, directory = sys.argv[1:]
command, location = [sys.executable, "-m", "exactstream"], f"{directory}/data"
with Loader(index_location, global_batch_size=20, checkpoint_location=location) as loader:
    loader.save_checkpoint(after_batch=next(loader)).result()
    watcher = subprocess.Popen([*command, "status", location, "--watch"])  # Or in another terminal.
    for batch in loader:
        time.sleep(0.05)  # The training step.
        if batch.is_last_in_epoch or batch.step % 20 == 0:
            loader.save_checkpoint(after_batch=batch).result()

assert watcher.wait() == 0  # It exits when the job has closed.
subprocess.run([*command, "report", location, "--output", f"{directory}/report.html"], check=True)
