"""A forked transform and its results have the state that a pickle would omit."""

import argparse
import dataclasses
import enum
import functools
import sys
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from tests.pipeline.test_pipeline_process import read_rows


class Language(enum.Enum):
    GERMAN = ("de", 0.5)
    DEUTSCH = GERMAN
    ENGLISH = ("en", 1.0)

    def __init__(self, code, weight):
        self._code, self.weight = code, weight

    def get_code(self):
        return self._code


class Access(enum.Flag):
    NONE = 0
    READ = 1
    WRITE = 2
    ALL = READ | WRITE


class Label(enum.IntEnum):
    def __new__(cls, value, text):
        member = int.__new__(cls, value)
        member._value_, member.text = value, text
        return member

    SPAM = 1, "spam"


@dataclasses.dataclass
class Settings:
    max_length: int


class Audio(np.ndarray):
    def __array_finalize__(self, source):
        self.sample_rate = getattr(source, "sample_rate", 16_000)


def create_audio(sample_rate):
    audio = np.arange(4).view(Audio)
    audio.sample_rate = sample_rate
    return audio


def call_in_child(arguments, function, process_count=1):
    rows = read_rows(
        arguments, lambda r: r["id"] == 513 and function(), process_count=process_count
    )
    return rows[513]


def test_enum_keeps_its_aliases_and_attributes(arguments):
    def describe_enums():
        return (
            [(name, m, m.weight, m.get_code()) for name, m in Language.__members__.items()],
            [(name, member, member.name) for name, member in Access.__members__.items()],
            (list(Language), Language.DEUTSCH, Language["DEUTSCH"], Access.ALL, ~Access.READ),
            (Label(1).text, Label.SPAM + 1),
        )

    assert call_in_child(arguments, describe_enums) == describe_enums()


def test_cached_settings_keep_their_changes(arguments):
    getters = [
        cache(lambda max_length=2048, create=create: create(max_length=max_length))
        for cache in (functools.cache, functools.lru_cache(2), functools.lru_cache(typed=True))
        for create in (Settings, SimpleNamespace, argparse.Namespace)
    ]
    for get_settings in getters:
        get_settings().max_length = 512

    def list_lengths():
        return [(get(7).max_length, get().max_length, get() is get()) for get in getters]

    assert call_in_child(arguments, list_lengths) == [(7, 512, True)] * len(getters)


@pytest.mark.parametrize("process_count", [1, 2])
def test_plain_callable_has_the_trainers_arguments(arguments, monkeypatch, process_count):
    monkeypatch.setattr(sys, "argv", ["train.py", "--max-length", "512"])
    assert call_in_child(arguments, lambda: sys.argv, process_count) == sys.argv


@pytest.mark.parametrize("process_count", [1, 2])
def test_array_subclass_keeps_its_attributes(arguments, process_count):
    noise = create_audio(8000)
    results = call_in_child(arguments, lambda: (create_audio(44_100), noise[::2]), process_count)
    assert [(type(audio), audio.sample_rate, audio.tolist()) for audio in results] == [
        (Audio, 44_100, [0, 1, 2, 3]),
        (Audio, 8000, [0, 2]),
    ]


def test_array_subclass_may_have_an_unused_lock(arguments):
    noise = create_audio(8000)
    noise.lock = threading.Lock()
    assert call_in_child(arguments, lambda: noise.tolist()) == [0, 1, 2, 3]
