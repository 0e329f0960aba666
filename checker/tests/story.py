"""Writes the record of a made-up run in which all goes well, for a test to spoil.

Its signatures and roots are real. The trie here is the protocol's definition, word for word.
"""

from py_arkworks_bls12381 import G1Point, G2Point, Scalar

from kestrel_checker import Record, bls, check
from kestrel_checker.ledger import Genesis, Header, Proposal, body_digest
from kestrel_checker.population import Population
from kestrel_checker.replay import encode
from kestrel_checker.wire import frame, listed, sha256, u64, varint

NODES, JOINER, STREAK = range(4), 3, 5
POPULATION = Population("story", accounts=40, spenders=4, balance=1000)
ABSENT = 9999


def plain_root(entries: dict[bytes, bytes], depth: int = 0) -> bytes:
    if len(entries) < 2:
        return next((sha256(b"\0", *entry) for entry in entries.items()), bytes(32))
    sides = {}, {}
    for key, value in entries.items():
        sides[key[depth // 8] >> (7 - depth % 8) & 1][key] = value
    return sha256(b"\1", *(plain_root(side, depth + 1) for side in sides))


def sign(nodes, message: bytes, dst: bytes = bls.VOTES) -> bytes:
    secret = Scalar(sum(100 + node for node in nodes))
    return bytes((G1Point.hash_to_curve(message, dst) * secret).to_compressed_bytes())


def candidate(node: int) -> dict:
    mesh_key = sha256(bytes([node]))
    vote_key = bytes((G2Point() * Scalar(100 + node)).to_compressed_bytes())
    message = frame(b"kestrel/possession/v1" + mesh_key, vote_key)
    return {
        "mesh_key": mesh_key.hex(),
        "vote_key": vote_key.hex(),
        "mesh_address": "a:1",
        "state_address": "a:2",
        "possession": sign([node], message, bls.POSSESSION).hex(),
    }


class Story:
    """Four validators and a block a second. The joiner has yet to be started."""

    def __init__(self, fees: dict | None = None, block_limit: int = 32_000) -> None:
        self.now, self.view, self.lines, self.up = 0.0, 0, [], set()
        self.stamps_ahead = 0
        #: What each payment costs its sender beyond its amount.
        self.burned = sum(map(int, (fees or {}).values()))
        self.accounts = {n: (POPULATION.balance, 0) for n in range(POPULATION.accounts)}
        fields = {
            "state_root": self.root().hex(),
            "epoch_blocks": 1000,
            "governance": {"threshold": 1, "keys": ["00" * 32]},
            "validators": [candidate(node) for node in NODES],
            "fees": fees or {},
            "block_limit": block_limit,
        }
        self.genesis = Genesis(fields)
        self.head = self.genesis.header()
        self.note(
            "run",
            format=1,
            unix_s=0,
            scenario={"network": {"validators": 4, "blank": 1}, "watch": {"streak": STREAK}},
            genesis={**fields, "chain_id": self.genesis.chain_id.hex()},
            accounts=vars(POPULATION),
            nodes=[{}] * 4,
        )
        self.start([0, 1, 2])

    def note(self, kind: str, **fields) -> dict:
        self.now += 0.001
        self.lines.append({"t": self.now, "kind": kind, **fields})
        return self.lines[-1]

    def step(self, do: str, nodes: list[int], others=(), **settings) -> None:
        step = {"do": do, **settings}
        self.note("step", step=step, nodes=nodes, others=others, ended=self.now + 0.001)

    def start(self, nodes: list[int], misbehave=()) -> None:
        self.step("start", nodes, fill=True, misbehave=misbehave)
        self.up.update(nodes)
        for node in nodes:
            self.note("stream", node=node, open=True)

    def kill(self, node: int, how: str = "crash") -> None:
        self.step("kill", [node], how=how)
        self.up.remove(node)
        self.note("stream", node=node, open=False)

    def root(self) -> bytes:
        return plain_root({POPULATION.key(n): encode(held) for n, held in self.accounts.items()})

    def leader(self, view: int) -> int:
        return self.genesis.validators.index(self.genesis.set.leader(0, view))

    def propose(self, root: bytes, body: bytes) -> bytes:
        self.view += 1
        stamp = u64(int((self.now + self.stamps_ahead) * 1000))
        parent, signers = self.head, self.genesis.set
        ledger = u64(parent.height + 1) + parent.digest + stamp + root + body
        context = u64(0) + u64(self.view) + signers.leader(0, self.view).mesh_key + u64(parent.view)
        return ledger + signers.digest + context + parent.digest + bytes(68) + listed([])

    def vote(self, node: int, step: str, header: Header, view: int | None = None) -> dict:
        event = {"type": "vote", "step": step, "epoch": 0, "view": view or header.view}
        subject = varint(0) + varint(event["view"])
        if step != "nullify":
            subject = Proposal(0, event["view"], header.parent_view, header.digest + bytes(68))
            subject = subject.encode()
            event |= {"height": header.height, "block": header.digest.hex()}
            event |= {"state_root": header.state_root.hex(), "proposal": subject.hex()}
        event["signature"] = sign([node], self.genesis.vote_message(step, subject)).hex()
        return self.note("event", node=node, event=event)["event"]

    def pay(self) -> dict[int, tuple]:
        """The next block's transfers by serial, already applied: one that makes an account."""
        serial, (balance, nonce) = self.head.height, self.accounts[0]
        payment = (0, 100 + serial, 1, nonce)
        self.accounts |= {0: (balance - 1 - self.burned, nonce + 1), 100 + serial: (1, 0)}
        self.note("batch", first=serial, transfers=[payment], flaws=[])
        return {serial: payment}

    def block(self, voters=None, root: bytes | None = None, before_final=lambda header: None):
        """One second: the payments, the votes, and a query to each node."""
        self.now += 1
        voters, payments = sorted(self.up) if voters is None else voters, self.pay()
        body = body_digest([POPULATION.sign(self.genesis.chain_id, it) for it in payments.values()])
        encoded = self.propose(root or self.root(), body)
        header = Header(encoded)
        for node in voters:
            self.vote(node, "notarize", header)
        before_final(header)
        proposal = [self.vote(node, "finalize", header) for node in voters][0]["proposal"]
        self.head = header

        said = {"height": header.height, "state_root": header.state_root.hex()}
        block = {**said, "hash": header.digest.hex(), "parent": header.parent.hex()}
        block |= {"header": encoded.hex(), "certificate": self.certify(proposal, voters)}
        self.note("block", node=0, block=block, transfers=list(payments))
        for node in self.up:
            self.note("event", node=node, event={"type": "final", "block": block["hash"], **said})
            self.status(node)
            self.ask(node, (0, 7, ABSENT)[(header.height - 1) % 3])

    def blocks(self, count: int, voters=None) -> None:
        for _ in range(count):
            self.block(voters)

    def certify(self, proposal: str, voters: list[int]) -> dict:
        members, subject = self.genesis.set.members, bytes.fromhex(proposal)
        signers = sorted(members.index(self.genesis.validators[node]) for node in voters)
        signature = sign(voters, self.genesis.vote_message("finalize", subject))
        encoded = subject + u64(4) + bytes([sum(1 << index for index in signers)]) + signature
        return {"signers": signers, "headers": [], "encoded": encoded.hex()}

    def status(self, node: int, fill: float = 1.0, fetched: int = 0, opening=False) -> None:
        said = {"height": self.head.height, "state_root": self.head.state_root.hex()}
        said |= {"fill": fill, "complete": fill == 1 and not opening, "fill_bytes": fetched}
        said |= {"opening": opening}
        self.note("status", node=node, status=said)

    def ask(self, node: int, account: int, purpose="cold", header=None, reply=None) -> dict:
        header, held = header or self.head, self.accounts.get(account)
        balance, nonce = map(str, held or (0, 0))
        answer = {"height": header.height, "state_root": header.state_root.hex()}
        answer |= {"exists": bool(held), "balance": balance, "nonce": nonce}
        query = {"asked": self.now, "account": account, "purpose": purpose}
        self.note("query", node=node, reply=reply or {"ok": answer}, **query)
        return answer

    def audit(self, node: int, last_reply=None) -> None:
        began = self.now
        self.ask(node, 5, "audit")
        self.ask(node, 6, "audit", reply=last_reply)
        facts = {"claimed_complete": True, "cut_off": True, "answered_all": not last_reply}
        self.note("audit", node=node, began=began, **facts)

    def last(self, kind: str) -> dict:
        return next(line for line in reversed(self.lines) if line["kind"] == kind)

    def verdict(self, timed: bool = True):
        ending = [{"t": self.now + 0.1, "kind": "finish"}, {"t": self.now + 0.2, "kind": "end"}]
        return check(Record(self.lines + ending), timed=timed)

    def broken(self) -> set[str]:
        return set(self.verdict().broken)
