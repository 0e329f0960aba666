"""Payrolls whose row lacks a cell are paid with a wrong amount. --control: the same with
semicolons. Needs checker/reproductions on PYTHONPATH.
"""

from kit.payers import CONTROL, Path, balance, fresh, kestrel, key, main, network


def test():
    net, wrong = network(accounts=200), []
    for i, text in enumerate(
        [
            "address;currency;amount\n@;12,5000\n#;EUR;7\n",
            "address;amount;currency\n@;12,50 USDT\n#;7;USDT\n",
            "address;amount;note\n@;12,50 EUR.\n",
            "address;date;amount;note\n@;Jan 5,2027;300\n#;2027-01-05;400;May\n",
        ]
    ):
        text, to = text if CONTROL else text.replace(";", ","), fresh()
        Path("p.csv").write_text(text.replace("@", to).replace("#", fresh()))
        if not kestrel(
            "send", "--key", key(net, i, f"k{i}"), "--csv", "p.csv", "--once", f"o{i}"
        ).returncode:
            wrong.append((text, balance(net.nodes[0], to)))
    return wrong


main(test)
