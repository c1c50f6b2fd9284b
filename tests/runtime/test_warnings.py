from tests.support.loader_jobs import run_ranks


def test_a_run_warns_once_about_its_balance(arguments, caplog):
    run_ranks(3, list, **arguments, split_count=1)
    assert "are uneven" not in caplog.text
    run_ranks(3, list, **arguments | {"global_batch_size": 4})
    assert caplog.text.count("are uneven") == 1
