"""Tests skip without their libraries, so this one fails if the installation is incomplete."""

import tomllib
from importlib.metadata import version
from pathlib import Path

import pytest
from packaging.requirements import Requirement

PROJECT = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
REQUIREMENTS = map(Requirement, PROJECT["optional-dependencies"]["dev"])


@pytest.mark.parametrize(
    "requirement",
    [r for r in REQUIREMENTS if r.marker is None or r.marker.evaluate()],
    ids=lambda requirement: requirement.name,
)
def test_development_dependency_is_installed(requirement):
    assert requirement.specifier.contains(version(requirement.name), prereleases=True)


def test_torch_extra_excludes_releases_without_get_group_store():
    (requirement,) = map(Requirement, PROJECT["optional-dependencies"]["torch"])
    assert list(requirement.specifier.filter(["2.8.0", "2.9.0"])) == ["2.9.0"]
