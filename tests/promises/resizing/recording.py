"""Records one elastic job on this machine, while another thread injects faults."""

import json
import os
import random
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from tests.faults.nodes import Node, create_network, run_script
from tests.promises import client
from tests.promises import records as static_records
from tests.promises.campaign import ObjectStore
from tests.promises.exchange_faults import draw_balance
from tests.promises.launch import NO_FAULT_OPTIONS, start_workers
from tests.promises.peer_proxy import PeerProxy, start_thread
from tests.promises.resizing import records
from tests.promises.resizing.changes import ChangeFaults
from tests.promises.resizing.early_build import publish_partitions, run_build
from tests.promises.resizing.faults import Faults
from tests.promises.resizing.trainer import Trainer

MACHINE_COUNT = 4


def create_nodes(store, environment):
    """The caller must be in new network and mount namespaces. The nodes reach the store's proxy."""
    create_network()
    listener = socket.create_server(("10.0.0.1", 0))
    start_thread(
        PeerProxy([], None).accept_connections, listener, ("127.0.0.1", store.proxy.bucket.port)
    )
    environment["AWS_ENDPOINT_URL"] = f"http://10.0.0.1:{listener.getsockname()[1]}"
    return [Node(10 + index) for index in range(MACHINE_COUNT)]


def record_reference(job_name, arguments, directory, weight_changes):
    """One static worker without faults delivers the items that every group must deliver."""
    options = NO_FAULT_OPTIONS | {
        "job": job_name,
        "epoch_count": arguments.start.job.epoch_counts["web"],
        "corpus_location": arguments.corpus_location,
        "checkpoint_location": directory / "reference-checkpoints",
        "step_seconds": 0,
        "reference": [],
        "weight_changes": json.dumps(weight_changes),
    }
    start_workers("reference", 1, directory / "reference", options).wait_for_exit()


def record_job(
    job_name,
    directory,
    *,
    epoch_count,
    worker_count,
    fault_names=(),
    seconds=0,
    seed=0,
    has_nodes=False,
):
    """Return the count of each injected fault."""
    directory.mkdir(parents=True, exist_ok=True)
    job, seed = static_records.create_job(job_name, epoch_count), f"{job_name}/{seed}"
    generator = random.Random(seed)
    weights = dict(zip(job.epoch_counts, [3.0, 2.0, 1.0] if job.is_mixture else [1], strict=False))
    balance = draw_balance(generator, job.is_packed, True) if job.is_balanced else None
    replica_count = generator.choice([1, 1, 2])
    start = static_records.Started(
        job, "launch-0", 0, 0, 0, replica_count, 24, weights, False, None, True, balance=balance
    )
    with ExitStack() as stack:
        if has_nodes:
            run_script("ip link set lo up")
        store = ObjectStore(directory, stack)
        locations = (f"{store.bucket.url}/corpus", f"{store.bucket.url}/checkpoints")
        arguments = records.WorkerArguments(
            start, *locations, os.fspath(directory), True, generator.choice([1, 2])
        )
        environment = store.proxy.bucket.environment | generator.choice(
            [{}, {"EXACTSTREAM_RUN_ID": "launch-0"}]
        )
        nodes = create_nodes(store, environment) if has_nodes else []
        client.create_corpus(arguments.corpus_location, ["web"] * job.is_built_early)
        if job.is_built_early:
            run_build(arguments.corpus_location, directory)
        if job.has_live_weights:  # The default prefetch can plan most of this short job.
            arguments.prefetch_rows = generator.choice([30, 200])
        trainer = Trainer(directory, arguments, environment, nodes, seed)
        faults = (ChangeFaults if job.has_changes else Faults)(trainer, store, worker_count, seed)
        stack.callback(lambda: [worker.kill() for worker in trainer.workers])
        trainer.add_workers(worker_count)
        with ThreadPoolExecutor(2) as pool:
            injection = pool.submit(faults.inject_faults, fault_names, seconds)
            build = pool.submit(publish_partitions, trainer, faults.counts)
            try:
                trainer.train_job()
            finally:
                trainer.is_finished = True
            injection.result()
            build.result()
        trainer.close_workers()
        changes = faults.audit_location()
        if not job.has_changes:
            record_reference(job_name, arguments, directory, changes)
    return faults.counts
