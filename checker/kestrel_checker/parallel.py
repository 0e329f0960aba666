"""Work on other cores. The workers are forked, so they see the whole record without a copy."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from typing import Any, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

_work: Callable[[int], object]


def spread(work: Callable[[Item], Result], items: Sequence[Item], workers: int) -> Iterator[Result]:
    """Like `map`, but the work begins at once. The workers see everything as it is now."""
    if workers == 1:
        return iter([work(item) for item in items])
    pool = ProcessPoolExecutor(
        workers, get_context("fork"), _take, (lambda index: work(items[index]),)
    )
    results = pool.map(_do, range(len(items)))
    pool.shutdown(wait=False)
    return results


def _take(work: Callable[[int], object]) -> None:
    global _work
    _work = work


def _do(index: int) -> Any:
    return _work(index)
