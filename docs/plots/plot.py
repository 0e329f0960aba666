#!/usr/bin/env python3
"""Draws the documents' figures from small CSV files. README.md describes the columns."""

import argparse
import csv
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from matplotlib.ticker import PercentFormatter

BLUE, ORANGE, RED, QUIET, LINE = "#1f66b3", "#d9730d", "#c43a2f", "#63666d", "#e4e2dc"
STYLE = {
    "axes.edgecolor": QUIET,
    "axes.grid": True,
    "axes.grid.axis": "y",
    "axes.axisbelow": True,
    "axes.spines.left": False,
    "axes.spines.right": False,
    "axes.spines.top": False,
    "axes.titlelocation": "left",
    "axes.titlesize": 10,
    "figure.constrained_layout.use": True,
    "font.size": 9,
    "grid.color": LINE,
    "legend.frameon": False,
    "ytick.left": False,
    # Text stays text, and the same data gives the same file.
    "svg.fonttype": "none",
    "svg.hashsalt": "kestrel",
}

JOIN_COLUMNS = ["label", "seed", "validators", "herd", "node", "duty_s"]
MEASURES = {
    "machine_busy_share": "The machine's CPU",
    "process_cpu_share": "The node's own CPU",
    "sent_mb_s": "Sent, MB/s",
    "received_mb_s": "Received, MB/s",
}


def joins(args):
    """Prints a row for each blank node that was started in the lab's reports."""
    out = csv.writer(sys.stdout, lineterminator="\n")
    out.writerow(JOIN_COLUMNS)
    for argument in args.reports:
        label, _, path = argument.rpartition("=")
        report = json.loads(Path(path).read_text())
        if report["failed_gates"]:
            print(f"{path} failed a gate: {'; '.join(report['failed_gates'])}", file=sys.stderr)
        started = [join for join in report["joins"] if join["blank"] and join["cause"] == "start"]
        herds = Counter(join["step"] for join in started)
        for join in started:
            duty = "" if join["duty_s"] is None else round(join["duty_s"], 2)
            size = report["conditions"]["validators"], herds[join["step"]]
            out.writerow([label, report["seed"], *size, join["node"], duty])


def herd(args):
    """Draws each joiner's time to duty against the size of its herd."""
    columns = defaultdict(list)
    for row in read(args.csv):
        columns[int(row["herd"]), int(row["validators"]), row["label"]].append(row)

    figure, axes = plt.subplots(figsize=(max(6, 1.3 * len(columns)), 3.6))
    ticks, highest = [], 1
    for x, ((size, validators, label), rows) in enumerate(sorted(columns.items())):
        runs = len({row["seed"] for row in rows})
        lines = [f"{size}", f"{validators} validators", label, f"{runs} runs" if runs > 1 else ""]
        ticks.append("\n".join(filter(None, lines)))
        times = sorted(float(row["duty_s"]) for row in rows if row["duty_s"])
        if never := len(rows) - len(times):
            note = f"{never} of {len(rows)}\nnever on duty"
            axes.text(
                x,
                1,
                note,
                transform=axes.get_xaxis_transform(),
                ha="center",
                va="top",
                color=RED,
                backgroundcolor="white",
            )
        if not times:
            continue
        # Multiples of the golden ratio spread the dots evenly, and the same way each time.
        spread = [x + 0.4 * ((0.5 + 0.618 * index) % 1 - 0.5) for index in range(len(times))]
        axes.scatter(spread, times, s=14, color=BLUE, alpha=0.5, linewidths=0, label="A joiner")
        # A joiner that never came on duty is slower than all that did.
        middle = median(times + never * [float("inf")])
        if middle <= times[-1]:
            axes.hlines(middle, x - 0.28, x + 0.28, color="black", label="The median")
        if not never:
            place = {"xytext": (0, 6), "textcoords": "offset points", "ha": "center"}
            axes.annotate(f"slowest {times[-1]:.1f} s", (x, times[-1]), **place)
        highest = max(highest, times[-1])

    axes.set_xticks(range(len(ticks)), ticks)
    axes.set(title="Time to duty, s", xlabel="Blank nodes that start together")
    axes.set(xlim=(-0.6, len(ticks) - 0.4), ylim=(0, 1.25 * highest))
    save(figure, axes, args)


def machines(args):
    """Draws the machines' CPU and traffic over a run: the median and the range of each role."""
    rows = read(args.csv)
    origin = min(float(row["time"]) for row in rows) if args.origin is None else args.origin
    roles = sorted({row["role"] for row in rows})
    figure, grid = plt.subplots(2, 2, figsize=(9, 5), sharex=True)
    for axes, (measure, title) in zip(grid.flat, MEASURES.items()):
        for role, colour in zip(roles, [BLUE, ORANGE, QUIET, RED][: len(roles)], strict=True):
            own = [row for row in rows if row["role"] == role]
            times, values = by_time(own, measure, origin, args.step)
            label = f"{role}: median and range of {len({row['node'] for row in own})}"
            axes.plot(times, list(map(median, values)), color=colour, linewidth=1.4, label=label)
            lows, highs = list(map(min, values)), list(map(max, values))
            axes.fill_between(times, lows, highs, color=colour, alpha=0.18, linewidth=0)
        axes.set_title(title)
        axes.margins(x=0)
        axes.set_ylim(bottom=0)
        if measure.endswith("share"):
            axes.set_ylim(top=max(1.02, axes.dataLim.ymax))
            axes.yaxis.set_major_formatter(PercentFormatter(1))
    for axes in grid[-1]:
        axes.set_xlabel("Seconds")
    save(figure, grid[0, 0], args)


def by_time(rows, measure, origin, step):
    """The middles of the steps that have samples, and for each every node's mean over it."""
    steps = defaultdict(lambda: defaultdict(list))
    for row in rows:
        if row[measure]:
            steps[(float(row["time"]) - origin) // step][row["node"]].append(float(row[measure]))
    means = [[sum(node) / len(node) for node in steps[index].values()] for index in sorted(steps)]
    return [(index + 0.5) * step for index in sorted(steps)], means


def read(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(line for line in file if not line.startswith("#")))


def save(figure, axes, args):
    handles, labels = axes.get_legend_handles_labels()
    once = dict(zip(labels, handles))
    figure.legend(once.values(), once.keys(), loc="outside lower center", ncols=4)
    if args.title:
        figure.suptitle(args.title, x=0.01, ha="left", fontweight="bold")
    out = args.out or args.csv.with_suffix(".svg")
    figure.savefig(out, dpi=150, metadata={"Date": None} if out.suffix == ".svg" else None)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for action in (joins, herd, machines):
        command = commands.add_parser(
            action.__name__, help=action.__doc__, description=action.__doc__
        )
        command.set_defaults(action=action)
        if action is joins:
            command.add_argument("reports", nargs="+", metavar="[LABEL=]REPORT")
            continue
        command.add_argument("csv", type=Path)
        command.add_argument(
            "--out", type=Path, help="an .svg or a .png; by default an .svg beside the CSV"
        )
        command.add_argument("--title")
        if action is machines:
            command.add_argument(
                "--step", type=float, default=2, help="seconds to a point (default: 2)"
            )
            command.add_argument(
                "--origin", type=float, help="the time to draw as 0 (default: the first)"
            )
    args = parser.parse_args()
    with plt.rc_context(STYLE):
        args.action(args)


if __name__ == "__main__":
    main()
