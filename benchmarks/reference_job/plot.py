"""Plot the table of resumes in a Markdown page: plot.py PAGE_PATH IMAGE_PATH."""

import sys
from pathlib import Path

from matplotlib.figure import Figure

_TITLES = ("Process start to first step, s", "Stall in the following steps, %")
_COLORS = {"0.1": "tab:gray", "0.2": "tab:blue"}


def plot_resumes(page_path: str, image_path: str) -> None:
    section = Path(page_path).read_text().partition("## Resumes")[2].partition("\n## ")[0]
    rows = [line[2:].split(" | ") for line in section.splitlines() if line.startswith("| ")][1:]
    figure = Figure(figsize=(8, 2.6), layout="constrained")
    figure.suptitle("Each resume of the reference job at 384 or 1,024 workers")
    for column, axes in enumerate(figure.subplots(1, 2, sharey=True)):
        for variant, release, _, *cells in reversed(rows):
            values = list(map(float, cells[column].split(", ")))
            axes.scatter(values, [f"{variant}, {release}"] * len(values), color=_COLORS[release])
        axes.set_xlabel(_TITLES[column])
        axes.axvline(0, color="lightgray", zorder=0)
    figure.savefig(image_path, dpi=110)


if __name__ == "__main__":
    plot_resumes(*sys.argv[1:])
