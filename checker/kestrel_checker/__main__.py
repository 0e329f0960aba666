"""`python -m kestrel_checker DIR`: exits with 0 if every promise was kept, and 1 if not."""

import argparse
import gc
import json
import os
import sys
from pathlib import Path

from . import check
from .record import Record


def main() -> int:
    parser = argparse.ArgumentParser("kestrel_checker", description="Judge a lab run's record.")
    parser.add_argument("folder", type=Path, help="the run's --out; verdict.json is written there")
    # With --untimed a busy machine cannot fail a record. The gain was not measured. It is off
    # because `duty` is then not timed. Turn it on for the record of an untimed run. See
    # journal/testing/faults.md.
    parser.add_argument("--untimed", action="store_true", help="judge no recovery time")
    parser.add_argument("--workers", type=int, default=min(os.cpu_count() or 1, 8))
    parser.add_argument("--filler", type=int, help="computed accounts that the record omits")
    options = parser.parse_args()

    # Nearly everything lives to the end, so looking for cycles in it only takes time.
    gc.disable()
    record = Record.read(options.folder / "record.jsonl.gz")
    record.filler = options.filler or record.filler
    verdict = check(record, timed=not options.untimed, workers=options.workers)
    (options.folder / "verdict.json").write_text(json.dumps(verdict.to_json(), indent=1) + "\n")
    print(verdict)
    return 1 if verdict.broken else 0


if __name__ == "__main__":
    sys.exit(main())
