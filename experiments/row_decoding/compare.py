"""CPU time per row of ways to decode JSON lines that are scattered over 2,048 open blocks.

Usage: python experiments/row_decoding/compare.py JSONL_FILE
"""

import sys
import time
from operator import getitem
from pathlib import Path

import msgspec
import numpy as np
from jiter import from_json

decode_flat_row = msgspec.json.Decoder(dict[str, str | int | float | bool | None]).decode
decode_lines = msgspec.json.Decoder().decode_lines
CANDIDATES = {
    "slice and jiter, row by row": lambda lines: list(map(from_json, lines)),
    "slice all, then jiter": lambda lines: list(map(from_json, list(lines))),
    "slice and msgspec, row by row": lambda lines: list(map(decode_flat_row, lines)),
    "slice all, then msgspec": lambda lines: list(map(decode_flat_row, list(lines))),
    "join, one msgspec call (unsafe)": lambda lines: decode_lines(b"".join(lines)),
}

text = Path(sys.argv[1]).read_bytes()[: 1 << 17]
offsets = np.append(0, np.flatnonzero(np.frombuffer(text, np.uint8) == ord("\n")) + 1)
blocks = np.fromiter((bytes(bytearray(text)) for _ in range(2048)), object)
generator, seconds = np.random.default_rng(0), dict.fromkeys(CANDIDATES, 0.0)
for _ in range(200):
    for name, decode in CANDIDATES.items():
        contents, rows = (
            generator.choice(blocks, 512),
            generator.integers(len(offsets) - 1, size=512),
        )
        slices = map(slice, offsets[rows].tolist(), offsets[rows + 1].tolist())
        start_time = time.process_time()
        decode(map(getitem, contents.tolist(), slices))
        seconds[name] += time.process_time() - start_time
for name, total in seconds.items():
    print(f"{name}: {total / 200 / 512 * 1e6:.2f} us")
