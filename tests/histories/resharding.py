"""Moves a corpus's rows between files, and restarts a fork of the job on the result.

The oracle identifies a file by its first row, so the job itself never continues on such a build.
"""

import ast
import re
import tempfile
from collections import defaultdict
from contextlib import closing
from pathlib import Path

from exactstream import Loader, Source, build_index, fork_checkpoint
from exactstream.errors import ConfigurationError
from tests.histories import oracle
from tests.histories.corpus import SUBSETS, File
from tests.histories.indexes import confirm_refused_build

REMEDY = re.compile(r"source '(.*?)': .* Add (\[.*\]) to excluded_paths")


def move_rows(random, files):
    """Return `files` after a merge, append, split, recompression or reshard of two of them."""
    first, second, *others = random.sample(files, len(files))
    rows, middle = first.rows + second.rows, random.randrange(5, len(first.rows) - 5)
    shuffled_rows = tuple(random.sample(rows, len(rows)))
    kept_files, parts = random.choice(
        [
            ([], [rows]),
            ([first._replace(rows=rows)], []),
            ([second], [first.rows[:middle], first.rows[middle:]]),
            ([second], [first.rows]),
            ([], [shuffled_rows[start::3] for start in range(3)]),
        ]
    )
    suffix = random.choice([".jsonl", ".jsonl.zst"])
    return others + kept_files + [File(f"new-{i}{suffix}", part) for i, part in enumerate(parts)]


def check_resharded_corpus(job, random, name):
    """No row may change its subset, no excluded row may return, and no other file is refused."""
    lineage, build = job.lineage, job.corpora.builds[job.sources[name].corpus_index][-1]
    old_files = [f for f in build.files if f.first_marker not in job.corpora.deleted_files]
    if len(old_files) < 2 or name not in lineage.states[-1].builds:
        return
    directory, files = Path(tempfile.mkdtemp(dir=job.directory)), move_rows(random, old_files)
    for file in files:
        file.write_rows(directory / "data")
    options = {"previous_index": build.index_location, "pattern": "**/*", "process_count": 1}
    confirm_refused_build(
        len(old_files) < len(build.files),
        job.call_api,
        build_index,
        directory / "data",
        directory / "index",
        **options,
    )
    checkpoint_id = lineage.states[-1].checkpoint_id
    job.call_api(fork_checkpoint, lineage.location, checkpoint_id, directory / "run")
    subset_index, refused_paths = random.randrange(len(SUBSETS)), defaultdict(list)
    subset = random.choice([SUBSETS[subset_index], (0, 1)])
    while True:
        # Excluding a merged file excludes rows of the paused sources too.
        sources = {
            key: Source(source.index_location, 0, excluded_paths=refused_paths[key])
            for key, source in job.sources.items()
        }
        source = Source(directory / "index", subset=subset, excluded_paths=refused_paths["new"])
        try:
            markers = read_from_start(sources | {"new": source}, directory / "run")
            break
        except ConfigurationError as error:
            if "leave no row" in str(error):
                return
            if not (match := REMEDY.search(str(error))):
                raise
            paths = ast.literal_eval(match[2])
            assert set(paths).isdisjoint(refused_paths[match[1]]), "the remedy has no effect"
            refused_paths[match[1]] += paths
    job.counts["refused_moves"] += bool(refused_paths["new"])
    unchanged_paths = {file.path for file in files if file in old_files}
    oracle.check_empty(
        "unchanged files were refused", unchanged_paths.intersection(refused_paths["new"])
    )
    oracle.check_empty("excluded rows returned after a move", markers & lineage.excluded_markers)
    subset_indexes = job.corpora.subset_table.subset_indexes
    moved = [m for m in markers if subset != (0, 1) and subset_indexes[m] != subset_index]
    oracle.check_empty("moved rows changed their subset", moved)


def read_from_start(sources, checkpoint_location):
    loader = Loader(sources, global_batch_size=64, checkpoint_location=checkpoint_location)
    with closing(loader):
        loader.load_state_dict(None)
        return {row["marker"] for batch in loader for row in batch.rows}
