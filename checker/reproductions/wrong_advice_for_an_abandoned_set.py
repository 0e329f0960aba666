"""After an abandoned change of the set, send says to pass a later --checkpoint, which gives the
same error. --control: no change.
"""

from pathlib import Path

from kit.payers import CONTROL, abandon, back_up, change_set, fresh, kestrel, key, main, network


def test():
    net = network(arguments="--epoch-blocks 5")
    n = net.nodes[0]
    top = back_up(n)
    CONTROL or change_set(n)
    pay = [
        "send",
        "--key",
        key(net, 0, "k/k"),
        "--to-hex",
        fresh(),
        "--amount",
        300,
        "--once",
        "invoice",
    ]
    assert kestrel(*pay).returncode == 0
    abandon(net, top)
    first = kestrel(*pay)
    Path("cp.json").write_text(kestrel("validator", "checkpoint", quiet=True).stdout)
    advice = (
        ["--accept-abandoned"]
        if "--accept-abandoned" in first.stderr
        else ["--checkpoint", "cp.json"]
    )
    return kestrel(*pay, *advice).returncode and "the error's advice gives the same error"


main(test)
