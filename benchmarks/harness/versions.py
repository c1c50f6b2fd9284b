"""Runs the trials on another version of the package, such as the last release."""

import os
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from benchmarks.harness.corpus import Corpus
from benchmarks.harness.processes import run_trial


@dataclass(frozen=True)
class Version:
    """Each version builds its own indexes. Without `source_directory`, it is the installed one."""

    name: str
    index_directory: Path
    source_directory: Path | None = None

    def label_case(self, case_name: str) -> str:
        return f"{case_name} ({self.name})" if self.source_directory else case_name

    def run_trial(
        self, target: str, arguments: Mapping, *, environment: Mapping | None = None, **options
    ):
        variables = dict(environment or {})
        if self.source_directory:
            paths = [str(self.source_directory), variables.get("PYTHONPATH")]
            variables["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
        return run_trial(target, arguments, environment=variables, **options)

    def index_files(self, data_directory: Path, index_name: str, **options) -> str:
        """Return the location of an index. `options` go to `build_index` if it does not exist."""
        if not (location := self.index_directory / index_name).exists():
            arguments = {"data_directory": data_directory, "location": location, **options}
            if self.source_directory:
                self.run_trial("harness.versions:write_index", arguments)
            else:
                write_index(**arguments)
        return str(location)

    def index_corpus(self, corpus: Corpus, format_name: str) -> str:
        name = f"{corpus.directory.name}-{format_name}"
        return self.index_files(corpus.write_files(format_name), name, pattern=f"*.{format_name}")


def write_index(data_directory: str, location: str, **options) -> None:
    from exactstream import build_index

    build_index(data_directory, location, **options)
