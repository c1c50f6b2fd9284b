"""A transform in a child process runs with the trainer's process-wide settings."""

import csv
import os
import sys

import pytest

from exactstream import Loader, LoaderOptions, TransformOptions


@pytest.fixture
def set_default_dtype():
    torch = pytest.importorskip("torch")
    torch.set_default_dtype(torch.float64)
    yield torch
    torch.set_default_dtype(torch.float32)


def call_in_child(arguments, function, process_count=None):
    options = LoaderOptions(transform=TransformOptions(process_count=process_count))
    arguments |= {"transform": lambda _: (os.getpid(), function()), "options": options}
    with Loader(**arguments) as loader:
        process_id, result = next(loader).rows[0]
    assert process_id != os.getpid()
    return result


def test_tensors_have_the_default_dtype_of_the_trainer(arguments, set_default_dtype):
    torch = set_default_dtype
    assert call_in_child(arguments, lambda: torch.tensor([0.1])).dtype == torch.float64


@pytest.mark.usefixtures("set_default_dtype")
def test_a_setting_does_not_import_its_library(arguments):
    assert not call_in_child(arguments, lambda: "torch" in sys.modules)


@pytest.mark.parametrize("process_count", [None, 2])
def test_limits_of_the_standard_library_apply(arguments, process_count):
    def parse_long_values():
        return len(next(csv.reader(["x" * 200_000]))[0]), int("1" * 5000) % 10

    field_size_limit, digit_limit = csv.field_size_limit(1 << 20), sys.get_int_max_str_digits()
    sys.set_int_max_str_digits(0)
    try:
        assert call_in_child(arguments, parse_long_values, process_count) == (200_000, 1)
    finally:
        csv.field_size_limit(field_size_limit)
        sys.set_int_max_str_digits(digit_limit)
