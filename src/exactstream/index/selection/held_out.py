"""Finds the files whose paths name a held-out split, such as `validation` or `test`."""

import re
from collections import defaultdict
from collections.abc import Mapping, Sequence

from exactstream.index.selection.globs import group_paths, iterate_directories
from exactstream.index.selection.names import get_stem

_TRAINING_NAMES = ("train", "training")
_SPLIT_NAME = "train|training|test|testing|val|valid|validation|dev|eval|evaluation|holdout|heldout"
_SPLIT_DIRECTORY = re.compile(rf"(?:^|[/=])({_SPLIT_NAME})(?=/)", re.IGNORECASE)
_SPLIT_WORD = re.compile(rf"(?<![^-_./ =])({_SPLIT_NAME})(?=\d*(?:[-_./ ]|\Z))", re.IGNORECASE)
_NUMBER_OR_SEPARATOR = re.compile(r"-of-|[0-9a-f]{16}|[-_./ \d]")


def group_held_out_paths(paths: Sequence[str]) -> dict[str, list[str]]:
    """Return the paths of each held-out split by its name, or nothing if no others remain."""
    groups = group_paths(paths, _get_split_name)
    if len(groups) == 1 or "" not in groups:
        splits = _find_splits_among_siblings(paths)
        groups = group_paths(paths, lambda path: _look_up_split(splits, path))
    return groups if groups.pop("", None) else {}


def _get_split_name(path: str) -> str:
    """Return the dataset split that `path` names, or "" for training data and unlabelled data."""
    names = _SPLIT_DIRECTORY.findall(path) or _SPLIT_WORD.findall(path)
    return "" if not names or names[-1].lower() in _TRAINING_NAMES else str(names[-1])


def _look_up_split(splits: Mapping[str, str], path: str) -> str:
    return next(filter(None, map(splits.get, [*iterate_directories(path), get_stem(path)])), "")


def _find_splits_among_siblings(paths: Sequence[str]) -> dict[str, str]:
    """Return the split of each held-out directory or stem, whatever the rest of its path names.

    A word is a split if it is the whole name, or if it is all that distinguishes the name from a
    sibling that is not held out. That leaves `train/unit-test.jsonl` and `val_Latn/train/`.
    """
    children = defaultdict(set)
    for stem in map(get_stem, paths):
        prefixes = list(iterate_directories(stem))
        for prefix, child in zip(prefixes, [*prefixes[1:], stem], strict=True):
            children[prefix].add(child[len(prefix) :])
    splits = {}
    for prefix, names in children.items():
        held_out = {name: split for name in names if (split := _get_split_name(name))}
        if held_out and (other_names := names - held_out.keys()):
            remainders = {"", *map(_remove_split_words, other_names)}
            for name, split in held_out.items():
                if _remove_split_words(name) in remainders:
                    splits[prefix + name] = split
    return splits


def _remove_split_words(name: str) -> str:
    return _NUMBER_OR_SEPARATOR.sub("", _SPLIT_WORD.sub("", name))
