"""The digests of a batch equal those that release 0.2 computed for each row alone."""

import random
from datetime import date
from decimal import Decimal

import numpy as np
import pytest

from exactstream.index.keys.value_digests import BAD_ROW, compute_value_digests
from tests.index.keys import reference_keys

NAMES = ["text", "id", "system", "Tools", "role", "from", "content", "value", "it's", "a/1", ""]
STRINGS = [
    *["", "system", "developer", "user", "two words", "é", "\ud800", "1.0", "x" * 20, "y" * 73],
    *["2024-01-01 10:00:00 UTC", "https://example.org/" + "a" * 90, "/" + "b" * 1024],
]
SCALARS = [None, True, 0, -7, 10**30, 1.0, 0.1 + 0.2, 1e-300, float("nan"), float("inf")]
SCALARS += [Decimal("1.0"), date(2020, 1, 2), np.float32(2), b"", b"system", b"\xff" * 30]


def create_text(generator):
    if generator.random() < 0.4:
        return generator.choice(STRINGS)
    return f"{generator.randrange(60)} words " * generator.randrange(1, 12)


def create_numbers(generator):
    length = generator.choice([0, 1, 3, 3, 11, 12, 13, 40, 200])
    choices = generator.choice([[1], range(1000), [0.5, 2, float("nan")], [1, 2**53 + 1]])
    numbers = generator.choices(choices, k=length)
    if generator.random() < 0.3:
        return np.array(numbers).reshape(generator.choice([(-1,), (1, -1)]))
    return numbers


def create_messages(generator):
    role, content = generator.choice([("role", "content"), ("from", "value"), ("id", "content")])
    return [
        {
            role: generator.choice(["system", "user", "", None]),
            content: generator.choice([create_text(generator), [{"text": create_text(generator)}]]),
        }
        for _ in range(generator.choice([1, 2, 7, 30]))
    ]


def create_value(generator, depth):
    kind = generator.randrange(8 if depth else 4)
    if kind < 4:
        functions = [create_text, create_text, create_numbers, lambda g: g.choice(SCALARS)]
        return functions[kind](generator)
    if kind == 4:
        return [create_text(generator) for _ in range(generator.choice([2, 70]))]
    names = generator.sample(NAMES, generator.randrange(5))
    values = {name: create_value(generator, depth - 1) for name in names}
    return [values, list(values.values()), tuple(values.values())][kind - 5]


def create_row(generator):
    if (choice := generator.random()) < 0.04:
        return generator.choice([BAD_ROW, {"a": {1}}, {"a": [10**400]}, np.arange(300), None])
    names = generator.sample(NAMES[:4], generator.randrange(5))
    row = {name: create_value(generator, 3) for name in names}
    return row | {"messages": create_messages(generator)} if choice < 0.3 else row


def compute_expected_digests(contents, rows):
    def decode_row(index):
        if rows[index] is BAD_ROW:
            raise ValueError
        return rows[index]

    return [reference_keys.compute_value_digests(contents, i, decode_row) for i in range(len(rows))]


@pytest.mark.parametrize(("row_count", "item_count"), [(1, 1 << 14), (9, 5), (150, 1 << 14)])
def test_digests_equal_those_of_release_0_2(row_count, item_count, monkeypatch):
    monkeypatch.setattr("exactstream.index.keys.row_values._BATCH_ITEM_COUNT", item_count)
    for seed in range(1500 // row_count):
        generator = random.Random(seed)
        rows = [create_row(generator) for _ in range(row_count)]
        contents = [b"line" * generator.randrange(9) for _ in rows]
        actual = compute_value_digests(contents, rows).tolist()
        for digests, expected in zip(actual, compute_expected_digests(contents, rows), strict=True):
            assert digests == expected + [0] * (len(digests) - len(expected)), seed


def test_numbers_have_the_digests_of_release_0_2():
    generator = np.random.default_rng(0)
    floats = generator.random(20_000) * 10.0 ** generator.integers(-8, 20, 20_000)
    floats = [*floats, *floats.astype(np.float32), *-floats.round(2), 1e-4, 1e15, 1e16, -0.0]
    rows = [{"float": float(value), "integer": int(value) % 2**63} for value in floats]
    actual = compute_value_digests([], rows)[:, :3].tolist()
    assert actual == [digests[:3] for digests in compute_expected_digests([], rows)]
