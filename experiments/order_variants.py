"""Measures rejected variants of order version 2. See journal/{shuffle-lanes,tails-and-mixtures}.md.

python -m experiments.order_variants VARIANT
"""

import sys

import numpy as np

from benchmarks import order_costs, step_correlation
from exactstream.order import layout_v2, transitions_v2


def create_fixed_lane_orders(lane_count):
    return np.tile(np.arange(lane_count), 1 << layout_v2._LANE_ORDER_BITS)


VARIANTS = {
    "fixed-rotation": (layout_v2, "_create_lane_orders", create_fixed_lane_orders),
    "never-mirrored": (layout_v2, "_MIN_UNMIRRORED_LANE_BLOCKS", 0),
    "always-mirrored": (layout_v2, "_MIN_UNMIRRORED_LANE_BLOCKS", 1 << 40),
    "tail-4": (transitions_v2, "_TAIL_ROUND_COUNT", 4),
    "tail-8": (transitions_v2, "_TAIL_ROUND_COUNT", 8),
}


def main():
    module, name, value = VARIANTS[sys.argv[1]]
    setattr(module, name, value)
    sys.argv[1:] = ["rows", "packed", "six-sources", "long-documents"]
    order_costs.main()
    if module is layout_v2:
        values = step_correlation.measure_order(step_correlation.create_order(0, 2))
        print(dict(zip(step_correlation._HEADER, np.round(values, 3).tolist(), strict=True)))


if __name__ == "__main__":
    main()
