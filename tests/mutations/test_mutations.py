"""Each mutation must make its test fail. The rest of the suite runs those tests unmutated."""

import ast
import re

import pytest

from tests.mutations.mutations import MUTATIONS, PACKAGE_DIRECTORY, run_test


@pytest.mark.parametrize("mutation", MUTATIONS, ids=lambda mutation: mutation.name)
def test_mutation_is_detected(mutation):
    mutated_tree = ast.dump(ast.parse(mutation.create_source()))
    original_tree = ast.dump(ast.parse((PACKAGE_DIRECTORY / mutation.path).read_text()))
    assert mutated_tree != original_tree, f"{mutation.name} changes only a comment or whitespace"
    failure = run_test(mutation.test_id, mutation)
    assert failure is not None, f"{mutation.test_id} passes despite the bug {mutation.name}"
    assert re.search(mutation.failure_pattern, failure), (
        f"{mutation.name} must fail with {mutation.failure_pattern!r}. If its replacement uses "
        f"code that has changed, update it in tests/mutations/mutations.py. Got: {failure}"
    )
