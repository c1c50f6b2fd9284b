"""Creates corpora, changes their files, and indexes them again."""

import itertools
import re
from collections import defaultdict
from functools import partial

from exactstream import Loader, Source, build_index, remove_file_copies
from exactstream.errors import DataError
from tests.histories.corpus import MAX_TOKEN_COUNT, SUBSETS, Build, File, Row
from tests.histories.oracle import SubsetTable
from tests.support.rebuilds import build_and_confirm


class Corpora:
    """`builds[i]` lists the builds of corpus `i`, oldest first.

    A job keeps reading the build that its checkpoint names. A rebuild that changes existing files
    therefore works on a copy of the data directory.
    """

    def __init__(self, directory, call):
        self.builds = []
        self.has_validation_set = []  # By corpus. If so, no source may include that subset.
        self.subset_table = SubsetTable()
        self.deleted_files = set()
        self._directory = directory
        self._call = call
        self._markers = itertools.count(1)
        self._name_numbers = itertools.count()

    def get_latest_build(self, index_location):
        builds = itertools.chain(*self.builds)
        return [build for build in builds if build.index_location == index_location][-1]

    def create_corpus(self, random):
        """Return the new corpus's index in `builds`."""
        suffix = random.choice([".jsonl", ".jsonl.zst"])
        files = [self._create_file(random, suffix) for _ in range(random.randint(3, 6))]
        self.builds.append([])
        self.has_validation_set.append(random.random() < 0.6)
        self._add_build(random, -1, files, self._name_data_directory(), self._name_path("index"))
        return len(self.builds) - 1

    def rebuild_index(self, random, corpus_index):
        previous = self.builds[corpus_index][-1]
        data_directory, index_location = previous.data_directory, previous.index_location
        files = [file for file in previous.files if file.first_marker not in self.deleted_files]
        suffix = "." + previous.files[0].path.partition(".")[2]
        changes = ["add", "append", "rename", "remove", "parent"]
        changes = random.sample(changes, random.randint(1, 3)) if len(files) > 1 else ["add"]
        if {"append", "rename", "remove"} & set(changes):
            data_directory = self._name_data_directory()
        for change in changes:
            random.shuffle(files)
            if change == "add":
                files.append(self._create_file(random, suffix))
            elif change == "append":
                files[0] = files[0]._replace(rows=files[0].rows + self._create_rows(random))
            elif change == "rename":
                files[0] = files[0]._replace(path=self._name_file(random, suffix))
            elif change == "remove" and len(files) > 2:
                files.remove(max(files[:2], key=lambda file: file.first_marker))  # Not the oldest.
            elif change == "parent" and data_directory.parent != self._directory:
                files = [file._replace(path=f"{data_directory.name}/{file.path}") for file in files]
                data_directory = data_directory.parent
        options = {}
        if random.random() < 0.4:
            index_location, options = self._name_path("index"), {"previous_index": index_location}
        self._add_build(random, corpus_index, files, data_directory, index_location, **options)

    def delete_file(self, first_marker):
        """Delete every version of a file, and the copies in every build."""
        self.deleted_files.add(first_marker)
        paths_by_location = defaultdict(set)
        for build in itertools.chain(*self.builds):
            for file in build.files:
                if file.first_marker == first_marker:
                    (build.data_directory / file.path).unlink(missing_ok=True)
                    paths_by_location[build.index_location].add(file.path)
        for index_location, paths in paths_by_location.items():
            self._call(remove_file_copies, index_location, sorted(paths))

    def _add_build(self, random, corpus_index, files, data_directory, index_location, **options):
        files = tuple(sorted(files))
        for file in files:
            if not (data_directory / file.path).exists():
                file.write_rows(data_directory)
        options |= {"block_bytes": random.choice([None, 200, 1000]), "process_count": 1}
        options["always_copy"] = random.random() < 0.2
        paths = [file.path for file in files]
        options["build"] = partial(self._call, build_index)
        markers = [f.first_marker for build in self.builds[corpus_index][-1:] for f in build.files]
        summary = confirm_refused_build(
            not self.deleted_files.isdisjoint(markers),
            build_and_confirm,
            data_directory,
            index_location,
            paths=paths,
            **options,
        )
        build = Build(data_directory, index_location, summary.fingerprint, files)
        self.builds[corpus_index].append(build)
        self.subset_table.add_build(build, [read_markers(index_location, s) for s in SUBSETS])

    def _name_path(self, prefix):
        return self._directory / f"{prefix}-{next(self._name_numbers)}"

    def _name_data_directory(self):
        return self._name_path("data") / "crawl" / "shards"

    def _name_file(self, random, suffix):
        return f"part-{random.randrange(100):02d}-{next(self._name_numbers)}{suffix}"

    def _create_file(self, random, suffix):
        return File(self._name_file(random, suffix), self._create_rows(random))

    def _create_rows(self, random):
        bad_fraction = random.choice([0, 0, 0.1])
        return tuple(
            Row(
                next(self._markers),
                min(MAX_TOKEN_COUNT, 1 + int(random.lognormvariate(1.7, 1))),
                random.choice(["decode", "transform"]) if random.random() < bad_fraction else None,
            )
            for _ in range(random.randint(15, 70))
        )


def confirm_refused_build(has_lost_erased_file, build_function, *arguments, **options):
    """A build with new rows raises until the deletion of an erased file is confirmed."""
    try:
        return build_function(*arguments, **options)
    except DataError as error:
        match = re.search(r"--confirm-deletions=(\w+)", str(error))
        if not (match and has_lost_erased_file):
            raise
    return build_function(*arguments, confirm_deletions=match[1], **options)


def read_markers(index_location, subset):
    with Loader(Source(index_location, subset=subset), global_batch_size=64) as loader:
        return [row["marker"] for batch in loader for row in batch.rows]
