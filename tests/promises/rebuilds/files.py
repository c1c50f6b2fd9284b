"""A corpus whose rows move between files. A row is its integer key, and 0 is boilerplate."""

import gzip
import itertools
import json
import random
from contextlib import contextmanager
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from io import BytesIO
from pathlib import Path
from threading import Thread
from typing import NamedTuple

import numpy as np
import pyarrow.feather
import pyarrow.parquet
import zstandard

from tests.promises import corpus

FIRST_KEY = 100_000  # All keys have six digits, so that reordering a file keeps its size.
# Four consecutive keys share a prompt, which is longer than their texts and recurs in other files.
PROMPT_COLUMNS = {
    "messages": lambda prompt, text: {
        "messages": [{"role": "system", "content": prompt}, {"role": "user", "content": text}]
    },
    "system": lambda prompt, _: {"system": prompt, "tools": prompt * 2},
    "context": lambda prompt, _: {"context": prompt},
}


class File(NamedTuple):
    path: str
    keys: tuple
    may_be_refused: bool = False
    has_score: bool = False


def get_text(key):
    return f"{key:06} {random.Random(key).randbytes(12).hex()}"


def get_key(row):
    return int(row["text"][:6]) if "text" in row else int(row["token_ids"][0])


def write_file(directory, file, prompt_column=None):
    path = directory / file.path
    if path.suffix == ".npy":
        rows = ([key, *range(5, 7 + key % 9), corpus.SEPARATOR_TOKEN_ID] for key in file.keys)
        return np.save(path, np.fromiter(itertools.chain(*rows), np.int32))
    rows = [
        {"text": get_text(key), "score": key % 7 if file.has_score else None} for key in file.keys
    ]
    for key, row in zip(file.keys, rows, strict=True) if prompt_column else ():
        row |= PROMPT_COLUMNS[prompt_column](get_text(key // 4 % 50) * 3, row["text"])
    if path.suffix == ".parquet":
        return pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), path, 300)
    if path.suffix == ".arrow":
        return pyarrow.feather.write_feather(pyarrow.Table.from_pylist(rows), path, chunksize=300)
    compress = {".gz": partial(gzip.compress, mtime=0), ".zst": zstandard.compress}
    data = "".join(f"{json.dumps(row)}\n" for row in rows).encode()
    return path.write_bytes(compress.get(path.suffix, bytes)(data))


class ChangingCorpus:
    def __init__(self, generator, directory, prompt_column=None):
        self.generator, self.directory, self.prompt_column = generator, directory, prompt_column
        self.extensions = generator.choice([corpus.EXTENSIONS] * 3 + [["jsonl"], ["npy"]])
        self.row_counts = generator.choice([(10, 60), (10, 400), (300, 2500)])
        self.boilerplate_fraction = generator.choice([0, 0, 0.02])
        self.keys, self.written_files = itertools.count(FIRST_KEY), set()
        self.files, self.omitted_files, self.earlier_states = [], [], []
        self.files = [File(self.draw_path(), self.draw_keys()) for _ in range(6)]
        directory.mkdir()

    def draw_path(self):
        return f"{self.generator.randbytes(5).hex()}x.{self.generator.choice(self.extensions)}"

    def draw_keys(self):
        keys = itertools.islice(self.keys, self.generator.randint(*self.row_counts))
        return tuple(key * (self.generator.random() >= self.boilerplate_fraction) for key in keys)

    def change_file(self):
        """Apply a change that moves no row, and return its name."""
        generator = self.generator
        file = self.files.pop(generator.randrange(len(self.files)))
        new_file = File(self.draw_path(), self.draw_keys())
        changes = {
            "add": [file, new_file],
            "append": [file._replace(keys=file.keys + new_file.keys)],
            "rename": [file._replace(path=f"r{file.path}")],
            "convert": [file._replace(path=new_file.path)],
            "omit": [new_file],
            "restore": [file, *self.omitted_files[-1:]],
        }
        name = generator.choice(list(changes))
        if name == "omit":
            self.omitted_files.append(file)
        elif name == "restore":
            del self.omitted_files[-1:]
        elif name in ("append", "convert") and file not in self.written_files:
            changes[name] = [changes[name][0]._replace(may_be_refused=True)]  # Both are an edit.
        self.files += changes[name]
        return name

    def move_rows(self):
        """Move the rows of one or two files, and return the name of that change."""
        generator = self.generator
        generator.shuffle(self.files)
        first, second = self.files.pop(), self.files.pop()
        keys, middle = first.keys + second.keys, generator.randint(0, len(first.keys))
        shuffled, size = tuple(generator.sample(keys, len(keys))), max(5, len(keys) * 3 // 10)
        head, rest, other = first.keys[:middle], first.keys[middle:], (second, second.keys)
        changes = {
            "merge": [(None, keys)],
            "concatenate": [(first, keys)],
            "split": [(generator.choice([None, first]), head), (None, rest), other],
            "transfer": [(first, head), (second, second.keys + rest)],
            "reshard": [(None, keys[i : i + size]) for i in range(0, len(keys), size)],
            "shuffle": [(None, shuffled[i::4]) for i in range(4)],
            "reverse": [(first, first.keys[::-1]), other],
            "filter": [(None, tuple(k for k in first.keys if k % 5) or first.keys), other],
            "prepend": [(None, self.draw_keys() + first.keys), other],
            "annotate": [(None, first.keys), other],
        }
        name = generator.choice(list(changes))
        for file, part in changes[name]:
            file = file or File(self.draw_path(), (), True, first.has_score ^ (name == "annotate"))
            if part:
                is_edited = file.may_be_refused or part != file.keys
                self.files.append(file._replace(keys=part, may_be_refused=is_edited))
        return name

    def move_few_rows(self):
        """Delete a file, and move its rows at some stride among the new rows of another."""
        generator = self.generator
        keys = self.files.pop(generator.randrange(len(self.files))).keys
        keys = keys[generator.randrange(len(keys)) :: generator.randint(2, 200)] + self.draw_keys()
        self.files.append(File(self.draw_path(), tuple(generator.sample(keys, len(keys))), True))
        return "move_few_rows"

    def revert_files(self):
        self.files, self.omitted_files = map(list, self.generator.choice(self.earlier_states))
        return "revert"

    def write_files(self):
        for file in self.written_files.difference(self.files):
            (self.directory / file.path).unlink()
        for file in set(self.files) - self.written_files:
            write_file(self.directory, file, self.prompt_column)
        self.written_files = set(self.files)
        self.earlier_states.append((list(self.files), list(self.omitted_files)))


class RangeHandler(SimpleHTTPRequestHandler):
    """Sends neither an ETag nor a modification time."""

    def send_head(self):
        if not (path := Path(self.translate_path(self.path))).is_file():
            return self.send_error(404)
        data = path.read_bytes()
        self.send_response(206 if "Range" in self.headers else 200)
        if "Range" in self.headers:
            first, last = self.headers["Range"].removeprefix("bytes=").split("-")
            start, stop = int(first), min(int(last or len(data)) + 1, len(data))
            self.send_header("Content-Range", f"bytes {start}-{stop - 1}/{len(data)}")
            data = data[start:stop]
        self.send_header("Content-Length", len(data))
        self.end_headers()
        return BytesIO(data)

    def log_message(self, *_):
        pass


@contextmanager
def serve_directory(directory):
    with ThreadingHTTPServer(
        ("127.0.0.1", 0), partial(RangeHandler, directory=directory)
    ) as server:
        server.socket.listen(128)
        Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
