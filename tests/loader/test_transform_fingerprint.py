"""A transform's fingerprint follows its code and data, but not its process or rank."""

import os
import subprocess
import sys

PROGRAM = """
import argparse, functools, os, re, threading
from exactstream.transform.caller import TransformCaller
from exactstream.pipeline.transform_fingerprint import compute_transform_fingerprint

BLOCKED = {"spam", "scam", "ads"}
arguments = argparse.Namespace(rank=os.getpid(), max_length=100)

@functools.cache
def clean_text(text, pattern=re.compile("a+")):
    return "" if text in BLOCKED or text in {"x", "y", "z"} else clean_text(pattern.sub("", text))

class Encoder:
    def __init__(self):
        self.rank, self.lock, self.offset = os.getpid(), threading.Lock(), 7

    def encode_text(self, text):
        with self.lock:
            return [ord(character) + self.offset for character in text[: arguments.max_length]]

    def encode_row(self, row, key):
        return self.encode_text(clean_text(row[key]))

function = functools.partial(Encoder().encode_row, key="body")
print(compute_transform_fingerprint(TransformCaller(function, None, None)))
"""
CHANGES = [
    ('"ads"', '"ad"'),
    ("=100", "=99"),
    ("a+", "b+"),
    (", 7", ", 8"),
    (") + ", ") - "),
    ("body", "title"),
]


def test_fingerprint_changes_only_with_the_transform(tmp_path):
    programs = [PROGRAM, f"\n\n{PROGRAM}", *(PROGRAM.replace(*change) for change in CHANGES)]
    fingerprints = []
    for number, program in enumerate(programs):
        (path := tmp_path / f"train_{number}.py").write_text(program)
        environment = os.environ | {"PYTHONHASHSEED": str(number)}
        fingerprints.append(subprocess.check_output([sys.executable, path], env=environment))
    assert fingerprints[0] == fingerprints[1]
    assert len(set(fingerprints)) == 1 + len(CHANGES)
