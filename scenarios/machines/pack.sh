#!/usr/bin/env bash
# pack.sh PROGRAMS TO VALIDATORS BLANK [SCENARIO [the lab's changes...]]
# Fills the folder TO with all that machine.py needs, and draws a seed for the load. PROGRAMS has release
# builds: kestrel, kestrel-lab, and kestrel-filler with the feature filler. This machine needs perf.
# The scenario may start, kill and wipe nodes, and its second such step is the join. Its testnet_args
# are not read, but for --block-limit: set STATE for another state. SEED repeats an earlier load, and
# PROCESSOR=avx2_sha or avx2 hides instructions from the nodes, as the lab's `processors` does.
set -euo pipefail
programs=$1 to=$2 all=$3 blank=$4 scenario=${5:-herd-300-main-job.toml}
state=${STATE:---accounts 7000000 --spenders 6000000 --filler 1493000000 --retain-blocks 120}
here=$(dirname "$(realpath "$0")")
state+=" $(grep -o -- '--block-limit=[0-9]*' "$here/../$scenario" || true)"
(((all - blank) % 3 == 0)) || { echo "the full validators take three equal sites" >&2; exit 2; }

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
mkdir -p "$scratch/bin/perf" "$to"
cp -a "$programs"/kestrel{,-filler,-lab} "$here/../../deploy/90-kestrel.conf" "$scratch/bin/"
cp -r "$here/.." "$scratch/bin/scenarios"
cp -L /usr/bin/perf $(ldd /usr/bin/perf | grep -o '/[^ ]*') "$scratch/bin/perf/"
cc -O2 -shared -fPIC -o "$scratch/bin/lesser.so" "$here/../../crates/lab/src/local/lesser.c"
tar c -C "$scratch" --sort=name bin | xz -T0 -1 >"$to/programs.tar.xz"
cp "$here/machine.py" "$to/"

seed=${SEED:-$(openssl rand -hex 4)}
changes=(--validators "$all" --blank "$blank" "${@:6}")
"$programs/kestrel-lab" plan "$here/../$scenario" --seed "$seed" "${changes[@]}" >"$to/plan.tsv"
join_s=$(sed -n 2p "$to/plan.tsv" | cut -f1)
python3 - "$all" "$blank" "$scenario" "$seed" "$state" "$join_s" "${changes[@]}" >"$to/run.json" <<'PY'
import json, os, sys, time
n, blank, scenario, seed, state, join_s, *changes = sys.argv[1:]
n, full = int(n), int(n) - int(blank)
profile = sorted({0, 1, full // 2, full - 1, (full + n) // 2, n - 1, *range(full, n, 16)})
print(json.dumps(dict(validators=n, blank=int(blank), scenario=scenario, seed=seed, changes=changes,
                      state=state, join_s=float(join_s), profile=profile,
                      name=f"{seed}-{time.time():.0f}", processor=os.environ.get("PROCESSOR"))))
PY
cat "$to/run.json"
