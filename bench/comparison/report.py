"""Formats measurements as a Markdown table and as an SVG plot."""

import math
from collections import defaultdict
from statistics import median

from bench.comparison.cases import Measurement
from bench.comparison.timeline import HEADING
from bench.support.statistics import QUANTILES

COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"]
PANEL_WIDTH, PANEL_HEIGHT, MARGIN = 260, 280, 60
# The latency axis is logarithmic, from 0.1 ms to 10 s.
MIN_EXPONENT, MAX_EXPONENT = -1, 4


def group_measurements(measurements: list[Measurement]) -> dict[str, dict[str, list[Measurement]]]:
    """Returns the runs by case, then by system."""
    groups: dict[str, dict[str, list[Measurement]]] = defaultdict(lambda: defaultdict(list))
    for measurement in measurements:
        groups[measurement.case][measurement.system].append(measurement)
    return groups


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.1f}" if value >= 10 else f"{value:.2f}"


def format_range(values: list[float]) -> str:
    if len(values) <= 1:
        return "".join(map(format_number, values))
    return f"{format_number(median(values))} ({format_number(min(values))}–{format_number(max(values))})"


def format_latencies(runs: list[Measurement], kind: str, quantile_name: str) -> str:
    zones = zip(*(run.latencies for run in runs))
    return "; ".join(
        filter(None, (format_range([run[kind][quantile_name] for run in zone if run.get(kind)]) for zone in zones))
    )


def format_table(measurements: list[Measurement]) -> str:
    """Each cell has the median and the range of the rounds; a latency cell has them for each zone."""
    columns = [(kind, name) for kind in ("write", "read") for name in ("p50_ms", "p99_ms")]
    headings = ["Case", "System", "Transactions/s", *(f"{kind.title()} {name[:3]}, ms" for kind, name in columns)]
    headings += ["Primary's CPU, µs", "Packets", "Stolen cores"]
    rows = [headings, ["---"] * len(headings)]
    for case_name, systems in group_measurements(measurements).items():
        for system_name, runs in systems.items():
            label = system_name if all(run.is_correct for run in runs) else f"{system_name} (FAILED)"
            row = [case_name, label, format_range([run.per_second for run in runs])]
            row += [format_latencies(runs, *column) for column in columns]
            for name, scale in (("busy", 1e6), ("packets", 1)):
                row.append(
                    format_range([scale * run.primary_usage[name] / run.per_second for run in runs if run.per_second])
                )
            rows.append([*row, format_number(max(run.primary_usage["steal"] for run in runs))])
    lines = [f"| {' | '.join(row)} |" for row in rows]
    for run in measurements:
        if run.timeline:
            lines.append(f"{run.case}, {run.system}: write p99 ms, {HEADING}")
            lines += [f"{p99_ms:.0f} {line}" for p99_ms, line in zip(run.interval_p99_ms, run.timeline)]
        elif len(run.interval_p99_ms) > 1:
            values = ", ".join(map(format_number, run.interval_p99_ms))
            lines.append(f"{run.case}, {run.system}: write p99 per interval, ms: {values}")
    return "\n".join(lines)


def get_y_coordinate(latency_ms: float) -> float:
    exponent = min(math.log10(max(latency_ms, 10**MIN_EXPONENT)), MAX_EXPONENT)
    return MARGIN + PANEL_HEIGHT * (MAX_EXPONENT - exponent) / (MAX_EXPONENT - MIN_EXPONENT)


def render_panel(case_name: str, systems: dict[str, list[Measurement]]) -> list[str]:
    """Draws one line per run and zone through its write latency quantiles."""
    elements = [f'<text y="{MARGIN - 15}" font-weight="bold">{case_name}: write latency, ms</text>']
    for exponent in range(MIN_EXPONENT, MAX_EXPONENT + 1):
        y = get_y_coordinate(10**exponent)
        elements.append(f'<path d="M0 {y}H{PANEL_WIDTH}" stroke="#ddd"/>')
        elements.append(f'<text x="-5" y="{y + 4}" text-anchor="end">{10 ** exponent:g}</text>')
    x_coordinates = {name: PANEL_WIDTH * (index + 0.5) / len(QUANTILES) for index, name in enumerate(QUANTILES)}
    for name, x in x_coordinates.items():
        label = f"p{100 * QUANTILES[name]:g}"
        elements.append(f'<text x="{x}" y="{MARGIN + PANEL_HEIGHT + 18}" text-anchor="middle">{label}</text>')
    for index, (system_name, runs) in enumerate(systems.items()):
        color = COLORS[index % len(COLORS)]
        elements.append(f'<text y="{MARGIN + PANEL_HEIGHT + 40 + 15 * index}" fill="{color}">{system_name}</text>')
        for quantiles in (zone["write"] for run in runs for zone in run.latencies if zone.get("write")):
            points = [f"{x},{get_y_coordinate(quantiles[name]):.1f}" for name, x in x_coordinates.items()]
            elements.append(f'<polyline points="{" ".join(points)}" fill="none" stroke="{color}" stroke-width="2"/>')
    return elements


def render_plot(measurements: list[Measurement]) -> str:
    groups = group_measurements(measurements)
    width = MARGIN + len(groups) * (PANEL_WIDTH + MARGIN)
    height = 2 * MARGIN + PANEL_HEIGHT + 15 * len({measurement.system for measurement in measurements})
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" font-family="sans-serif"'
        ' font-size="12"><rect width="100%" height="100%" fill="white"/>'
    ]
    for index, (case_name, systems) in enumerate(groups.items()):
        elements.append(f'<g transform="translate({MARGIN + index * (PANEL_WIDTH + MARGIN)})">')
        elements += [*render_panel(case_name, systems), "</g>"]
    return "\n".join([*elements, "</svg>\n"])
