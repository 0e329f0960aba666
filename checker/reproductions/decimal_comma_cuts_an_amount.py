"""Decimal commas that 528c2c24 refused are paid cut, and sound payrolls that it paid are
refused. --control: semicolons.
"""

import re
from pathlib import Path

from kit.payers import CONTROL, fresh, kestrel, key, main, network

CUT = ["address;amount;note\n@;12,5\n@;13;x\n", "address;amount;hours\n@;12,50\n@;13;\n"]
SOUND = [
    "amount;address\n750;123a" + "0f" * 30 + "\n",
    "address;amount;hours\n@;950;160\n@;2400;80\n",
    "address;amount;id\n@;500;99\n@;500;100\n",
    "address;amount;phone\n@;750;555-123-4567\n@;1900;555-222-3333\n",
    "address;dept;amount\n@;12;750\n@;HR;300\n",
    "amount;address\n" + "750;@\n" * 100,
]


def test():
    net, wrong = network(), []
    for i, text in enumerate(CUT + SOUND):
        shown = text if CONTROL else text.replace(";", ",")
        Path("p.csv").write_text(re.sub("@", lambda _: fresh(), shown))
        done = kestrel(
            "send", "--key", key(net, 0, "k/k"), "--csv", "p.csv", "--once", f"{i}.run", quiet=True
        )
        if (done.returncode == 0) == (text in CUT):
            wrong.append(
                (shown[:48], done.stderr.split("p.csv: ")[-1][:16] if done.returncode else "paid")
            )
    return wrong


main(test)
