import pytest

from tests.support.loader_jobs import run_ranks


@pytest.mark.parametrize(
    ("change", "message"),
    [({"split_count": 1}, "2 ranks never get a row"), ({"global_batch_size": 4}, "are uneven")],
)
def test_a_run_warns_once_about_its_balance(arguments, caplog, change, message):
    run_ranks(3, list, **arguments)
    assert message not in caplog.text
    run_ranks(3, list, **arguments | change)
    assert caplog.text.count(message) == 1
