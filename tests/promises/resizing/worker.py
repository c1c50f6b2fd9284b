"""One trainer process. It reads its arguments and then requests, and writes a reply to each.

SIGUSR1 cuts its connections, SIGUSR2 interrupts a wait, and SIGHUP is a notice of preemption.
SIGRTMIN prints its stacks.
"""

import faulthandler
import os
import resource
import signal
import sys
import threading
from concurrent.futures import Future
from functools import partial
from pathlib import Path

import msgspec

from tests.promises import client, records
from tests.promises.resizing.records import ModelSaved, Reply, Request, WorkerArguments


class Interruption(BaseException):
    """An asynchronous exception, as NVRx raises it."""


class Worker:
    def __init__(self, arguments, output):
        self.arguments, self.output = arguments, output
        self.loader = self.batch = None
        self.is_interruptible = self.is_elastic = False

    def send_reply(self, request, error=None, **fields):
        error_type = error and type(error).__name__
        self.send_record(Reply(request.call_id, error_type, str(error or ""), **fields))

    def send_record(self, record):
        self.output.write(msgspec.json.encode(record) + b"\n")
        self.output.flush()

    def interrupt_wait(self, *_):
        if self.is_interruptible:
            self.is_interruptible = False
            raise Interruption

    def handle_request(self, request):
        try:
            self.is_interruptible = request.name in ("join", "next")
            fields = getattr(self, f"handle_{request.name}")(request)
            self.is_interruptible = False
        except (Exception, Interruption) as error:
            self.is_interruptible = False
            self.send_reply(request, error)
        else:
            if fields is not None:
                self.send_reply(request, **fields)

    def handle_open(self, request):
        keywords = {"elastic": True, "rank": None, "world_size": None} | request.keywords
        self.loader = client.create_loader(self.arguments.start, self.arguments, **keywords)
        self.is_elastic = keywords["elastic"]
        signal.signal(signal.SIGHUP, lambda *_: self.loader.announce_departure())
        resumed = self.loader.resumed_checkpoint
        return {"checkpoint": client.convert_result(resumed, records.SavedCheckpoint | None)}

    def handle_join(self, request):
        self.batch = None
        if self.is_elastic:
            self.loader.join_group(**request.keywords)
        else:
            self.loader.__enter__()
        return {"run_number": self.loader.run_number}

    def handle_next(self, request):
        if (batch := next(self.loader, None)) is None:
            return {}
        self.batch, start = batch, self.arguments.start
        describe = partial(client.describe_balanced_batch, start=start)
        record = (describe if start.balance else client.describe_batch)(batch)
        return {"batch": record, "position": batch.next_position}

    def handle_save(self, request):
        def send_outcome(future):
            saved = not future.exception() and future.result()
            checkpoint = client.convert_result(saved or None, records.SavedCheckpoint | None)
            self.send_reply(request, future.exception(), checkpoint=checkpoint)

        def finish_model_save():
            self.send_record(ModelSaved(request.call_id))
            model_save.set_result(None)

        model_save, seconds = Future(), 1.5 * (request.call_id % 7 == 0)  # Some span a change.
        if commit_after := model_save if request.call_id % 3 else None:
            (timer := threading.Timer(seconds, finish_model_save)).daemon = True
            timer.start()
        else:
            finish_model_save()
        self.loader.save_checkpoint(
            request.keywords, after_batch=self.batch, commit_after=commit_after
        ).add_done_callback(send_outcome)

    def handle_serve(self, request):
        self.loader.serve_splits(**request.keywords)
        return {}

    def handle_close(self, request):
        self.loader.close()
        return {}


def main():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (client.MAX_OPEN_FILE_COUNT, hard_limit))
    arguments = msgspec.json.decode(sys.stdin.buffer.readline(), type=WorkerArguments)
    arguments.record_directory = Path(arguments.record_directory)
    worker = Worker(arguments, os.fdopen(os.dup(sys.stdout.fileno()), "wb"))
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    signal.signal(signal.SIGUSR1, client.cut_connections)
    signal.signal(signal.SIGUSR2, worker.interrupt_wait)
    faulthandler.register(signal.SIGRTMIN)
    for line in sys.stdin.buffer:
        worker.handle_request(request := msgspec.json.decode(line, type=Request))
        if request.name == "close":
            return


if __name__ == "__main__":
    main()
