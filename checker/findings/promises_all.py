"""Runs `promise_check.py` in parts, and each script `promises_*.py`, side by side. It then prints
one table of all verdicts. That takes about a quarter of an hour on twelve cores.

    promises_all.py PATH/TO/kestrel FOLDER SEED

Give it a build with the feature `adversary`. FOLDER gets each part's record, logs and verdicts.
"""

import collections
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import promises_common

FIRST = "promise_check.py --minutes 0 --validators"
# Between them, the first four parts have each episode of the first script. A part takes one to two
# cores, and on cores that are full the clients are too late to judge P19.
LANES = [
    [
        f"{FIRST} 4 --only hidden_finality,liars,failover,gated_wipes,storm,backlog,halt",
        "promises_terms.py",
    ],
    [
        f"{FIRST} 4 --only surge,set_change,set_change,block_limit,long_absence,lossy",
        "promises_private.py",
    ],
    [
        f"{FIRST} 7 --only crashes,flapping,partition,wipe_in_turn,old_disk,storm,"
        "complete_nodes_down,damage_identity",
        "promises_overload.py",
    ],
    [
        f"{FIRST} 5 --only damage,restart_alone,lone_peer,full_disk,restore,durable,reset,"
        "old_disk,old_disk",
        "promises_refounding.py",
    ],
    ["promises_records.py", "promises_large_state.py"],
    ["promises_archive.py", "promises_gates.py"],
]


def run_lane(number: int) -> list[tuple[Path, int]]:
    kestrel, folder, seed = sys.argv[1:]
    done = []
    for line in LANES[number]:
        script, *flags = line.split()
        out = Path(folder, f"{number}-{Path(script).stem}")
        out.mkdir(parents=True)
        command = [sys.executable, Path(__file__).with_name(script), kestrel, *flags]
        with open(out / "verdicts.txt", "w") as file:
            words = [*command, "--seed", f"{seed}-{out.name}", "--out", out]
            code = subprocess.call(list(map(str, words)), stdout=file, stderr=file)
        print(f"{out} ended with {code}", flush=True)
        done.append((out / "verdicts.txt", code))
    return done


def main() -> int:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    with ThreadPoolExecutor(len(LANES)) as pool:
        parts = [it for lane in pool.map(run_lane, range(len(LANES))) for it in lane]
    checks: collections.Counter[str] = collections.Counter()
    broken: collections.Counter[str] = collections.Counter()
    for path, _ in parts:
        pattern = r"(?m)^(P\d+) .*?(?:BROKEN (\d+) times in|held in) (\d+) checks$"
        for promise, times, count in re.findall(pattern, path.read_text()):
            checks[promise] += int(count)
            broken[promise] += int(times or 0)
    names = promises_common.base.PROMISES
    for promise in sorted(names, key=lambda it: int(it[1:])):
        verdict = f"BROKEN {broken[promise]} times" if broken[promise] else "held"
        verdict = verdict if checks[promise] else "not checked"
        print(f"| {promise} | {names[promise]} | {checks[promise]:,} | {verdict} |")
    return int(any(code for _, code in parts))


if __name__ == "__main__":
    sys.exit(main())
