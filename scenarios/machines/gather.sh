#!/usr/bin/env bash
# gather.sh KESTREL_LAB DIR RESULTS...
# Makes DIR a run's folder, with its report and its table, from copies of what machine.py collected.
set -euo pipefail
lab=$(realpath "$1") run=$2
mkdir -p "$run/samples"
find "${@:3}" -type f -exec cp -t "$run" {} +
cd "$run"
cat record.[0-9] >record.jsonl.gz
rm record.[0-9]
sha256sum record.jsonl.gz
mv ./*.jsonl.xz samples/
xz -df samples/*.xz ./*.log.xz
"$lab" judge . >/dev/null &
"$lab" table .
wait
