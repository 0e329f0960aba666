"""Payrolls that succeed and pay the wrong amount or address. control: the sound files.

An independent tester (a model) wrote this. It is adapted to give totals, and addresses with their
checksums, but for the wrong digit. Needs checker/reproductions on PYTHONPATH.
"""

import sys

sys.argv[2:] = ["--control" if it == "control" else it for it in sys.argv[2:]]

from kit.payers import CONTROL, Path, balance, kestrel, key, main, network  # noqa: E402

# The name, the sound file, the slip, and what @ is meant to get.
CASES = [
    ("a wrong digit", "address,amount\n@,1500\n", "address,amount\n!,1500\n", 1500),
    (
        "thousands",
        "address,amount,id\n@,1500,101\n#,2400,102\n",
        "address,amount,id\n@,1,500\n#,2400,102\n",
        1500,
    ),
    (
        "a file cut in an amount",
        "address,amount\n#,2400\n@,1500\n",
        "address,amount\n#,2400\n@,15",
        1500,
    ),
    (
        "a file cut between rows",
        "address,amount\n#,2400\n@,1500\n",
        "address,amount\n#,2400\n",
        1500,
    ),
    (
        "a semicolon in a name",
        "address;name;hours;amount;note\n#;Ann;38;2400;May\n@;Doe John;40;1500;\n",
        "address;name;hours;amount;note\n#;Ann;38;2400;May\n@;Doe; John;40;1500\n",
        1500,
    ),
    (
        "a tab too many",
        "address\tname\thours\tamount\tnote\n#\tAnn\t38\t2400\tMay\n@\tBob\t40\t1500\t\n",
        "address\tname\thours\tamount\tnote\n#\tAnn\t38\t2400\tMay\n@\tBob\t\t40\t1500\n",
        1500,
    ),
]


def fresh(name: str) -> str:
    return kestrel("keygen", name, quiet=True).stdout.strip()


def in_hex(address: str) -> str:
    bits = "".join(f"{'qpzry9x8gf2tvdw0s3jn54khce6mua7l'.index(it):05b}" for it in address[4:-6])
    return f"{int(bits[:256], 2):064x}"


def test():
    net, wrong = network(accounts=200), []
    for at, (name, sound, slip, meant) in enumerate(CASES):
        to, total = fresh(f"to{at}"), meant + 2400 * sound.count("#")
        bare = in_hex(to)
        typo = bare[:-1] + ("1" if bare[-1] == "0" else "0")
        text = sound if CONTROL else slip
        Path("p.csv").write_text(
            text.replace("@", to).replace("#", fresh(f"other{at}")).replace("!", typo)
        )
        flags = ["--csv", "p.csv", "--total", total, "--once", f"o{at}"]
        done = kestrel("send", "--key", key(net, at, f"k{at}"), *flags, quiet=True)
        assert not (CONTROL and done.returncode), done.stderr
        if not done.returncode and (got := balance(net.nodes[0], to)) != meant:
            wrong.append(f"{name}: {got} for {meant}")
    return wrong


main(test)
