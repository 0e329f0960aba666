"""Payrolls whose row lacks a cell are paid wrongly in the spellings that 049b29b9 allows.
--control: the same rows with semicolons, which must be refused."""

from kit.payers import CONTROL, Path, balance, fresh, kestrel, key, main, network

TEXTS = [
    # c3895d9d refused these.
    "address;bonus;amount\n@;1,500.00\n#;20.00;900.00\n",
    "address;reference;amount\n@;1,500.00\n#;2,250.00\n",
    "address;gross;amount;bonus\n@;2,100.00;950.00\n#;900.00;700.00;5.00\n",
    "address;name;rate;amount;bonus\n@;Doe,John;12.00;1500.00\n#;Ann;13.00;1400.00;5.00\n",
    # With 1500,50 or 1.500,50 or 1,500 these are refused.
    "address;currency;amount\n@;1 500,50\n#;EUR;7\n",
    "address;note;amount\n@;1'500,50\n",
    "address;amount;note\n@;7,50E+02\n",
    "address;amount;note\n@;1,５００\n",
]


def test():
    net, wrong = network(accounts=200), []
    for i, text in enumerate(TEXTS):
        text, to = text if CONTROL else text.replace(";", ","), fresh()
        Path("p.csv").write_text(text.replace("@", to).replace("#", fresh()))
        kestrel("send", "--key", key(net, i, f"k{i}"), "--csv", "p.csv", "--once", f"o{i}")
        if paid := balance(net.nodes[0], to):
            wrong.append((text, paid))
    return wrong


main(test)
