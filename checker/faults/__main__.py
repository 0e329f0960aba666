"""`python -m faults`, which `cargo xtask faults` calls. Exits with 0 only if every run passed."""

import argparse
import json
import os
import secrets
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

from .draw import LIES, draw

ROOT = Path(__file__).resolve().parents[2]
SCENARIOS = ROOT / "scenarios/faults"
CORES_A_RUN = 3
SHORT = ["--untimed", "--rate=200", "--set=watch.audit=1000"]
#: These count on the chain reaching a height during a wait, so the short form must not halve it.
KEEP_THEIR_WAITS = ["fast-clock"]
#: The set and the load of `collectors.toml`.
LARGE = ["network.validators=22", "load.rate=500", "watch.probes=10", "watch.background_probes=4"]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("cargo xtask faults")
    add, cores = parser.add_argument, len(os.sched_getaffinity(0))
    add("names", nargs="*", default=["*"], help="such as `skew` or 'liars-*' [default: all]")
    add("--short", action="store_true", help="a light load, and no limit on any time")
    add("--large", action="store_true", help="22 validators, so collectors and relays")
    add("--seed", default=secrets.token_hex(4), help="of the load, the targets and `random-N`")
    add("--random", type=int, default=1, metavar="N", help="scenarios to draw [default: 1]")
    add("--jobs", type=int, default=max(1, cores // CORES_A_RUN), help="runs at once")
    add("--lab", type=Path, default=ROOT / "target/release/kestrel-lab")
    add("--out", type=Path, default=ROOT / "out/faults")
    add("--scratch", type=Path, help="for the nodes' data")
    return parser.parse_args()


def plan(options: argparse.Namespace) -> dict[str, list]:
    """The lab's arguments for each run."""
    files = sorted(path for path in SCENARIOS.glob("*.toml") if not path.stem.startswith("base"))
    runs = {}
    rounds, sizes = (2, range(8)) if options.short else (3, range(23))
    sizes = range(22, 23) if options.large else sizes
    for number in range(options.random):
        path, seed = options.out / f"random-{number}.toml", f"{options.seed}/{number}"
        path.write_text(draw(seed, rounds, SCENARIOS / "base.toml", sizes))
        runs[path.stem] = [path]
    runs |= {path.stem: [path] for path in files}
    for mode in [] if options.short else LIES:
        runs[f"liars-{mode}"] = [*runs["liars"], f'--set=timeline.liars.misbehave=["{mode}"]']
    return {name: run for name, run in runs.items() if any(fnmatch(name, p) for p in options.names)}


def run(name: str, arguments: list, options: argparse.Namespace) -> tuple[bool, dict]:
    """Whether both the lab and the checker passed it, and the checker's verdict."""
    out, began = options.out / name, time.monotonic()
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir()
    lab = [options.lab, "run", *arguments, "--out", out, f"--seed={options.seed}/{name}"]
    if options.large:
        lab += [f"--set={setting}" for setting in LARGE]
    if options.short:
        lab += SHORT if name in KEEP_THEIR_WAITS else [*SHORT, "--time-scale=0.5"]
    if options.scratch:
        lab += ["--scratch", options.scratch]
    with open(out / "lab.log", "w") as log:
        ran = subprocess.run(lab, stdout=log, stderr=log).returncode == 0
    # Judging must not take cores from the runs that are still going on.
    checker = ["nice", sys.executable, "-m", "kestrel_checker", out, "--workers=2"]
    if options.short:
        checker.append("--untimed")
    judged = subprocess.run(checker, cwd=ROOT / "checker", capture_output=True, text=True)

    passed = ran and judged.returncode == 0
    lines = [f"{name}: {'ok' if passed else 'FAILED'} in {time.monotonic() - began:.0f} s"]
    if not passed:
        lines += (judged.stdout + judged.stderr).splitlines()
        lines += [] if ran else (out / "lab.log").read_text().splitlines()[-6:]
        lines.append(f"the record and the logs are in {out}")
    print("\n    ".join(lines), flush=True)
    verdict = out / "verdict.json"
    return passed, json.loads(verdict.read_text()) if verdict.exists() else {}


def main() -> int:
    options = parse()
    options.out, options.lab = options.out.resolve(), options.lab.resolve()
    options.out.mkdir(parents=True, exist_ok=True)
    runs = plan(options)
    print(f"{len(runs)} runs, {options.jobs} at once, with --seed {options.seed}", flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda name: run(name, runs[name], options), runs))

    totals = sum((Counter(verdict.get("checked", {})) for _, verdict in results), Counter())
    print("checked: " + ", ".join(f"{count:,} {what}" for what, count in totals.items()))
    passes = sum(passed for passed, _ in results)
    print(f"faults: {passes} passed, {len(results) - passes} failed")
    return 0 if results and passes == len(results) else 1


if __name__ == "__main__":
    sys.exit(main())
