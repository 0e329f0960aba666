"""A payroll of THIS release that spans blocks is abandoned. Run again, it calls unpaid rows paid.
Default: the node asked has history_blocks. --checkpoint: all history is kept, and the payer has a
recent checkpoint. --more: the key has used more nonces meanwhile. --control: all history, no
checkpoint.
"""

import collections
import csv
import io
import sys
from pathlib import Path

from kit.payers import (
    CONTROL,
    abandon,
    accounts,
    back_up,
    blocks,
    change_set,
    fresh,
    kestrel,
    key,
    main,
    network,
    payroll,
    say,
    url,
    wait,
)

CP = "--checkpoint" in sys.argv


def rows(done):
    return list(csv.DictReader(io.StringIO(done.stdout)))


def test():
    net = network(
        lambda net: CONTROL or CP or net.nodes[1].set("history_blocks", 6),
        arguments="--block-limit 100 --retain-blocks 5 --epoch-blocks 6",
    )
    a, b = net.nodes[:2]
    k = key(net, 0, "k/k")
    staff = [fresh() for _ in range(150)]
    top = back_up(a)
    may = [
        "send",
        "--key",
        k,
        "--csv",
        payroll("may.csv", [(it, 7) for it in staff]),
        "--once",
        "may.run",
    ]
    first = rows(kestrel(*may))
    last = max(int(it["height"]) for it in first)
    lower = sum(int(it["height"]) < last for it in first)
    assert lower
    abandon(net, top)
    count = 200 if "--more" in sys.argv else lower
    assert (
        kestrel(
            "send",
            "--key",
            k,
            "--csv",
            payroll("other.csv", [(fresh(), 3) for _ in range(count)]),
            "--once",
            "other.run",
        ).returncode
        == 0
    )
    flags = []
    if CP:
        change_set(a)
        Path("cp.json").write_text(kestrel("validator", "checkpoint", quiet=True).stdout)
        flags = ["--checkpoint", "cp.json"] * (not CONTROL)
    elif CONTROL:
        blocks(a, 20)
    else:
        assert wait(lambda: b.call(f"/v1/blocks/{last}")[0] == 410, 150)
    done = kestrel(*may, "--api", url(b), *flags)
    has = accounts(a, staff)
    out = rows(done)
    say(collections.Counter((it["result"], h[0]) for it, h in zip(out, has)))
    wrong = sum(it["result"] == "paid" and h[0] != 7 for it, h in zip(out, has))
    return (
        wrong
        and f"exit {done.returncode}, and {wrong} rows are called paid whose receivers have nothing"
    )


main(test)
