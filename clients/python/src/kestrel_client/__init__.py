"""A client of Kestrel's payments chain that checks every answer."""

from .client import Client
from .errors import ApiError, InputError, KestrelError, NeverError, VerificationError
from .keys import AccountKey, format_address, parse_address
from .payment import Never, Open, Order, Outcome, Paid, Payment, Run
from .proposal import Proposal
from .receipt import Receipt, verify_receipt
from .records import Deadline, Fees, FinalTransfer, Part, Policy
from .statement import Anchor, Line, Statement
from .trust import Trust
from .verifier import Account
from .watch import BlockPayments, Watch

__all__ = [
    "Account", "AccountKey", "Anchor", "ApiError", "BlockPayments", "Client", "Deadline", "Fees",
    "FinalTransfer", "InputError", "KestrelError", "Line", "Never", "NeverError", "Open", "Order",
    "Outcome", "Paid", "Part", "Payment", "Policy", "Proposal", "Receipt", "Run", "Statement",
    "Trust", "VerificationError", "Watch", "format_address", "parse_address", "verify_receipt",
]  # fmt: skip
