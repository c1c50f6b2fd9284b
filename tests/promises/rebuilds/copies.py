"""Adds shards with copied rows. The model predicts each refusal and its exact rows."""

import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from exactstream import Loader, Source, build_index, remove_copies
from exactstream.errors import ConfigurationError, DataError
from tests.promises.corpus import EXTENSIONS
from tests.promises.rebuilds.files import ChangingCorpus, File, get_key
from tests.promises.rebuilds.job import SUBSETS


class CopyJob:
    def __init__(self, seed, directory, prompt_column=None):
        self.generator, self.directory, self.counts = random.Random(seed), directory, Counter()
        self.corpus = corpus = ChangingCorpus(self.generator, directory / "data", prompt_column)
        corpus.extensions, corpus.boilerplate_fraction, corpus.row_counts = EXTENSIONS, 0, (10, 400)
        corpus.files = [File(corpus.draw_path(), corpus.draw_keys()) for _ in range(3)]
        self.location, self.previous_index = directory / "index", None
        self.subsets_by_key, self.erased_keys = {}, set()
        self.excluded_keys = set(self.generator.sample(self.list_keys(), 3))

    def list_keys(self):
        return [key for file in sorted(self.corpus.files) for key in file.keys]

    def find_row_ids(self, keys, path=None):
        rows = enumerate((f.path, key) for f in sorted(self.corpus.files) for key in f.keys)
        return [row_id for row_id, row in rows if row[1] in keys and path in (None, row[0])]

    def build_index(self, world_size=1):
        def run_rank(rank):
            options = {"previous_index": self.previous_index, "world_size": world_size}
            options |= {"rank": rank, "always_copy": True, "process_count": 1}
            return build_index(self.corpus.directory, self.location, **options).fingerprint

        self.corpus.write_files()
        with ThreadPoolExecutor(world_size) as executor:
            (self.fingerprint,) = set(executor.map(run_rank, range(world_size)))

    def read_keys(self, checkpoint_location=None, row_ids=(), **options):
        row_ids = [*row_ids, *self.find_row_ids(self.erased_keys)]
        sources = {self.fingerprint: Source(self.location, excluded_row_ids=row_ids, **options)}
        options = {"split_count": 4, "checkpoint_location": checkpoint_location}
        with Loader(sources, global_batch_size=512, **options) as loader:
            batches = list(loader)
            keys = Counter(get_key(row) for batch in batches for row in batch.rows)
            if checkpoint_location:
                loader.save_checkpoint(after_batch=batches[-1] if batches else None).result()
        return keys

    def check_subsets(self):
        counts = Counter()
        for subset in SUBSETS:
            counts += (keys := self.read_keys(subset=subset))
            subsets = {self.subsets_by_key.setdefault(key, subset) for key in keys}
            assert subsets == {subset}, "subset_leak"
        assert counts == Counter(k for k in self.list_keys() if k not in self.erased_keys), "gap"

    def check_exclusions(self, row_ids=()):
        keys = self.read_keys(self.directory / "job", row_ids, allow_repeated_rows=True)
        omitted_keys = self.excluded_keys | self.erased_keys
        assert keys == Counter(k for k in self.list_keys() if k not in omitted_keys), "exclusions"

    def erase_row(self):
        key = self.generator.choice(sorted(set(self.list_keys()) - self.erased_keys))
        row_ids = self.find_row_ids({key})
        report = remove_copies(self.location, row_ids=row_ids, fingerprint=self.fingerprint)
        assert report.excluded_row_ids[self.fingerprint] == row_ids, "other_row_erased"
        self.erased_keys.add(key)
        self.counts["takedowns"] += 1

    def add_shard(self):
        generator, corpus = self.generator, self.corpus
        keys = set(generator.choice(corpus.files).keys[:: generator.randint(1, 50)])
        keys.update(k for k in self.excluded_keys | self.erased_keys if generator.random() < 0.4)
        self.counts["copied_rows"] += len(keys)
        generator.shuffle(keys := [*keys, *corpus.draw_keys()])
        file = File(corpus.draw_path(), tuple(keys), has_score=generator.random() < 0.5)
        corpus.files.append(file)
        if generator.random() < 0.3:
            self.previous_index, self.location = self.location, self.directory / file.path[:10]
        if indices := [index for index, key in enumerate(keys) if key in self.erased_keys]:
            with pytest.raises(DataError, match=rf"indices \{indices} match erased"):
                self.build_index()
            keys = tuple(key for key in keys if key not in self.erased_keys)
            corpus.files[-1] = file._replace(keys=keys)
            self.counts["refused_builds"] += 1
        self.build_index(generator.choice([1] * 7 + [2]))
        if row_ids := self.find_row_ids(self.excluded_keys, file.path):
            with pytest.raises(ConfigurationError, match=f"instead: {str(row_ids)[1:-1]}$"):
                self.check_exclusions()
            self.counts["refused_rows"] += len(row_ids)
        self.check_exclusions(row_ids)


def check_copies(seed, directory, prompt_column=None):
    directory.mkdir(exist_ok=True)
    job = CopyJob(seed, directory, prompt_column)
    job.build_index()
    job.check_subsets()
    job.check_exclusions(job.find_row_ids(job.excluded_keys))
    for _ in range(3):
        if job.generator.random() < 0.5:
            job.erase_row()
        job.add_shard()
        job.check_subsets()
    return job.counts
