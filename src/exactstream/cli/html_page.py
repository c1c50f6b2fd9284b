"""A page without scripts or external resources. Every `str` is escaped unless it is `Html`."""

import html
from collections.abc import Iterable, Sequence

from exactstream.cli.job_history import format_duration
from exactstream.cli.output import escape_text

_WIDTH, _LEFT, _PLOT_WIDTH = 1120, 170, 920
_PLOT_HEIGHT, _LANE_HEIGHT = 72, 20
_TICK_SECONDS = (1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 43200, 86400, 604800)
_STYLE = """
:root { color-scheme: light dark; --line: light-dark(#d8dde3, #39424c);
  --muted: light-dark(#57616c, #a3adb8) }
body { font: 14px/1.45 system-ui, sans-serif; max-width: 1120px; margin: auto; padding: 8px 16px }
h1 { font-size: 20px; overflow-wrap: anywhere } h2 { font-size: 15px; margin: 0 0 4px }
dl { display: flex; flex-wrap: wrap; gap: 8px 36px } dd { margin: 0; font-size: 20px }
dt, th, p { color: var(--muted); font-weight: normal } section { overflow-x: auto }
.tables { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(440px, 100%), 1fr));
  gap: 20px 40px }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums }
td, th { text-align: left; vertical-align: top; padding: 2px 12px 2px 0;
  border-bottom: 1px solid var(--line); unicode-bidi: isolate }
td { white-space: nowrap } td.long { white-space: normal; overflow-wrap: anywhere }
svg { width: 100%; min-width: 760px } text { fill: currentColor; font-size: 13px }
.tick { fill: var(--muted); font-size: 11px } line { stroke: var(--line) }
polyline { fill: none; stroke: #3b7dd8; stroke-width: 2 } rect { shape-rendering: crispEdges }
rect:hover { opacity: .6 } .workers { fill: #7fa9e6 } .goodput { fill: #5cb88a }
.checkpoint { fill: #6b7785 } .stall { fill: #dd5145 } .slow { fill: #e8a33d }
"""


class Html(str):
    """Markup, which is not escaped again."""


def create_element(tag: str, *children: object, **attributes: object) -> Html:
    """An attribute's name loses its trailing underscore, and others become hyphens."""
    pairs = "".join(
        f' {name.rstrip("_").replace("_", "-")}="{_escape_value(value)}"'
        for name, value in attributes.items()
    )
    return Html(f"<{tag}{pairs}>{''.join(map(_escape_value, children))}</{tag}>")


def _escape_value(value: object) -> str:
    if isinstance(value, Html):
        return value
    return f"{value:.1f}" if isinstance(value, float) else html.escape(escape_text(str(value)))


def create_page(title: str, sections: Iterable[Html]) -> str:
    return (
        '<!DOCTYPE html>\n<html lang="en"><head><meta charset="utf-8">'
        '<meta http-equiv="Content-Security-Policy" '
        "content=\"default-src 'none'; style-src 'unsafe-inline'\">"
        '<meta name="viewport" content="width=device-width, initial-scale=1">'
        f"{create_element('title', f'exactstream: {title}')}<style>{_STYLE}</style></head>\n"
        f"{create_element('body', create_element('h1', title), *sections)}</html>\n"
    )


def create_table(
    title: str, headers: Sequence[str], rows: Sequence[Sequence[object]], max_row_count: int
) -> Html:
    def create_cell(value: object) -> Html:
        text = f"{value:,}" if isinstance(value, int) else str(value)
        return create_element("td", text, **({"class_": "long"} if len(text) > 24 else {}))

    lines = [create_element("tr", *(create_element("th", name) for name in headers))]
    lines += (create_element("tr", *map(create_cell, row)) for row in rows[:max_row_count])
    parts = [create_element("table", *lines) if rows else create_element("p", "None")]
    if len(rows) > max_row_count:
        parts.append(create_element("p", f"and {len(rows) - max_row_count:,} more"))
    return create_element("section", create_element("h2", title), *parts)


