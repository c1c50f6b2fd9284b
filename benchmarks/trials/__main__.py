"""`python -m benchmarks.trials MODULE:FUNCTION JSON_ARGUMENTS` prints the result as JSON."""

import json
import os
import sys
from importlib import import_module

if __name__ == "__main__":
    module_name, function_name = sys.argv[1].split(":")
    package = "" if module_name.startswith("experiments.") else "benchmarks."
    function = getattr(import_module(package + module_name), function_name)
    print("\n" + json.dumps(function(**json.loads(sys.argv[2]))), flush=True)
    os._exit(0)  # Some peers wait for their threads when an iterator is left unfinished.
