"""Judges the record of a lab run against docs/promises.md.

Written from the documents alone. It shares no code with the node, so that one mistake is unlikely
to be in both.
"""

from .chain import Chain
from .evidence import Evidence
from .parallel import spread
from .promises import JUDGES, JUDGES_OF_EACH_NODE, TIMED_JUDGES
from .record import Record
from .replay import Replay
from .timeline import Timeline
from .verdict import Verdict


def check(record: Record, *, timed: bool = True, workers: int = 1) -> Verdict:
    """Without `timed`, leaves out the promises that a slow machine alone could break."""
    verdict = Verdict()
    chain = Chain(record, verdict)
    replay = Replay(record, chain, verdict, workers)
    evidence = Evidence(record, Timeline(record), chain, replay)
    verdict.count("faults", evidence.timeline.faults)

    groups = [evidence.about(record.nodes[first::workers]) for first in range(workers)]
    cases = [(judge, evidence) for judge in JUDGES + (TIMED_JUDGES if timed else [])]
    cases += [(judge, group) for judge in JUDGES_OF_EACH_NODE for group in groups]
    for part in spread(_hear, cases, workers):
        verdict.add(part)
    replay.compare_with_headers(verdict)
    return verdict


def _hear(case: tuple) -> Verdict:
    (judge, evidence), verdict = case, Verdict()
    judge(evidence, verdict)
    return verdict
