"""Amounts with a comma that are still paid cut. --control: semicolons."""

from pathlib import Path

from kit.payers import CONTROL, balance, fresh, kestrel, key, main, network

CUT = [("note;amount", it) for it in ("$1,500", "EUR 1,500", "€12,50")] + [
    ("amount;note", it)
    for it in ("12,50 Kč", "12,50 sek", "12,50 (EUR)", "12,50.-", "1,5k", "12,5000")
]


def test():
    net, wrong = network(), []
    for i, (head, cell) in enumerate(CUT):
        to = fresh()
        text = f"address;{head}\n{to};{cell}\n"
        Path("p.csv").write_text(text if CONTROL else text.replace(";", ","))
        if (
            kestrel(
                "send",
                "--key",
                key(net, 0, "k/k"),
                "--csv",
                "p.csv",
                "--once",
                f"{i}.run",
                quiet=True,
            ).returncode
            == 0
        ):
            wrong.append((cell, balance(net.nodes[0], to)))
    return wrong


main(test)
