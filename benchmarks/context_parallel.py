"""CPU time of one context-parallel rank's part of a packed batch, beside Megatron's and PyTorch's.

The peers divide a batch that is already collated, so they get that of `PackedCollator`. A case is
`SEQUENCE_COUNT:SEQUENCE_LENGTH:GROUP_SIZE`. It needs the `dev` extra and `megatron-core`.
"""

import argparse
import time
from functools import partial
from unittest.mock import patch

import numpy as np
import torch
from megatron.core import parallel_state
from megatron.core.utils import get_batch_on_this_cp_rank
from torch import distributed
from torch.distributed.tensor.experimental._context_parallel import (
    _context_parallel_shard,
    _HeadTailLoadBalancer,
)
from torch.testing._internal.distributed.fake_pg import FakeStore

from benchmarks.harness.checks import check_answer
from benchmarks.harness.processes import run_alternately
from benchmarks.harness.report import format_range, print_table
from exactstream import ContextParallelOptions, PackedCollator, PackedSequence

_RANK = 1
_KEYS = ("input_ids", "labels", "position_ids")


def create_sequences(count: int, length: int) -> list[PackedSequence]:
    """Documents have 1,000 tokens on average."""
    generator, sequences = np.random.default_rng(0), []
    for _ in range(count):
        cuts = generator.choice(np.arange(1, length), length // 1000, replace=False)
        boundaries, zeros = [0, *sorted(cuts.tolist()), length], [0] * (len(cuts) + 1)
        token_ids = generator.integers(0, 50_000, length, np.int32)
        sequences.append(PackedSequence(token_ids, boundaries, zeros, zeros, 0))
    return sequences


def measure_cpu_seconds(function) -> float:
    start_time, call_count = time.process_time(), 0
    while (seconds := time.process_time() - start_time) < 1:
        function()
        call_count += 1
    return seconds / call_count


def compare_functions(count: int, length: int, size: int) -> list[list[str]]:
    sequences = create_sequences(count, length)
    mesh = distributed.init_device_mesh("cpu", (size,))

    def collate_part(layout=None):
        part = layout and ContextParallelOptions(_RANK, size, layout)
        return partial(PackedCollator(shift_labels=True, context_parallel=part), sequences)

    collate_batch = collate_part()

    def divide_with_megatron():
        batch = collate_batch()
        return get_batch_on_this_cp_rank({key: batch[key] for key in _KEYS})

    def divide_with_pytorch():
        batch, balancer = collate_batch(), _HeadTailLoadBalancer(length, size, "cpu")
        parts = _context_parallel_shard(mesh, [batch[key] for key in _KEYS], [1] * 3, balancer)
        return dict(zip(_KEYS, parts, strict=True))

    functions = {
        "`head_tail`": collate_part("head_tail"),
        "Megatron Core": divide_with_megatron,
        "PyTorch": divide_with_pytorch,
    }
    expected, *others = (function() for function in functions.values())
    check_answer(all(expected[key].equal(o[key]) for o in others for key in _KEYS), "equal parts")
    functions["`document_head_tail`"] = collate_part("document_head_tail")
    functions["The whole batch"] = collate_batch
    candidates = {name: partial(measure_cpu_seconds, f) for name, f in functions.items()}
    return [[name, format_range(r, 1e-3)] for name, r in run_alternately(candidates, 3).items()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["2:4096:2", "8:131072:8", "1:1048576:32"])
    torch.set_num_threads(1)
    for case in parser.parse_args().cases:
        count, length, size = map(int, case.split(":"))
        # Neither peer communicates. They only ask for the group's size and the rank.
        distributed.init_process_group("fake", store=FakeStore(), world_size=size, rank=_RANK)
        with (
            patch.object(parallel_state, "get_context_parallel_world_size", lambda n=size: n),
            patch.object(parallel_state, "get_context_parallel_rank", lambda: _RANK),
        ):
            print_table(case, ["", "CPU ms a batch"], compare_functions(count, length, size))
        distributed.destroy_process_group()


if __name__ == "__main__":
    main()
