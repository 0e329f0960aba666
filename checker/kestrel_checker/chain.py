"""The final chain: headers that follow one another, under certificates that hold."""

from .ledger import Certificate, Genesis, Header, Proposal, ValidatorSet
from .record import Record
from .verdict import Verdict
from .wire import Invalid, require


class Chain:
    """Holds the record's blocks up to the first that breaks a rule."""

    def __init__(self, record: Record, verdict: Verdict) -> None:
        self.genesis = Genesis(record.run["genesis"])
        self.headers = [self.genesis.header()]
        self.certificates: dict[str, Certificate] = {}
        self._sets = [self.genesis.set]
        try:
            self._check_genesis(record.run["genesis"])
            for line in record["block"]:
                self._extend(Header(bytes.fromhex(line["block"]["header"])))
            # Only now are all the sets known: a certificate may be a descendant's.
            for line in record["block"]:
                self._check_served(line["block"])
        except Invalid as why:
            verdict.breaks("one-chain", f"up to height {len(self.headers)}: {why}")
        self.by_digest = {header.digest: header for header in self.headers}
        verdict.count("blocks", self.height)
        verdict.count("certificates", len(self.certificates))
        verdict.count("validator sets", len({each.digest for each in self._sets}))

    @property
    def height(self) -> int:
        return len(self.headers) - 1

    def set_of(self, epoch: int) -> ValidatorSet:
        return self._sets[min(epoch, len(self._sets) - 1)]

    def set_after(self, height: int) -> ValidatorSet:
        """The set that makes the next block. It is one object for all of its time in office."""
        return self.set_of((height + 1) // self.genesis.epoch_blocks)

    def check_final(self, headers: list[str], certificate: str) -> Header:
        """Checks a finality proof, and returns the header that it is about."""
        chain = [Header(bytes.fromhex(header)) for header in headers]
        require(chain, "a finality proof has no header")
        linked = all(
            (child.parent, child.height) == (parent.digest, parent.height + 1)
            for parent, child in zip(chain, chain[1:])
        )
        require(linked, "a finality proof's headers do not link up")
        known = self.certificates.get(certificate)
        if known is None or known.proposal.block != chain[-1].digest:
            new = Certificate(bytes.fromhex(certificate))
            self.genesis.check_certifies(new, chain[-1], self.set_of(chain[-1].epoch))
            self.certificates[certificate] = new
        return chain[0]

    def proposals(self) -> dict[tuple[int, int, bytes], Proposal]:
        """What was signed, by epoch, view and block, as far as the final chain tells."""
        known = [certificate.proposal for certificate in self.certificates.values()]
        for block, child in zip(self.headers[1:], self.headers[2:]):
            known.append(
                Proposal(block.epoch, block.view, block.parent_view, child.parent_commitment)
            )
        return {(each.epoch, each.view, each.block): each for each in known}

    def _check_genesis(self, fields: dict) -> None:
        require(self.genesis.chain_id.hex() == fields["chain_id"], "the chain id is wrong")
        for validator, proof in zip(self.genesis.validators, self.genesis.possessions):
            validator.check_possession(proof)

    def _extend(self, header: Header) -> None:
        parent, length = self.headers[-1], self.genesis.epoch_blocks
        epoch, place = divmod(header.height, length)
        signers = self.set_of(epoch)
        require(header.height == parent.height + 1, "the height is not the next")
        require(header.parent == parent.digest, "a fork: the parent is another block")
        require((header.epoch, header.set) == (epoch, signers.digest), "the wrong epoch or set")
        leader = signers.leader(epoch, header.view)
        require(header.leader == leader.mesh_key, "the proposer does not lead that view")

        carried = parent.changes if place else []
        require(header.changes[: len(carried)] == carried, "an accepted change was dropped")
        for known, change in enumerate(header.changes[len(carried) :], start=len(carried)):
            require(place < length - min(5, length // 4), "a change comes too late in its epoch")
            self.genesis.check_approved(change, signers.after(header.changes[:known], epoch))
        if place == length - 1:
            self._sets.append(signers.after(header.changes, epoch))
        self.headers.append(header)

    def _check_served(self, block: dict) -> None:
        certificate = block["certificate"]
        header = self.check_final(
            [block["header"], *certificate["headers"]], certificate["encoded"]
        )
        said = [block[field] for field in ("height", "hash", "parent", "state_root")]
        meant = [header.height, header.digest.hex(), header.parent.hex(), header.state_root.hex()]
        require(said == meant, f"the JSON of block {header.height} is not what its header says")
        signers = self.certificates[certificate["encoded"]].signers
        require(certificate["signers"] == signers, f"block {header.height} names other signers")
