"""What a call can raise, by whose fault it is. Only `NeverError` proves that a payment failed."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

# What reading data of the wrong shape raises.
MALFORMED = (LookupError, TypeError, ValueError, AttributeError, ArithmeticError, RecursionError)


class KestrelError(Exception):
    """The base of all errors. After any but a `NeverError`, a payment may still be made."""


class InputError(KestrelError, ValueError):
    """The caller's mistake. No node can cause it by a falsehood."""

    def __init__(self, message: str, code: str = "invalid") -> None:
        super().__init__(message)
        self.code = code


class VerificationError(KestrelError):
    """Bytes or an answer that do not hold up. Whoever sent them is faulty or lying."""

    def __init__(self, message: str) -> None:
        super().__init__(printable(message))


class UnknownSetError(VerificationError):
    """A header names a validator set that is not known yet. Handovers may lead to it."""


class ApiError(KestrelError):
    """A node's refusal, or `unreachable`, `other_chain`, `unpolled` or `timeout`."""

    def __init__(self, code: str, message: str, retryable: bool) -> None:
        super().__init__(printable(message))
        self.code, self.retryable = printable(code), retryable


class NeverError(KestrelError):
    """Proven: the payment will never be made. `why` is `conflict`, `cancelled` or `lapsed`."""

    def __init__(self, why: str, height: int) -> None:
        super().__init__(f"the payment will never be made, as block {height} shows: {why}")
        self.why, self.height = why, height


def not_yet(message: str) -> ApiError:
    return ApiError("not_yet_available", message, True)


def printable(words: object) -> str:
    """What may hold a node's words, as one short line of plain characters."""
    return re.sub("[^ -~]", "?", str(words)[:400])


def check(condition: object, complaint: str) -> None:
    if not condition:
        raise VerificationError(complaint)


def require(condition: object, complaint: str, code: str = "invalid") -> None:
    if not condition:
        raise InputError(complaint, code)


@contextmanager
def given(what: str) -> Iterator[None]:
    """For reading what the caller gave: whatever is wrong with it is an `InputError`."""
    try:
        yield
    except InputError:
        raise
    except (VerificationError, *MALFORMED) as error:
        raise InputError(f"{what}: {error!r}") from error


def given_height(height: int) -> int:
    require(type(height) is int and 0 <= height < 1 << 53, f"{height!r} is not a height")
    return height
