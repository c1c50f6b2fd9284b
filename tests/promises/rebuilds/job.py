"""Rebuilds the index of a `ChangingCorpus`, and reads its subsets and a job's remaining rows."""

import ast
import random
import re
from collections import Counter
from functools import partial
from operator import eq

import exactstream
from exactstream.errors import ConfigurationError
from tests.promises import corpus
from tests.promises.rebuilds.files import ChangingCorpus, get_key, serve_directory
from tests.support.rebuilds import build_and_confirm

SUBSETS = ((0, 0.5), (0.5, 1))
LOSSLESS_CHANGES = {"add", "append", "rename", "convert", "restore"}


class Job:
    """Confirms every deletion, unless it `has_hidden_moves`, which a confirmation could hide."""

    def __init__(self, seed, directory, url, has_hidden_moves=False, prompt_column=None):
        self.has_hidden_moves, self.may_have_lost_files = has_hidden_moves, True
        self.generator, self.directory, self.counts = random.Random(seed), directory, Counter()
        self.corpus = ChangingCorpus(self.generator, directory / "data", prompt_column)
        self.data_location = url if seed % 5 == 0 else directory / "data"
        self.index_location, self.fingerprint = directory / "index", None
        self.subsets_by_key, self.excluded_keys = {}, set()
        self.excluded_file_keys, self.refusable_keys = set(), set()
        self.delivered_row_ids, self.excluded_boilerplate_files = set(), set()
        self.has_excluded_all_boilerplate = False

    def damage_index(self):
        """Damage the root, the file table or both, or else their backup."""
        root, table = "exactstream-index", f"tables/{self.fingerprint}/files"
        for name in self.generator.choice([[root], [table], [root, table], ["exactstream-backup"]]):
            data = (path := self.index_location / name).read_bytes()
            path.unlink()
            if damaged := self.generator.choice(
                [None, data[:-9], data[:-1] + bytes([data[-1] ^ 1])]
            ):
                path.write_bytes(damaged)
            print("damaged" if damaged else "deleted", name)
        self.counts["damaged_indexes"] += 1

    def build_index(self):
        choose, options = self.generator.choice, {"process_count": 1}
        self.corpus.write_files()
        if self.fingerprint and self.generator.random() < 0.25:
            self.damage_index()
        if self.fingerprint and self.generator.random() < 0.25:
            options["previous_index"] = self.index_location
            self.index_location = self.directory / f"index-{self.counts['builds']}"
        if "npy" in self.corpus.extensions:
            eos_token_id = corpus.SEPARATOR_TOKEN_ID
            options["token_files"] = exactstream.TokenFileOptions(eos_token_id=eos_token_id)
        options |= choose([{}, {"always_copy": True}, {"prefer_in_place": True}])
        if "always_copy" in options and "token_files" not in options:
            options["columns"] = choose([None, ["text"]])
        print(options, [(f.path, f.keys[0], len(f.keys)) for f in sorted(self.corpus.files)])
        options["paths"] = [file.path for file in self.corpus.files]
        build = self.build_and_check
        build = build if self.has_hidden_moves else partial(build_and_confirm, build=build)
        summary = build(self.data_location, self.index_location, **options)
        self.fingerprint = summary.fingerprint
        self.counts["builds"] += 1

    def build_and_check(self, *locations, **options):
        """A confirmation must not hide the refusal of an addition, append, rename or conversion."""
        summary = exactstream.build_index(*locations, **options)
        assert self.may_have_lost_files or not summary.confirmation_key, "needless_confirmation"
        return summary

    def read_keys(self, checkpoint_location=None, **keywords):
        """Return the delivered keys, and the files that the refusals said to exclude."""
        refused_paths, paths = [], keywords.pop("excluded_paths", [])
        self.delivered_row_ids = set()
        expected_keys = [key for file in sorted(self.corpus.files) for key in file.keys]
        while len(refused_paths + paths) < len(self.corpus.files):
            keywords["excluded_paths"] = refused_paths + paths
            sources = {
                f"build-{self.counts['builds']}": exactstream.Source(
                    self.index_location, **keywords
                )
            }
            try:
                with exactstream.Loader(
                    sources,
                    global_batch_size=512,
                    split_count=4,
                    checkpoint_location=checkpoint_location,
                ) as loader:
                    batches = list(loader)
                    rows = [
                        p for batch in batches for p in zip(batch.row_ids, batch.rows, strict=True)
                    ]
                    if checkpoint_location:
                        loader.save_checkpoint(
                            after_batch=batches[-1] if batches else None
                        ).result()
            except ConfigurationError as error:
                print(error)
                if "leave no row" in str(error):
                    break
                if row_ids := self.find_refused_boilerplate(str(error), expected_keys):
                    earlier_ids = keywords.get("excluded_row_ids", [])
                    assert set(row_ids).isdisjoint(earlier_ids), "the remedy has no effect"
                    keywords["excluded_row_ids"] = earlier_ids + row_ids
                    continue
                if not (match := re.search(r"(\['.*'\]) to excluded_paths", str(error))):
                    raise
                refused_paths += ast.literal_eval(match[1])
                assert len(set(refused_paths)) == len(refused_paths), "the remedy has no effect"
            else:
                assert all(get_key(row) == expected_keys[i] for i, row in rows), "content"
                self.delivered_row_ids = {row_id for row_id, _ in rows}
                return [key for _, row in rows if (key := get_key(row))], refused_paths
        return [], refused_paths

    def find_refused_boilerplate(self, message, keys):
        """A new boilerplate row is a copy if all earlier ones are excluded, or may have moved."""
        has_lost_file = any(
            all(
                file.keys[: len(old.keys)] != old.keys
                for file in self.corpus.files
                if not file.may_be_refused or file.path.endswith(old.path)
            )
            for old in self.excluded_boilerplate_files
        )
        if not (self.has_excluded_all_boilerplate or has_lost_file):
            return []
        listed_ids = map(int, re.findall(r"\d+", message.partition("row_ids instead: ")[2]))
        return [row_id for row_id in listed_ids if not keys[row_id]]

    def record_excluded_boilerplate(self):
        rows = enumerate((file, key) for file in sorted(self.corpus.files) for key in file.keys)
        files = {row_id: file for row_id, (file, key) in rows if not key}
        excluded_ids = files.keys() - self.delivered_row_ids
        self.excluded_boilerplate_files.update(files[row_id] for row_id in excluded_ids)
        self.has_excluded_all_boilerplate |= 0 < len(excluded_ids) == len(files)

    def check_delivery(self, keys, refused_paths, optional_keys=frozenset()):
        delivered = set(keys)
        assert len(keys) == len(delivered), "duplicate"
        self.counts.update(rows=len(keys), refused_files=len(refused_paths))
        for file in self.corpus.files:
            if file.path in refused_paths:
                refusable_keys = self.refusable_keys | optional_keys & self.excluded_keys
                assert refusable_keys.intersection(file.keys), f"needless_refusal: {file.path}"
            else:
                missing = set(file.keys) - delivered - optional_keys - {0}
                assert not missing, f"gap: {len(missing)} rows of {file.path}"

    def check_subsets(self):
        all_keys = []
        for subset in SUBSETS:
            keys, refused_paths = self.read_keys(subset=subset)
            moved = {key for key in keys if self.subsets_by_key.setdefault(key, subset) != subset}
            assert not moved, f"subset_leak: {self.count_by_path(moved)}"
            all_keys += keys
        self.check_delivery(all_keys, refused_paths)

    def count_by_path(self, keys):
        return Counter(file.path for file in self.corpus.files for key in file.keys if key in keys)

    def check_exclusions(self):
        """The job gets each build as a new source, and sometimes new exclusions."""
        keywords, files = {"allow_repeated_rows": True}, sorted(self.corpus.files)
        if self.generator.random() < 0.25:
            file = self.generator.choice(files)
            keywords["excluded_paths"] = [file.path]
            self.excluded_file_keys |= set(file.keys) - {0}
        elif self.generator.random() < 0.3:
            keys = [key for file in files for key in file.keys]
            keywords["excluded_row_ids"] = [row_id := self.generator.randrange(len(keys))]
            self.excluded_keys.add(keys[row_id])
        print(keywords)
        keys, refused_paths = self.read_keys(self.directory / "checkpoints", **keywords)
        returned = (self.excluded_keys | self.excluded_file_keys).intersection(keys)
        assert not returned, f"excluded_row_delivered: {self.count_by_path(returned)}"
        # The rows that are appended to an excluded file are excluded too.
        versions = [file for file in files if self.excluded_file_keys.intersection(file.keys[:3])]
        self.check_delivery(
            keys, refused_paths, self.excluded_keys.union(*(f.keys for f in versions))
        )
        self.record_excluded_boilerplate()
        for file in files:
            if (file.path in refused_paths or file in versions) and set(keys).isdisjoint(file.keys):
                self.excluded_file_keys |= set(file.keys) - {0}
        return bool(keys)

    def change_corpus(self):
        data, old_files = self.corpus, set(self.corpus.files)
        known_files = old_files.union(data.omitted_files)
        changes = [data.change_file] * 8 + [data.move_rows] * 3 + [data.revert_files]
        names = [self.generator.choice(changes)() for _ in range(self.generator.randint(1, 3))]
        names += [data.move_few_rows()] if self.has_hidden_moves else []
        print(names)
        self.counts.update(names)
        changed_files = set(data.files) - old_files
        has_moves = "revert" in names or any(file.may_be_refused for file in changed_files)
        self.may_have_lost_files = has_moves or not LOSSLESS_CHANGES.issuperset(names)
        if has_moves:  # New rows in such a build can hide moved ones.
            self.refusable_keys.update(*(file.keys for file in changed_files))
        if "revert" in names:  # An omitted file that this truncates or extends returns as edited.
            versions = {file.keys for files, _ in data.earlier_states for file in files}
            for file in set(data.omitted_files) - known_files:
                if any(k != file.keys and all(map(eq, k, file.keys)) for k in versions):
                    self.refusable_keys.update(file.keys)


def check_job(seed, directory, build_count=6, has_hidden_moves=False, prompt_column=None):
    directory.mkdir(exist_ok=True)
    with serve_directory(directory / "data") as url:
        job = Job(seed, directory, url, has_hidden_moves, prompt_column)
        for _ in range(build_count):
            job.build_index()
            job.check_subsets()
            if not job.check_exclusions():
                break
            job.change_corpus()
    return job.counts
