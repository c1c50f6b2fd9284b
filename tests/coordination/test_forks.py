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
