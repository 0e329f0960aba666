"""Checks references, splits, deadlines, shared accounts, cancels, receipts and statements while
nodes fail under load. It is written from docs/protocol.md, api.md and payments.md.

    promises_records.py PATH/TO/kestrel [--seed S] [--out DIR] [--only EPISODE,...]
"""

import collections
import csv
import io
import random
import re
import secrets
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import parse_qsl

import promise_check as base
import promises_common as common
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from promise_check import BUSY, MARK, checksummed, fields, pack, sha, transfer_id, u64, unpack
from promises_common import Entry, Lie

NEVER = 2**64 - 1
FEES = b"kestrel/fees/v1"


class Terms(NamedTuple):
    last_height: int
    last_second: int
    salt: bytes
    seals: int
    reference: bytes


class Unit(NamedTuple):
    place: int
    payments: list[bytes]
    seals: list[bytes]


class Row(NamedTuple):
    """A payment, as one account's statement has it."""

    height: int
    place: int
    record: bytes
    fee: int
    balance: int


def terms(record: bytes) -> Terms | None:
    if record[:32] == MARK or record[-1] != 255:
        return None
    return Terms(*struct.unpack(">QQ8sB38s", record[80:143]))


def reference(record: bytes) -> str:
    return its.reference.rstrip(b"\0").decode() if (its := terms(record)) else ""


def units(records: list[bytes]) -> Iterator[Unit]:
    at = 0
    while at < len(records):
        end = at
        while (its := terms(records[end])) and not its.seals and end + 1 < len(records):
            end += 1
        seals = records[end + 1 : end + 1 + (its.seals if its else 0)]
        yield Unit(at, records[at : end + 1], seals)
        at = end + 1 + len(seals)


def to_sign(chain: bytes, payments: list[bytes]) -> bytes:
    return b"\x31kestrel/bundle/v1" + chain + sha(b"kestrel/bundle/v1", *payments)


