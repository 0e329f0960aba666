"""An account's payments over a period, with its balance after each. No I/O.

The rows are walked back from the proven account, and each has a receipt, which shows it to be true.
None is missing if the walk meets an anchor: a value of the account that was proven before, or zero.
Rows from before protocol 3 have no receipts, and are a node's word.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from .errors import check
from .records import FinalTransfer, Record
from .trust import Trust
from .wire import U64_MAX, Json, decimal, number, uint, unhex

MAX_PAYMENTS = 1000
UNFIT = "its payments do not fit the request, the proven account or an anchor"


@dataclass(frozen=True)
class Anchor:
    """A proven value of an account. `dataclasses.asdict` gives it as JSON."""

    chain_id: str
    address: str
    height: int
    balance: int
    nonce: int


@dataclass(frozen=True)
class Line:
    payment: FinalTransfer
    # False for a node's word on a block from before protocol 3.
    is_proven: bool
    # The account's balance after it, unless a later fee is unknown.
    balance: int | None


@dataclass(frozen=True)
class Statement:
    # The account now. Save it for the next statement.
    anchor: Anchor
    # The blocks that the lines are from. With `last`, the lowest may have more.
    from_height: int
    to_height: int
    # Oldest first.
    lines: list[Line]
    # The balance before the first line, unless a later fee is unknown or the period has no block.
    opening: int | None
    # Whether it has fewer than `last` lines, because the nodes have dropped the older blocks.
    is_cut_short: bool
    # Proven: the lines have every payment above this height, up to `to_height`, with its balance.
    complete_above: int | None


class Walk:
    """Goes back through one node's rows. After a `VerificationError` it is of no more use."""

    def __init__(
        self, trust: Trust, now: Anchor, heights: range, most: int, anchors: Sequence[Anchor]
    ) -> None:
        self._trust, self._now, self._heights, self._most = trust, now, heights, most
        # Oldest first. They count only until a row has no receipt.
        self._anchors, self._is_proven = sorted(anchors, key=lambda it: it.height), True
        self._complete_above: int | None = None
        # The height of the newest row that is older than the lines.
        self._left_out = 0
        # All from this position on is searched. That is a height times 65,536, plus a place.
        self.reached = now.height + 1 << 16
        # Newest first.
        self._lines: list[Line] = []
        self.rows = 0
        # Before the rows so far. The true balance is at most `_doubt` more.
        self._balance, self._nonce, self._doubt = now.balance, now.nonce, 0
        self._opening: int | None = now.balance
        self._meet_anchors(now.height)

    @property
    def _is_at_its_start(self) -> bool:
        """An account that is empty has never been paid, so nothing older needs to be searched."""
        return not (self._balance or self._nonce or self._doubt)

    @property
    def _first(self) -> int:
        is_full = len(self._lines) == self._most
        return self._lines[-1].payment.height if is_full else self._heights.start

    @property
    def has_all_lines(self) -> bool:
        return len(self._lines) == self._most or self.reached <= self._heights.start << 16

    def _query(self) -> tuple[int, int] | None:
        """The next page's `after` and `limit`. Beyond the lines, it goes on only to an anchor."""
        if self._is_at_its_start or not self._heights:
            return None
        if not self.has_all_lines:
            is_above = self.reached > self._heights.stop << 16
            wanted = MAX_PAYMENTS if is_above else self._most - len(self._lines)
            return self._heights.start - 1, min(MAX_PAYMENTS, wanted)
        below = [it.height for it in self._anchors if it.height < self._first]
        is_reached = self._complete_above is not None and self._complete_above < self._first
        return (below[-1], MAX_PAYMENTS) if below and self._is_proven and not is_reached else None

    @property
    def path(self) -> str | None:
        """That of the next page, unless the walk is over."""
        if not (query := self._query()):
            return None
        cursors = f"after={query[0]}&before={self.reached >> 16}.{self.reached & 0xFFFF}"
        rest = f"order=newest&limit={query[1]}&proof=true"
        return f"/v1/accounts/{self._now.address}/payments?{cursors}&{rest}"

    def take(self, page: Json, proven: Sequence[FinalTransfer]) -> None:
        """The answer to `path`, and the payments that its receipts prove on this chain."""
        after, limit = self._query() or (0, 0)
        height, _, place = (page.get("next") or str(after + 1)).partition(".")
        reached, rows = position(int(height), int(place or 0)), page["payments"]
        check(after + 1 << 16 <= reached < self.reached, UNFIT)
        check(len(proven) <= len(rows) <= limit, UNFIT)
        # The newest come first, and so do those with receipts.
        for at, row in enumerate([*proven, *map(self._unproven, rows[len(proven) :])]):
            check(reached <= position(row.height, row.place) < self.reached, UNFIT)
            self.reached = position(row.height, row.place)
            self._meet_anchors(row.height)
            self._is_proven &= at < len(proven)
            is_line = row.height in self._heights and len(self._lines) < self._most
            if is_line:
                self._lines.append(Line(row, at < len(proven), self._known))
            self._undo(row)
            if is_line or row.height >= self._heights.stop:
                self._opening = self._known
            else:
                self._left_out = max(self._left_out, row.height)
        self.reached, self.rows = reached, self.rows + len(rows)
        self._meet_anchors(reached - 1 >> 16 if reached & 0xFFFF == 0 else reached >> 16)
        # Only a chain that continues another begins with used nonces.
        check(reached > 1 << 16 or self._trust.ancestors or not self._nonce, UNFIT)

    def _unproven(self, row: Json) -> FinalTransfer:
        height, fees = number(row["height"]), self._trust.fees
        check(not self._trust.has_bundles(height), "a row lacks its receipt")
        numbers = uint(8, decimal(row["amount"])) + uint(8, decimal(row["nonce"]))
        record = Record(unhex(row["from"], 32) + unhex(row["to"], 32) + numbers + bytes(64))
        fee = decimal(row["fee"]) if "fee" in row else None
        check(record.id == row["id"] and fee in (None, fees.transfer, sum(fees)), UNFIT)
        return FinalTransfer.of(record, height, number(row["place"]), number(row["timestamp"]), fee)

    def _meet_anchors(self, height: int) -> None:
        """All rows above `height` are undone, so the account must be what those anchors say.

        The debits' nonces show that none of those is missing, and then the sum shows it of credits.
        """
        if not self._is_proven:
            return
        while self._anchors and (self._anchors[-1].height >= height or self._is_at_its_start):
            anchor = self._anchors.pop()
            check((anchor.balance, anchor.nonce) == (self._balance, self._nonce), UNFIT)
            self._complete_above = anchor.height
        if self._is_at_its_start:
            self._complete_above = 0

    def _undo(self, row: FinalTransfer) -> None:
        fees, address = self._trust.fees, self._now.address
        check(row.amount > 0 and address in (row.sender, row.to), UNFIT)
        if row.to == address:
            self._balance -= row.amount
        if row.sender == address:
            self._nonce -= 1
            check(row.nonce == self._nonce, UNFIT)
            self._balance += row.amount + (fees.transfer if row.fee is None else row.fee)
            self._doubt += fees.account if row.fee is None else 0
        check(-self._doubt <= self._balance <= U64_MAX, UNFIT)

    @property
    def _known(self) -> int | None:
        return None if self._doubt else self._balance

    def statement(self, is_cut_short: bool = False) -> Statement:
        first = self._first if self._is_at_its_start else max(self._first, self.reached >> 16)
        last, lines = self._heights.stop - 1, self._lines[::-1]
        opening = self._opening if first <= last else None
        above = None if self._complete_above is None else max(self._complete_above, self._left_out)
        return Statement(self._now, first, last, lines, opening, is_cut_short, above)


def position(height: int, place: int) -> int:
    check(0 <= place < 1 << 16, UNFIT)
    return height << 16 | place