class TimeChart:
    """Plots and lanes above one time axis. Each has at most a few marks per pixel."""

    def __init__(self, start_time: float, stop_time: float) -> None:
        self._start_time = start_time
        self._seconds = max(stop_time - start_time, 1.0)
        self._elements: list[Html] = []
        self._top = 10

    def add_bars(
        self,
        name: str,
        bars: Sequence[tuple[float, float, float, str]],
        style: str,
        max_value: float = 0,
    ) -> None:
        """Each bar has a start, a stop, a value and a label. A pixel shows its lowest bar."""
        bottom = self._add_plot(name, max_value := max_value or max(bar[2] for bar in bars) or 1)
        lowest = {self._get_span(*bar[:2]): bar for bar in sorted(bars, key=lambda bar: -bar[2])}
        for (left, width), (_, _, value, label) in lowest.items():
            height = max(1.0, _PLOT_HEIGHT * value / max_value)
            self._add_rectangle(left, bottom - height, width, height, style, label)

    def add_lines(self, name: str, lines: Sequence[Sequence[tuple[float, int]]]) -> None:
        max_value = max(value for line in lines for _, value in line) or 1
        bottom = self._add_plot(name, max_value)
        for line in lines:
            values = {round(self._get_x(time)): value for time, value in line}
            points = (f"{x},{bottom - _PLOT_HEIGHT * v / max_value:.1f}" for x, v in values.items())
            if len(values) > 1:
                self._elements.append(create_element("polyline", points=" ".join(points)))

    def add_spans(self, name: str, spans: Iterable[tuple[float, float, str]], style: str) -> None:
        top = self._top
        self._top += _LANE_HEIGHT
        self._add_text(name, 0, top + 13)
        self._add_line(_LEFT, top + 8, _LEFT + _PLOT_WIDTH, top + 8)
        for (left, width), label in {self._get_span(a, b): text for a, b, text in spans}.items():
            self._add_rectangle(left, top + 1, max(width, 2), _LANE_HEIGHT - 6, style, label)

    def create_svg(self) -> Html:
        marks, self._elements = self._elements, []
        spacing = next((s for s in _TICK_SECONDS if s * 10 >= self._seconds), 0)
        spacing = spacing or _TICK_SECONDS[-1] * (1 + int(self._seconds / _TICK_SECONDS[-1] / 10))
        for seconds in range(0, int(self._seconds) + 1, spacing):
            self._add_line(x := self._get_x(self._start_time + seconds), 10, x, self._top)
            self._add_text(format_duration(seconds), x, self._top + 14, "middle")
        box = f"0 0 {_WIDTH} {self._top + 20}"
        return create_element("svg", *self._elements, *marks, viewBox=box, aria_label="Timeline")

    def _add_plot(self, name: str, max_value: float) -> int:
        """Return the coordinate of the value 0."""
        top, bottom = self._top, self._top + _PLOT_HEIGHT
        self._top = bottom + 18
        self._add_text(name, 0, (top + bottom) / 2 + 4)
        for y, value in (top, max_value), (bottom, 0):
            self._add_line(_LEFT, y, _LEFT + _PLOT_WIDTH, y)
            self._add_text(f"{value:,.0f}", _LEFT - 6, y + 4, "end")
        return bottom

    def _get_x(self, time: float) -> float:
        return _LEFT + _PLOT_WIDTH * min(max((time - self._start_time) / self._seconds, 0.0), 1.0)

    def _get_span(self, start_time: float, stop_time: float) -> tuple[int, int]:
        left = round(self._get_x(start_time))
        return left, max(1, round(self._get_x(stop_time)) - left)

    def _add_rectangle(
        self, x: float, y: float, width: float, height: float, style: str, label: str
    ) -> None:
        box = {"x": x, "y": y, "width": width, "height": height}
        self._elements.append(
            create_element("rect", create_element("title", label), **box, class_=style)
        )

    def _add_line(self, x1: float, y1: float, x2: float, y2: float) -> None:
        self._elements.append(create_element("line", x1=x1, y1=y1, x2=x2, y2=y2))

    def _add_text(self, text: str, x: float, y: float, tick_anchor: str = "") -> None:
        style = {"class_": "tick", "text_anchor": tick_anchor} if tick_anchor else {}
        self._elements.append(create_element("text", text, x=x, y=y, **style))
