"""Plot the medians in the table that the coordinator benchmark prints."""

import argparse
from itertools import dropwhile, takewhile
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import StrMethodFormatter

# The title of each panel, and the columns that it shows.
_PANELS = {
    "Time until every worker has its answer, ms": ("Join", "Rebalance", "Commit", "Confirmation"),
    "CPU, % of a core": ("CPU confirming", "Of which in rank 0", "CPU idle"),
    "Memory with child processes, MB": ("Memory",),
}


def read_medians(text: str) -> dict[str, list[float]]:
    lines = dropwhile(lambda line: not line.startswith("| Workers | Join"), text.splitlines())
    header, _, *rows = (line.split("|")[1:-1] for line in takewhile(bool, lines))
    return {
        name.split(",")[0].strip(): [float(row[index].split()[0].replace(",", "")) for row in rows]
        for index, name in enumerate(header)
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table_path", type=Path)
    parser.add_argument("image_path", type=Path)
    arguments = parser.parse_args()
    medians = read_medians(arguments.table_path.read_text())
    worker_counts = medians["Workers"]
    figure = Figure((12, 3.6), layout="constrained")
    for axes, (title, names) in zip(figure.subplots(1, len(_PANELS)), _PANELS.items(), strict=True):
        for name in names:
            axes.loglog(worker_counts, medians[name], marker="o", label=name)
        axes.set(title=title, xlabel="Workers", xticks=worker_counts)
        axes.minorticks_off()
        for axis in (axes.xaxis, axes.yaxis):
            axis.set_major_formatter(StrMethodFormatter("{x:,g}"))
        axes.grid(alpha=0.3)
        if len(names) > 1:
            axes.legend()
    figure.savefig(arguments.image_path, dpi=100)


if __name__ == "__main__":
    main()
