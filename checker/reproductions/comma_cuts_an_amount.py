"""Payrolls in which 1,500 is still paid as 1 or 500. --control: written 1500, with no cell left
out.
"""

import re
from pathlib import Path

from kit.payers import CONTROL, balance, fresh, kestrel, key, main, network

FILES = [
    "address,amount,note\n@,900,bonus\n@,1,500 USD\n",
    "address,amount,note\n@,900,bonus\n@,1,500.-\n",
    "name,address,amount,hours\nAnn,@,900,40\nBob,@,1,500\n",
    "address,amount,date\n@,900,01.05.2027\n@,1,500\n",
    "address,amount,phone\n@,900,5551234567\n@,1,500\n",
    "address, amount, hours\n@, 900, 40\n@, 1,500\n",
    "address,note,amount\n@,rent,900\n@,1,500\n",
]


def test():
    net, wrong = network(), []
    for i, shown in enumerate(FILES):
        if CONTROL:
            shown = re.sub("1,500.*", ",1500" if "amount\n" in shown else "1500,1234", shown)
        to = fresh()
        Path("p.csv").write_text(shown.replace("@", fresh(), 1).replace("@", to))
        code = kestrel(
            "send", "--key", key(net, 0, "k/k"), "--csv", "p.csv", "--once", f"{i}.run", quiet=True
        ).returncode
        assert not (CONTROL and code)
        if (got := balance(net.nodes[0], to)) not in (0, 1500):
            wrong.append((shown, code, got))
    return wrong


main(test)
