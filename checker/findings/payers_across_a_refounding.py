"""Payers are killed at random, every disk is lost, and a new chain goes on from an older backup.

Then every payer runs again, and so does a copy of the payroll with another copy of its key. Each
payment must be made exactly once. control: the backup is taken after the last payment.

Needs checker/reproductions on PYTHONPATH.
"""

import json
import os
import random
import shutil
import subprocess
import threading
import time
from pathlib import Path

from kit.backups import Net, height_of, main, need, say, sh

ROWS, PAYERS = 600, 3


def run(binary: str, line: str, seconds: float = 100) -> tuple[int, str]:
    try:
        words = [binary, "send", *line.split()]
        done = subprocess.run(words, capture_output=True, text=True, timeout=seconds, check=False)
    except subprocess.TimeoutExpired:
        return -9, ""
    return done.returncode, done.stderr


def test(binary: str, is_control: bool) -> str | None:
    net = Net(binary, accounts=2000, arguments="--block-limit 50")
    net.start()
    node, due, lines, over = net.nodes[0], {}, [], threading.Event()
    os.environ["KESTREL_HOME"] = str(node.home)
    for payer in range(PAYERS + 1):
        Path(f"{payer}.key").write_text(net.derive("account", payer).hex())
        os.chmod(f"{payer}.key", 0o600)

    def payee() -> str:
        to = os.urandom(32).hex()
        due[to] = random.randint(1, 999)
        return to

    def pay(payer: int) -> None:
        while not over.is_set():
            to, flag = payee(), random.choice(["--name", "--once"])
            key = f"--key {payer}.key"
            line = f"{key} --to-hex {to} --amount {due[to]} {flag} {to}"
            lines.append(line)
            run(binary, line, random.uniform(0, 2))

    rows = {to: due[to] for to in [payee() for _ in range(ROWS)]}
    table = "".join(f"{to},{amount}\n" for to, amount in rows.items())
    Path("pay.csv").write_text(f"address_hex,amount\n{table}total,{sum(rows.values())}\n")
    payroll = f"--key {PAYERS}.key --csv pay.csv --once run"
    threads = [threading.Thread(target=pay, args=[it]) for it in range(PAYERS)]
    threads.append(threading.Thread(target=run, args=[binary, payroll, 100 if is_control else 10]))
    [it.start() for it in threads], time.sleep(6)
    is_control or node.ok("db backup B")
    time.sleep(6), over.set(), [it.join() for it in threads]
    is_control and node.ok("db backup B")
    say(f"{len(lines)} payments by height {node.height()}; the backup ends at {height_of('B')}")
    [it.wipe() for it in net.nodes]

    sh(f"{binary} genesis --continue B > new.json")
    [it.ok("db refound --genesis new.json B", quiet=True) for it in net.nodes]
    net.start()
    sh(f"{binary} init --home old --genesis B/genesis.json && {binary} db restore --home old B")
    subprocess.Popen([binary, "run", "--home", "old"], stderr=subprocess.DEVNULL)
    shutil.copy(f"{PAYERS}.key", "copy.key"), shutil.copy("run", "copy")
    lines += [payroll, "--key copy.key --csv pay.csv --once copy"]
    random.shuffle(lines)
    failures, undecided = [], []

    def again(line: str) -> None:
        line += " --carry-over"
        code, said = run(binary, line)
        if "earlier chain" in said:
            undecided.append(run(binary, f"{line} --home old --stale"))
            code, said = run(binary, line)
        failures.extend([said] * bool(code))

    threads = [threading.Thread(target=again, args=[it]) for it in lines]
    [it.start() for it in threads], [it.join() for it in threads]
    say(f"{len(undecided)} needed the old blocks:", *{code for code, _ in undecided})
    height = node.height()
    need(lambda: node.height() > height + 2, 30, "the new chain has halted")
    query = json.dumps({"addresses": list(due)})
    accounts = node.call("/v1/accounts", query, kind="application/json")[1]["accounts"]
    wrong = sum(int(it["balance"]) != amount for it, amount in zip(accounts, due.values()))
    say(f"{len(due) - wrong} of {len(due)} payments were made once")
    return f"{wrong} are wrong: {failures[:3]} {undecided[:3]}" if wrong or failures else None


main(test)
