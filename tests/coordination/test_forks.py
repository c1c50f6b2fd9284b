"""Processes that a training program forks while it uses a loader."""

import pytest

pytestmark = pytest.mark.timeout(120)


def test_fork_inside_preemption_monitors_has_the_earlier_handlers(start_worker):
    program = """
        import signal, time
        from exactstream import PreemptionMonitor

        def signal_new_fork(signal_number):
            if not (process_id := os.fork()):
                time.sleep(20)
                os._exit(0)
            os.kill(process_id, signal_number)
            return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])

        signal.signal(signal.SIGUSR1, lambda *_: os._exit(7))
        with (
            Loader(**arguments) as loader,
            PreemptionMonitor(loader),
            PreemptionMonitor(loader, [signal.SIGTERM, signal.SIGUSR1]) as monitor,
        ):
            for _ in range(10):
                assert signal_new_fork(signal.SIGTERM) == -signal.SIGTERM
                assert signal_new_fork(signal.SIGUSR1) == 7
            assert not monitor.should_stop(next(loader))
            signal.raise_signal(signal.SIGTERM)
            assert monitor.should_stop(next(loader))
    """
    assert start_worker(program).wait() == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a fork cannot tell a preemption signal from its parent's terminate(), so both end it",
)
def test_forked_model_writer_survives_a_signal_to_the_process_group(start_worker):
    program = """
        import multiprocessing, signal, time
        from concurrent.futures import ProcessPoolExecutor
        from exactstream import PreemptionMonitor

        pool = ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
        with Loader(**arguments) as loader, PreemptionMonitor(loader):
            save_progress(loader, commit_after=pool.submit(time.sleep, 0)).result()
            os.killpg(0, signal.SIGTERM)
            future = save_progress(loader, commit_after=pool.submit(time.sleep, 1))
            future.result()
    """
    assert start_worker(program).wait() == 0


def test_constructor_does_not_wait_for_the_fork_of_another_thread(start_worker):
    program = """
        import multiprocessing, subprocess, threading, time

        def start_child_after_fork(*call_arguments):
            subprocess._fork_exec = start_child
            thread.start()
            thread.join(1)
            return start_child(*call_arguments)

        fork = multiprocessing.get_context("fork").Process(target=time.sleep, args=[60])
        thread = threading.Thread(target=fork.start)
        start_child, subprocess._fork_exec = subprocess._fork_exec, start_child_after_fork
        with Loader(**arguments, transform=len) as loader:
            next(loader)
            thread.join()
            assert fork.is_alive()
            fork.kill()
    """
    assert start_worker(program).wait() == 0


def test_fork_gets_no_other_rows_in_an_inherited_batch(start_worker):
    program = """
        import numpy as np

        def collate_rows(rows):
            buffer[:] = rows[0]["id"]
            return buffer

        buffer = np.zeros(4, int)
        arguments |= {"collate": collate_rows, "checkpoint_location": None}
        with Loader(**arguments) as loader:
            _, batch = next(loader), next(loader)
            if not (process_id := os.fork()):
                with Loader(**arguments) as other:
                    next(other).collated
                os._exit(int(batch.collated[0] != batch.rows[0]["id"]))
            assert os.waitpid(process_id, 0)[1] == 0
    """
    assert start_worker(program).wait() == 0
