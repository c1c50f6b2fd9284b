"""A corpus whose files are added, renamed, appended to and taken down while a job reads it."""

import itertools
import re
import tempfile
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np

import exactstream
from exactstream.errors import DataError
from tests.promises import client, corpus
from tests.promises.programs import read_subset

SUBSETS = {"default": (0.0, 0.6), "code": (0.0, 1.0), "rebuilt": (0.6, 0.9)}
VOCABULARY_SIZE = 1 << 30


class Dataset:
    """`rows[name]` has the rows of the source's build by row ID. `first_token_id` identifies a row.

    The source "rebuilt" is another subset of the rows of "default", in other files and a new index.
    """

    def __init__(self, generator, location):
        self.generator, self.location = generator, location
        self.has_token_files = generator.random() < 0.25
        self.row_scale = generator.choice([15, 60])
        self.text_scale = generator.choice([20, 1500])
        self.row_count = self.file_count = 0
        self.rows, self.subset_row_ids, self.fingerprints = {}, {}, {}
        self.erased_keys = set()
        self.has_unread_file = False  # Whether a rebuild has added a file that `rows` lacks.
        self.unconfirmed_indexes = set()  # Locations with a deletion since their last build.
        self.add_source("default", [self.generate_file() for _ in range(generator.choice([7, 20]))])
        self.add_source("code", [self.generate_file() for _ in range(5)])

    def draw_path(self):
        self.file_count += 1
        extension = "npy" if self.has_token_files else self.generator.choice(corpus.EXTENSIONS)
        return f"{self.generator.choice('abc')}/é {self.file_count}x.{extension}"

    def generate_file(self):
        generator, path, rows = self.generator, self.draw_path(), []
        bad_fraction = generator.choice([0, 0, 0.05, 0.15])
        stage = "decode" if self.has_token_files else "transform"
        for row_index in range(int(self.row_scale * min(generator.paretovariate(1.5) + 1, 8))):
            self.row_count += 1
            key = self.row_count * corpus.MAX_TOKEN_COUNT
            text_size = int(self.text_scale * min(generator.paretovariate(1.2), 40))
            text = f"<<{key}>> {generator.randbytes(text_size).hex()}"
            token_count = min(int(6 * generator.paretovariate(1.3)) - 5, 200)
            failure_stage = stage if generator.random() < bad_fraction else None
            rows.append(corpus.ExpectedRow(path, row_index, text, key, token_count, failure_stage))
        return rows

    def write_files(self, name, files):
        with tempfile.TemporaryDirectory() as directory:
            for rows in files:
                path = Path(directory, rows[0].path)
                path.parent.mkdir(parents=True, exist_ok=True)
                if self.has_token_files:
                    token_ids = [
                        [VOCABULARY_SIZE] * bool(row.failure_stage) + row.get_token_ids()
                        for row in rows
                    ]
                    np.save(path, np.concatenate(token_ids).astype(np.int32))
                elif "jsonl" in path.name:
                    corpus.write_json_lines(path, rows)
                else:
                    corpus.write_table(path, rows)
            client.copy_location(directory, f"{self.location}/{name}")

    def get_index_location(self, name):
        return f"{self.location}/{name}-index"

    def build_index(self, name, **options):
        choose = self.generator.choice
        options |= choose([{}, {"always_copy": True}] * 2 + [{"prefer_in_place": True}])
        if self.has_token_files:
            options["token_files"] = exactstream.TokenFileOptions(
                eos_token_id=corpus.SEPARATOR_TOKEN_ID, vocabulary_size=VOCABULARY_SIZE
            )
        # A resume uses the checkpoint's block records only if the pages are outside the root.
        with patch(
            "exactstream.index.building.publish._MAX_INLINE_TABLE_BYTES", choose([0, 0, 1 << 19])
        ):
            return self.build_and_confirm(name, options)

    def build_and_confirm(self, name, options):
        """Every build has a new file, so it needs a confirmation exactly after a deletion."""
        location = self.get_index_location(name)
        build = partial(
            exactstream.build_index, f"{self.location}/{name}", location, process_count=1, **options
        )
        key = None
        omits_file = "previous_index" in options and self.has_unread_file
        if omits_file or options.get("previous_index", location) in self.unconfirmed_indexes:
            try:
                key = build().confirmation_key
            except DataError as error:
                key = re.search(r"--confirm-deletions[ =](\w+)", str(error))[1]
            assert key, "new rows were accepted after an unconfirmed deletion"
        summary = build(confirm_deletions=key)
        assert not summary.confirmation_key
        self.unconfirmed_indexes.discard(location)
        return summary

    def add_source(self, name, files, **options):
        self.write_files(name, files)
        self.fingerprints[name] = self.build_index(name, **options).fingerprint
        self.rows[name] = sorted(itertools.chain(*files), key=lambda row: row.path)
        self.subset_row_ids[name] = read_subset(self.get_index_location(name), SUBSETS[name])

    def list_files(self, name):
        groups = itertools.groupby(self.rows[name], lambda row: row.path)
        files = [list(rows) for _, rows in groups]
        return [rows for rows in files if rows[0].first_token_id not in self.erased_keys]

    def add_rebuilt_source(self):
        """Rename some files, append to some, and index them in a new location."""
        files = [self.generate_file()]
        for rows in self.list_files("default"):
            path = self.generator.choice(["", "moved/"]) + rows[0].path
            if self.generator.random() < 0.3:
                rows += self.generate_file()
            files.append([replace(row, path=path, row_index=i) for i, row in enumerate(rows)])
        self.add_source("rebuilt", files, previous_index=self.get_index_location("default"))

    def rebuild_with_new_file(self, name):
        """Publish a build with other row IDs and groups, which a started job must not read."""
        self.write_files(name, [self.generate_file()])
        self.build_index(name)
        self.has_unread_file = True

    def damage_index(self, name):
        """The next build must restore the damaged one, which jobs may still name."""
        client.open_object_store(self.get_index_location(name)).put("exactstream-index", b"damaged")

    def find_file_versions(self, file_key):
        """Return, by source, the rows of the file whose first row has the key `file_key`."""
        files = ((name, rows) for name in self.rows for rows in self.list_files(name))
        return {name: rows for name, rows in files if rows[0].first_token_id == file_key}

    def take_down_file(self, file_key):
        for name, rows in self.find_file_versions(file_key).items():
            client.open_object_store(f"{self.location}/{name}").delete(rows[0].path)
            exactstream.remove_file_copies(self.get_index_location(name), [rows[0].path])
            self.unconfirmed_indexes.add(self.get_index_location(name))
            self.erased_keys |= {row.first_token_id for row in rows}
