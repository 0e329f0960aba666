"""Sound payrolls, as a spreadsheet saves them, that 441817a2 pays. --control: all fields
quoted, on one line.
"""

import csv

from kit.payers import CONTROL, fresh, kestrel, key, main, network


def test():
    net, wrong = network(), []
    for i, (name, cells) in enumerate(
        [
            ("hours", [40, ""]),
            ("bonus", [0, ""]),
            ("dept", [12, "HR"]),
            ("memo", [7, 8]),
            ("days", [3, -1]),
            ("street", ["c/o Bob\nMain St, 12, Berlin", "x"]),
            ("note", [f"May\nreplaces {fresh()}, lost key", "x"]),
        ]
    ):
        rows = [
            [fresh(), amount, str(it).replace("\n", " ") if CONTROL else it]
            for amount, it in zip((52000, 48000), cells)
        ]
        with open("p.csv", "w", newline="") as out:
            csv.writer(out, quoting=csv.QUOTE_ALL if CONTROL else csv.QUOTE_MINIMAL).writerows(
                [["address", "amount", name]] + rows
            )
        done = kestrel(
            "send", "--key", key(net, 0, "k/k"), "--csv", "p.csv", "--once", f"{i}.run", quiet=True
        )
        if done.returncode:
            wrong.append((name, done.stderr.split("p.csv: ")[-1][:45]))
    return wrong


main(test)