def is_sound(chain: bytes, unit: Unit) -> bool:
    """Whether a bundle is whole, and signed by its sender or by enough keys of its policy."""
    (sender, _, _, nonce), data = fields(unit.payments[0]), b"".join(it[80:] for it in unit.seals)
    signers, at, message = [sender], 0, to_sign(chain, unit.payments)
    if len(unit.seals) > 1:
        end = 3 + 32 * int.from_bytes(data[1:3], "big")
        bitmap, at = int.from_bytes(data[end : end + 2], "big"), end + 2
        signers = [data[i : i + 32] for i in range(3, end, 32) if bitmap >> i // 32 & 1]
        if sha(b"kestrel/policy/v1", data[:end]) != sender or len(signers) != data[0]:
            return False
    try:
        for key in signers:
            Ed25519PublicKey.from_public_bytes(key).verify(data[at : (at := at + 64)], message)
    except InvalidSignature:
        return False
    return (
        len(unit.payments) <= 16
        and unit.seals == base.notes(message[-32:], data[:at])
        and all(
            terms(it) and fields(it)[::3] == (sender, nonce + i)
            for i, it in enumerate(unit.payments)
        )
    )


class Run(base.Run):
    def adjust(self, setup: Entry) -> list[str]:
        setup["fees"] = (2, 7)
        return ["--index"]

    def start_clients(self) -> None:
        self.open_bundles: dict[str, list[Any]] = {}
        self.provable: list[tuple[int, int, str, int]] = []
        self.receipts: list[tuple[int, Path]] = []
        self.jobs: list[Entry] = []
        super().start_clients()
        for node in self.nodes:
            self.forever(self.ask_for_proofs, 0.5, node)
        self.forever(self.resend_bundles, 1)
        self.forever(self.get_receipt, 0.5)
        self.forever(self.get_statement, 0.5, secrets.token_hex(4))
        self.payers.append(self.forever(self.send_bundle, 0.2, flag="sending"))
        for styles in ["reference", "split"], ["deadline"], ["cancel"], ["cancel", "deadline"]:
            key = self.commanded_key()
            self.payers.append(self.forever(self.pay_with_terms, 0.2, key, styles, flag="sending"))
        self.payers.append(self.forever(self.pay_jointly, 0.2, *self.treasury(), flag="sending"))

    def take_block(self, height: int, records: list[bytes]) -> list[bytes]:
        plain = []
        for place, payments, seals in units(records):
            name = transfer_id((seals or payments)[0])
            plain += payments * (not seals)
            self.open_bundles.pop(name, None)
            if seals or random.random() < 0.02:
                part = random.randrange(len(payments))
                self.provable.append((height, place + part, name, part + 1))
        return plain

    # Bundles over HTTP.

    def some_payee(self, rng: random.Random) -> bytes:
        return rng.randbytes(32) if rng.random() < 0.3 else self.net.addresses[rng.choice(BUSY)]

    def policy(self, threshold: int, keys: list[int]) -> bytes:
        addresses = sorted(self.net.addresses[it] for it in keys)
        return struct.pack(">BH", threshold, len(keys)) + b"".join(addresses)

    def bundle(
        self,
        rng: random.Random,
        signers: list[int],
        amounts: list[int],
        nonce: int = 0,
        deadline: tuple[int, int] = (NEVER, NEVER),
        policy: bytes = b"",
    ) -> list[bytes]:
        signers = sorted(signers, key=self.net.addresses.__getitem__)
        sender, head = self.net.addresses[signers[0]], b""
        if policy:
            bitmap = sum(1 << policy.index(self.net.addresses[it]) // 32 for it in signers)
            sender, head = sha(b"kestrel/policy/v1", policy), policy + struct.pack(">H", bitmap)
        payments = [
            struct.pack(
                ">32s32s4Q8sB38sB",
                *(sender, self.some_payee(rng), amount, nonce + i, *deadline, rng.randbytes(8)),
                (-(-len(head) // 64) + len(signers)) * (i == len(amounts) - 1),
                rng.choice([b"", b"INV-%d" % amount, b"x" * 38, b'a, "b"']),
                255,
            )
            for i, amount in enumerate(amounts)
        ]
        message = to_sign(self.namespace[-32:], payments)
        signatures = b"".join(self.net.keys[it].sign(message) for it in signers)
        return payments + base.notes(message[-32:], head + signatures)

    def offer(self, rng: random.Random, records: list[bytes]) -> None:
        node, name = self.some_node(rng), transfer_id(next(it for it in records if it[:32] == MARK))
        status, reply = node.call("/v1/bundles", b"".join(records))
        if status:
            self.note("offer", node=node.index, id=name, status=status, reply=reply)

    def send(self, rng: random.Random, promise: str, fate: str, records: list[bytes]) -> None:
        """Its `fate` is `due`, `never` or `either`."""
        seal, payments = next(it for it in records if it[:32] == MARK), next(units(records))[1]
        self.note("signed", transfers=pack(payments), due=False, forged=fate == "never")
        self.note("bundle", promise=promise, fate=fate, id=transfer_id(seal), records=pack(records))
        if fate == "due":
            self.open_bundles[transfer_id(seal)] = [records, base.now()]
        self.odd_ids.append(seal)
        self.offer(rng, records)

    def resend_bundles(self, rng: random.Random) -> None:
        for entry in list(self.open_bundles.values()):
            if entry[1] < base.now() - 6:
                entry[1] = base.now()
                self.offer(rng, entry[0])

    def send_plain(self, rng: random.Random, key: int, to: bytes, amount: int) -> None:
        self.insist([transfer := self.sign(key, to, amount, 0)])
        self.submit(self.some_node(rng), [transfer])

    def send_bundle(self, rng: random.Random) -> None:
        """Each comes from an account of its own."""
        key, amounts = next(self.odd_keys), rng.sample(range(1, 999), rng.choice([1, 1, 2, 5, 16]))
        case = rng.choice(["split", "overdraft", "rivals", "altered", "shared", "late", "late"])
        if case == "split":
            self.send(rng, "P191", "due", self.bundle(rng, [key], amounts))
        elif case == "overdraft":
            # The funds suffice for each part, and for all but the seal's fee.
            last = base.BALANCE - sum(amounts[:15]) - 2 * len(amounts[:15]) - 2
            self.send(rng, "P188", "never", self.bundle(rng, [key], [*amounts[:15], last]))
        elif case == "rivals":
            self.send(rng, "P188", "either", self.bundle(rng, [key], amounts))
            rival = self.bundle(rng, [key], [999, 1000], rng.randrange(len(amounts)))
            self.send(rng, "P188", "either", rival)
        elif case == "altered":
            first, *rest = self.bundle(rng, [key], amounts)
            altered = first[:105] + b"Z" + first[106:]
            shortened = rest if len(amounts) > 1 else [altered, *rest]
            self.send(rng, "P188", "never", rng.choice([[altered, *rest], shortened]))
        elif case == "shared":
            keys = rng.sample(base.LOAD_KEYS, rng.choice([2, 3, 5, 16]))
            policy = self.policy(threshold := rng.randint(2, len(keys)), keys)
            self.send_plain(rng, key, sha(b"kestrel/policy/v1", policy), 10**6)
            too_few = self.bundle(rng, keys[: threshold - 1], [5000], policy=policy)
            self.send(rng, "P190", "never", too_few)
            self.send(
                rng, "P190", "due", self.bundle(rng, keys[:threshold], amounts, policy=policy)
            )
        else:
            # With the nonce 1 it waits for a transfer that comes at about its deadline.
            wait, nonce = rng.randint(-1, 4), rng.randint(0, 1)
            deadline = rng.choice(
                [(max(0, self.head + wait), NEVER), (NEVER, int(time.time()) + wait)]
            )
            self.send(rng, "P189", "either", self.bundle(rng, [key], amounts, nonce, deadline))
            if nonce:
                time.sleep(rng.uniform(0, 1))
                self.send_plain(rng, key, self.some_payee(rng), 1)

    # Payments by command.

    def commanded_key(self) -> Path:
        key = next(self.odd_keys)
        self.note("commanded", sender=self.net.addresses[key].hex())
        return self.key_file(key, 0)

    def address_of(self, key: Path) -> str:
        return self.net.addresses[int(re.findall(r"\d+", key.name)[0])].hex()

    def some_rows(self, rng: random.Random, count: int) -> tuple[list[Any], list[str]]:
        """The payments, each with an amount of its own, and the flags that make them."""
        rows = [(self.some_payee(rng), next(self.amounts)) for _ in range(count)]
        (to, amount), *rest = rows
        words = ["--to", checksummed(to), "--amount", str(amount), "--reference", f"R{amount}"]
        words += [f"--also={checksummed(to)}:{amount}:R{amount}" for to, amount in rest]
        return [(to.hex(), amount, f"R{amount}") for to, amount in rows], words

    def attempt(self, rng: random.Random, job: Entry, words: list[str], limit: float = 0) -> Any:
        limit = limit or rng.choice([rng.uniform(0, 0.03), rng.uniform(0, 2), 60, 60])
        job["tries"].append([words[0], *self.command(rng, *words, kill_after=limit)])
        time.sleep(0.3 * (job["tries"][-1][1] == 1))
        return job["tries"][-1][1]

    def see_through(self, rng: random.Random, job: Entry) -> None:
        """As payments.md says, and then once more."""
        for _ in range(2):
            while self.watching and self.attempt(rng, job, job["words"]) in (None, 1):
                pass
        self.jobs.append(job)
        self.note("job", **job)

    def new_job(self, rng: random.Random, key: Path, style: str) -> Entry:
        rows, flags = self.some_rows(rng, rng.choice([2, 3, 16]) if style == "split" else 1)
        flags += ["--within", f"{rng.randint(1, 5)}s"] * (style == "deadline")
        words = ["send", "--key", str(key), *flags, "--name", f"job{rows[0][1]}"]
        return dict(style=style, sender=self.address_of(key), rows=rows, words=words, tries=[])

    def pay_with_terms(self, rng: random.Random, key: Path, styles: list[str]) -> None:
        job = self.new_job(rng, key, rng.choice(styles))
        if job["style"] == "cancel":
            self.attempt(rng, job, job["words"], rng.choice([0.02, 0.05, 0.1, 0.5]) * rng.random())
            cancel = ["cancel", job["words"][-1], "--key", str(key)]
            while self.watching and self.attempt(rng, job, cancel) != 0:
                if re.search("too late|no payment of that name", job["tries"][-1][3]):
                    break
        self.see_through(rng, job)

    def treasury(self) -> tuple[Path, str, list[Path]]:
        keys, path = [next(self.odd_keys) for _ in range(3)], self.work / secrets.token_hex(4)
        names = [checksummed(self.net.addresses[it]) for it in keys]
        path.write_text(self.tool("policy", "--threshold", 2, *names)[1])
        address = sha(b"kestrel/policy/v1", self.policy(2, keys))
        self.note("commanded", sender=address.hex())
        self.send_plain(random.Random(), keys[0], address, 10**8)
        return path, address.hex(), [self.key_file(it, 0) for it in keys]

    def pay_jointly(self, rng: random.Random, policy: Path, sender: str, keys: list[Path]) -> None:
        """One file, or two with one nonce, which are submitted at once."""
        jobs = []
        for _ in range(rng.randint(1, 2)):
            rows, flags = self.some_rows(rng, rng.choice([1, 3]))
            file = self.work / f"joint{rows[0][1]}.json"
            if self.command(rng, "send", "--policy", policy, *flags, "--out", file)[0] != 0:
                continue
            first, second = rng.sample(keys, 2)
            self.tool("sign", file, "--key", first)
            self.note("one signer", code=self.command(rng, "submit", file)[0])
            self.tool("sign", file, "--key", second)
            words = ["submit", str(file)]
            jobs.append(dict(style="shared", sender=sender, rows=rows, words=words, tries=[]))
        threads = [threading.Thread(target=self.see_through, args=(rng, it)) for it in jobs]
        for step in threading.Thread.start, threading.Thread.join:
            for thread in threads:
                step(thread)

    # Receipts, pages, statements and fees.

    def ask_for_proofs(self, rng: random.Random, node: base.Node) -> None:
        if self.provable:
            height, place, _, _ = rng.choice(rng.choice([self.provable, self.provable[-30:]]))
            self.ask(node, "receipt", f"/v1/blocks/{height}/receipts/{place}")
        self.ask(node, "fees", "/v1/fees?proof=true")
        address = self.net.addresses[rng.choice(rng.choice([BUSY, base.LOAD_KEYS]))].hex()
        low, high = sorted(rng.randint(1, self.head + 1) for _ in range(2))
        query = [f"limit={rng.choice([1, 7, 50])}"] + ["proof=true"] * (rng.random() < 0.3)
        query += rng.choice([[], [f"after={low}"], [f"after={low}.{rng.randrange(300)}"]])
        query += rng.choice([[], [f"before={high + 1}"]])
        self.ask(node, "page", f"/v1/accounts/{address}/payments?" + "&".join(query))

    def fetch(self, rng: random.Random, *words: object) -> tuple[int | None, bytes, str]:
        """As `command`, but with all that it printed, and that as bytes."""
        apis = ",".join(f"http://{it.host}:{it.port}" for it in rng.sample(self.nodes, 3))
        flags = ["--genesis", self.work / "net/genesis.json", "--api", apis]
        try:
            done = subprocess.run(
                [self.kestrel, *map(str, [*words, *flags])], capture_output=True, timeout=8
            )
        except subprocess.TimeoutExpired:
            return None, b"", ""
        return done.returncode, done.stdout, done.stderr.decode()

    def get_receipt(self, rng: random.Random) -> None:
        if not self.provable:
            return
        height, place, name, part = rng.choice(self.provable[-200:])
        code, data, _ = self.fetch(rng, "receipt", name, "--part", part)
        if code == 0:
            file, forged, at = self.work / secrets.token_hex(), self.work / "forged", len(data)
            file.write_bytes(data)
            at = rng.randrange(at)
            forged.write_bytes(data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1 :])
            checks = [self.command(rng, "receipt", "--check", it) for it in (file, forged)]
            self.receipts.append((height, file))
            self.note("saved receipt", height=height, place=place, size=len(data), checks=checks)

    def get_statement(self, rng: random.Random, tag: str) -> None:
        address = self.net.addresses[rng.choice([0, 1, 2, 20, 21])].hex()
        last = rng.choice([None, None, 5, 40])
        flags = ["--last", last] if last else ["--anchors", self.work / f"{tag}{address}.json"]
        asked, (code, out, said) = (
            self.clock(),
            self.fetch(rng, "statement", address, "--csv", *flags),
        )
        rows = list(csv.DictReader(io.StringIO(out.decode())))
        self.note("statement", asked=asked, address=address, code=code, rows=rows, said=said)


class Nemesis(base.Nemesis):
    def play(self) -> None:
        super().play()
        self.wait(
            "P191", "every valid bundle is final", lambda: not self.run.open_bundles, 1, False
        )
        code, out, error = self.run.tool("db", "total", "--home", self.nodes[1].home)
        self.run.note("total", code=code, out=out, error=error)


class Judge(common.Judge):
    PARTS = "bundles jobs receipts pages statements burned_fees"
    REASONS = (*base.Judge.REASONS, "past_deadline")

    def __init__(self, entries: list[Entry]) -> None:
        super().__init__(entries)
        self.id = bytes.fromhex(self.setup["genesis"]["chain_id"])
        self.commanded = {bytes.fromhex(it["sender"]) for it in self.of["commanded"]}
        self.records = {
            height: base.without_trailer(unpack(block["transfers"]))
            for height, block in self.blocks.items()
        }
        # `jobs` matches each of these to a command.
        made = [it for each in self.records.values() for it in each if it[:32] in self.commanded]
        self.of["signed"].append({"transfers": pack(made), "due": False})
        self.places = collections.defaultdict(list)
        for height in range(1, self.top + 1):
            for place, it in enumerate(self.records[height]):
                for address in {it[:32], it[32:64]} if it[:32] != MARK else []:
                    self.places[address].append((height, place))

    def time_of(self, height: int) -> int:
        return int(self.blocks[height]["header"][80:96], 16)

    def payments_in(self, block: Entry, records: list[bytes]) -> dict[int, int]:
        height = block["height"]
        seals: dict[int, int] = {}
        for unit in units(records):
            seals |= dict.fromkeys(range(unit.place, unit.place + len(unit.payments)), 0)
            seals[unit.place + len(unit.payments) - 1] = len(unit.seals)
            if its := [found for it in unit.payments if (found := terms(it))]:
                where = f"the bundle at {height}.{unit.place}"
                promise = "P190" if len(unit.seals) > 1 else "P188"
                self.check(promise, is_sound(self.id, unit), block, f"{where} is unsound")
                self.height_of |= dict.fromkeys(map(transfer_id, unit.seals[:1]), height)
                last = min(it.last_height for it in its), min(it.last_second for it in its)
                if last != (NEVER, NEVER):
                    is_honest = not any(start["lies"] for start in self.starts.values())
                    is_late = (
                        height > last[0] or is_honest and self.time_of(height) // 1000 > last[1]
                    )
                    self.check("P189", not is_late, block, f"{where} had the deadline {last}")
        return seals

    def rows_of(self, address: bytes) -> list[Row]:
        rows, balance = [], (self.account(address, 0) or [0])[0]
        for height, place in self.places[address]:
            record, fee = self.records[height][place], self.fees[height][place]
            sender, to, amount, _ = fields(record)
            balance += amount * (to == address) - (amount + fee) * (sender == address)
            rows.append(Row(height, place, record, fee, balance))
        return rows

    def bundles(self) -> None:
        fates = {}
        for it in self.of["bundle"]:
            height, payments = self.height_of.get(it["id"]), next(units(unpack(it["records"])))[1]
            heights = {self.height_of.get(transfer_id(one)) for one in payments}
            holds = {"due": height, "never": not height, "either": True}[it["fate"]]
            fates[it["id"]] = it["fate"]
            complaint = (
                f"the bundle {it['id']} ({it['fate']}) is at {height}, its parts at {heights}"
            )
            self.check(it["promise"], holds and heights == {height}, it, complaint)
        for it in self.of["offer"]:
            reply, height = it["reply"], self.height_of.get(it["id"])
            if fates[it["id"]] == "due":
                is_spent = height and self.backed[height] < it["t"] + 2
                holds = (
                    (reply["accepted"], reply["ids"]) == (1, [it["id"]])
                    or is_spent
                    and [one["code"] for one in reply["rejected"]] == ["stale_nonce"]
                    if it["status"] == 202
                    else it["status"] in (429, 503) and reply["retryable"]
                )
                self.check("P191", holds, it, f"a valid bundle got {it['status']} {reply}")
        for it in self.of["one signer"]:
            self.check("P190", it["code"] in (1, 2), it, f"one signer of two got {it['code']}")

    def heights_of(self, job: Entry) -> list[list[int]]:
        """For each of its rows, the blocks that pay it with its reference, or -1 for another."""
        sender = bytes.fromhex(job["sender"])
        own = [(height, self.records[height][place]) for height, place in self.places[sender]]
        return [
            [
                height if reference(it) == text else -1
                for height, it in own
                if fields(it)[:3] == (sender, bytes.fromhex(to), amount)
            ]
            for to, amount, text in job["rows"]
        ]

    def judge_job(self, promise: str, job: Entry, heights: list[list[int]]) -> None:
        paid = heights[0]
        holds = len(paid) <= 1 and -1 not in paid and all(it == paid for it in heights)
        for verb, code, out, _ in job["tries"]:
            if code == 5 or (verb, code) == ("cancel", 0):
                holds &= not paid
            elif code == 0:
                holds &= bool(paid) and re.findall(r"final at (\d+)", out)[-1:] == [str(paid[0])]
            else:
                holds &= code in (None, 1)
        complaint = f"a payment ({job['style']}) is in blocks {heights}, after {job['tries']}"
        self.check(promise, holds, job, complaint)

    def jobs(self) -> None:
        for job in self.of["job"]:
            self.judge_job(
                "P190" if job["style"] == "shared" else "P196", job, self.heights_of(job)
            )
        asked = {tuple(row[:2]) for job in self.of["job"] + self.of["again"] for row in job["rows"]}
        for sender in self.commanded:
            for row in self.rows_of(sender):
                its_sender, to, amount, _ = fields(row.record)
                if its_sender == sender:
                    holds = (to.hex(), amount) in asked or (to, amount) == (sender, 1)
                    self.check("P196", holds, self.blocks[row.height], f"nobody asked for {row}")

    def proves(self, proof: Entry, name: bytes, value: bytes | None) -> bool:
        root, look_up = base.read_fragment(bytes.fromhex(proof["path"]))
        height = int(proof["headers"][0][:16], 16) if proof["headers"] else 0
        is_linked = (
            not 0 < height <= self.top or proof["headers"][0] == self.blocks[height]["header"]
        )
        return is_linked and root == self.roots.get(height, root) and look_up(name) == value

    def has_receipt(self, text: str, proof: Entry, height: int, place: int) -> bool:
        """Whether it is the one receipt for that place, and its block's leaf is proven."""
        records = self.records[height]
        trailer = unpack(self.blocks[height]["transfers"])[len(records) :]
        bits, at = b"".join(it[80:] for it in trailer)[8 : 8 - (-len(records) // 8)], place // 8
        page, path = records[8 * at : 8 * at + 8], []
        level = [base.hash_of_page(j, it, records[8 * j : 8 * j + 8]) for j, it in enumerate(bits)]
        while len(level) > 1:
            path += level[at ^ 1 : (at ^ 1) + 1]
            pairs = [level[i : i + 2] for i in range(0, len(level), 2)]
            level, at = [sha(b"\1", *it) if it[1:] else it[0] for it in pairs], at // 2
        head = height, self.time_of(height), len(records), place, bits[place // 8], len(page)
        due = [self.id, struct.pack(">QQHHBH", *head), *page, struct.pack(">H", len(path)), *path]
        leaf = b"kestrel/block/v1" + self.id + u64(height)
        return text == b"".join(due).hex() and self.proves(proof, leaf, self.block_values[height])

    def receipts(self) -> None:
        for it in self.of["receipt"]:
            reply, (height, place) = it["reply"], map(int, it["path"].split("/")[3::2])
            kept = self.setup["settings"][it["node"]].get("history_blocks")
            if it["status"] == 200:
                holds = self.has_receipt(reply["receipt"], reply["proof"], height, place)
                self.check("P192", holds, it, f"{it['path']} is wrong")
            elif it["status"] == 410:
                holds = kept and self.backed.get(height + kept, 0) < it["t"] + 2
                self.check("P192", holds, it, f"{it['path']} is gone")
            else:
                self.refuses("P192", it)
        for it in self.of["saved receipt"]:
            (code, out, said), (forged_code, forged_out, _) = it["checks"]
            height, place = it["height"], it["place"]
            sender, to, amount, nonce = fields(record := self.records[height][place])
            due = {"from": checksummed(sender), "to": checksummed(to), "amount": str(amount)}
            due |= {"for": reference(record), "nonce": str(nonce), "chain": self.id.hex()}
            due |= {
                "fee": str(self.fees[height][place]),
                "final": f"at {height}.{place} (verified)",
            }
            shown = dict(re.findall(r"(?m)^(\w+) +(.*)", out))
            is_true = all(shown.get(name, "") == value for name, value in due.items())
            holds = is_true and "offline" in said if code == 0 else self.handovers
            is_firm = forged_code == 1 or forged_code == 0 and forged_out == out
            self.check("P192", holds and is_firm and it["size"] < 4096, it, f"{it} is not {due}")

    def is_row(self, given: Entry, row: Row) -> bool:
        said = given["id"], given["place"], given["fee"], given.get("reference", "")
        due = transfer_id(row.record), row.place, str(row.fee), reference(row.record)
        return said == due and base.from_json(given) == row.record[:80]

    def pages(self) -> None:
        def position(cursor: str, place: int) -> tuple[int, ...]:
            return (*map(int, cursor.split(".")), place)[:2]

        for it in self.of["page"]:
            reply, query = it["reply"], dict(parse_qsl(it["path"].partition("?")[2]))
            if it["status"] != 200:
                if it["status"] != 404 or it["node"] != self.setup["standby"]:
                    self.refuses("P193", it)
                continue
            ends = [span["to"] for span in reply["searched"]]
            top = max(ends + [one["height"] for one in reply["payments"]], default=0)
            if top > self.top:
                continue
            low = position(query.get("after", "0"), 65535)
            high = position(query.get("before", str(top + 1)), 0)
            address = bytes.fromhex(it["path"].split("/")[3])
            rows = [row for row in self.rows_of(address) if low < row[:2] < high]
            if "after" in query:
                end = position(reply.get("next", str(NEVER)), 65535)
                rows = [row for row in rows if row[:2] <= end]
            else:
                rows = [row for row in rows[::-1] if row[:2] >= position(reply.get("next", "0"), 0)]
            given, receipts = reply["payments"], reply.get("receipts", [])
            holds = (
                [(one["height"], one["timestamp"]) for one in given]
                == [(row.height, self.time_of(row.height)) for row in rows]
                and all(map(self.is_row, given, rows))
                and len(receipts) == len(rows) * ("proof" in query)
                and all(
                    self.has_receipt(text, reply["proof"], *row[:2])
                    for text, row in zip(receipts, rows)
                )
            )
            self.check("P193", holds, it, f"{it['path']} has {len(rows)} rows, and gave {reply}")
            if top and "before" not in query and not {"after", "next"} <= {*query, *reply}:
                is_fresh = self.overtaken(top, it["asked"]) <= base.STALE_S
                self.check("P13", is_fresh, it, f"a page ended at the old height {top}")
        for stream in self.of["payments"] + self.of["watch"]:
            for name, event in stream["events"]:
                height = event.get("height")
                for one in event["transfers"] if name == "data" and height <= self.top else []:
                    place = one["place"]
                    row = Row(
                        height, place, self.records[height][place], self.fees[height][place], 0
                    )
                    self.check("P193", self.is_row(one, row), stream, f"a stream had {one}")

    def statements(self) -> None:
        for it in self.of["statement"]:
            self.check("P20", it["code"] in (None, 0, 1), it, f"`statement` gave {it['code']}")
            span = re.search(r"blocks (\d+) to (\d+)", it["said"])
            if it["code"] != 0 or not span:
                continue
            address, (first, last) = bytes.fromhex(it["address"]), map(int, span.groups())
            balance, height = map(int, re.findall(r"is (\d+) at height (\d+)", it["said"])[0])
            if height > self.top:
                continue
            rows = [row for row in self.rows_of(address) if first <= row.height <= last]
            # `--last` may begin within a block.
            cut = max(0, min(len(rows) - len(it["rows"]), sum(row.height == first for row in rows)))
            due = [
                [
                    *map(str, (row.height, row.place)),
                    str(fields(row.record)[2]) * (row.record[32:64] == address),
                    str(fields(row.record)[2]) * (row.record[:32] == address),
                    str(row.fee) * (row.record[:32] == address),
                    *(str(row.balance), transfer_id(row.record), reference(row.record)),
                ]
                for row in rows[cut * (len(it["rows"]) in (5, 40, 50)) :]
            ]
            columns = ["height", "place", "credit", "debit", "fee", "balance", "id", "reference"]
            given = [[row[name].removeprefix("'") for name in columns] for row in it["rows"]]
            holds = given == due and self.account(address, height)[0] == balance
            self.check("P194", holds, it, f"{it['said']} It gave {given[:2]}, for {due[:2]}")
            self.is_recent(height, it, "`statement`")

    def burned_fees(self) -> None:
        for it in self.of["fees"]:
            if it["status"] != 200:
                self.refuses("P195", it)
            elif (height := (reply := it["reply"])["height"]) <= self.top:
                total = self.burned[height]
                value = base.value_of((total, 0)) if total else None
                holds = int(reply["total"]) == total and self.proves(reply["proof"], FEES, value)
                self.check("P195", holds, it, f"{reply['total']} were not burned by {height}")
        for it in self.of["total"]:
            numbers = [int(one) for one in re.findall(r"\b\d+\b", it["out"])]
            left = {base.ACCOUNTS * base.BALANCE - self.burned.get(one, -1) for one in numbers}
            self.check("P195", left & {*numbers}, it, f"`db total` gave {it}")


def lies(true: Judge) -> list[Lie]:
    def find(fits: Any) -> Any:
        return lambda block: any(map(fits, units(true.records[block["height"]])))

    def alter(fits: Any, at: int, new: bytes, in_seal: bool = False) -> Any:
        def change(block: Entry) -> None:
            body = unpack(block["transfers"])
            unit = next(filter(fits, units(true.records[block["height"]])))
            place = unit.place + len(unit.payments) * in_seal
            body[place] = body[place][:at] + new + body[place][at + len(new) :]
            block["transfers"] = pack(body)

        return change

    def is_single(unit: Unit) -> bool:
        return len(unit.seals) == 1

    def is_shared(unit: Unit) -> bool:
        return len(unit.seals) > 1

    def ended(style: str, code: int) -> Any:
        return lambda job: job["style"] == style and job["tries"][-1][1] == code

    def end_with(*last: object) -> Any:
        return lambda job: job["tries"].append([*last, "final at 1", ""])

    def has_rows(it: Entry) -> bool:
        return it["status"] == 200 and len(it["reply"]["payments"]) > 2

    def is_long(it: Entry) -> bool:
        return it["code"] == 0 and len(it["rows"]) > 2 and "none is missing" in it["said"]

    def is_answer(it: Entry) -> bool:
        return bool(it["status"] == 200)

    def flip(reply: Entry) -> None:
        reply["receipt"] = reply["receipt"][:-2] + f"{int(reply['receipt'][-2:], 16) ^ 1:02x}"

    def fated(fate: str) -> Any:
        return lambda it: it["fate"] == fate

    return [
        Lie(
            "P188",
            "another reference",
            "block",
            find(is_single),
            alter(is_single, 105, b"?"),
            "replay",
        ),
        Lie(
            "P188",
            "an unsound bundle that paid",
            "bundle",
            fated("due"),
            lambda it: it.update(fate="never", promise="P188"),
            "bundles",
        ),
        Lie(
            "P189",
            "paid above its last height",
            "block",
            find(is_single),
            alter(is_single, 80, u64(0)),
            "replay",
        ),
        Lie(
            "P189",
            "paid after its last second",
            "block",
            find(is_single),
            alter(is_single, 88, u64(0)),
            "replay",
        ),
        Lie(
            "P190",
            "another threshold",
            "block",
            find(is_shared),
            alter(is_shared, 80, b"\1", True),
            "replay",
        ),
        Lie(
            "P190", "one signer of two", "one signer", bool, lambda it: it.update(code=0), "bundles"
        ),
        Lie(
            "P190",
            "a loser that succeeded",
            "job",
            ended("shared", 5),
            end_with("submit", 0),
            "jobs",
        ),
        Lie(
            "P191",
            "a bundle that was lost",
            "bundle",
            fated("never"),
            lambda it: it.update(fate="due", promise="P191"),
            "bundles",
        ),
        Lie(
            "P192",
            "a wrong receipt",
            "receipt",
            is_answer,
            lambda it: flip(it["reply"]),
            "receipts",
        ),
        Lie(
            "P192",
            "a forged receipt that passed",
            "saved receipt",
            bool,
            lambda it: it["checks"].__setitem__(1, [0, "amount 1", ""]),
            "receipts",
        ),
        Lie(
            "P193",
            "a page that lacks a row",
            "page",
            has_rows,
            lambda it: it["reply"]["payments"].pop(),
            "pages",
        ),
        Lie(
            "P193",
            "a wrong fee",
            "page",
            has_rows,
            lambda it: it["reply"]["payments"][1].update(fee="1"),
            "pages",
        ),
        Lie(
            "P194",
            "a missing row",
            "statement",
            is_long,
            lambda it: it["rows"].pop(1),
            "statements",
        ),
        Lie(
            "P194",
            "a wrong balance",
            "statement",
            is_long,
            lambda it: it["rows"][1].update(balance="1"),
            "statements",
        ),
        Lie(
            "P195",
            "other fees",
            "fees",
            is_answer,
            lambda it: it["reply"].update(total="1"),
            "burned_fees",
        ),
        Lie(
            "P195",
            "another supply",
            "total",
            bool,
            lambda it: it.update(out=re.sub(r"\d{12,}", "7", it["out"])),
            "burned_fees",
        ),
        Lie(
            "P196",
            "paid, and exit code 5",
            "job",
            ended("deadline", 0),
            end_with("send", 5),
            "jobs",
        ),
        Lie(
            "P196", "paid, and cancelled", "job", ended("cancel", 0), end_with("cancel", 0), "jobs"
        ),
        Lie(
            "P196",
            "a split that lacks a part",
            "job",
            ended("split", 0),
            lambda it: it["rows"].append(["00" * 32, 1, ""]),
            "jobs",
        ),
    ]


if __name__ == "__main__":
    EPISODES = "crashes,flapping,partition,storm,storm,wipe_in_turn,damage,halt,complete_nodes_down"
    common.main(__doc__, f"--only {EPISODES}", Run, Nemesis, Judge, lies)
