"""Replays clients/transcripts/, whose README has the format. No network runs."""

import json
from collections import deque

import pytest
from conftest import ROOT

from kestrel_client import ApiError, InputError, KestrelError, VerificationError
from kestrel_client.settler import Due, Settler, Sighting, Succession

# Each of this client's payments has an `unused_at`.
FILES = [it for it in (ROOT / "clients/transcripts").glob("*.json") if it.stem != "undated"]
TRANSCRIPTS = [it for file in sorted(FILES) for it in json.loads(file.read_text())]
FAILURES = {
    "gone": ApiError("gone", "gone", False),
    "not_yet": ApiError("not_yet_available", "not yet", True),
    "lie": VerificationError("a lie"),
    "refused": InputError("refused", "refused"),
}


def name_of(error):
    if isinstance(error, VerificationError):
        return "lie"
    if error.code == "uncancellable":
        return "refused"
    return "not_yet" if getattr(error, "retryable", False) else error.code


class Script:
    def __init__(self, steps):
        self.steps, self.clock = deque(steps), 0

    def call(self, *words):
        step = self.steps.popleft()
        assert json.loads(json.dumps(words)) == step["call"]
        self.clock += step.get("takes_ms", 0)
        if "fails" in step:
            raise FAILURES[step["fails"]]
        return step.get("answer")

    def now(self):
        return self.clock

    async def account(self, height):
        return Sighting(**self.call("account", height))

    def give_up(self, nonces, why):
        self.call("give_up", nonces, name_of(why))

    def sign_anew(self, lost, it):
        return self.call("sign_anew", lost, {"nonce": it.nonce, "unused_at": it.unused_at})

    def __getattr__(self, name):
        async def later(*words):
            return self.call(name, *words)

        return (lambda *words: self.call(name, *words)) if name in ("offer", "settle") else later


def succession_of(lost, highest):
    return Succession(deque(lost), highest)


@pytest.mark.parametrize("transcript", TRANSCRIPTS, ids=lambda it: it["about"])
async def test_the_machine_makes_just_these_calls(transcript):
    start, script, end = dict(transcript["start"]), Script(transcript["steps"]), "done"
    start["open"] = [Due(**it) for it in start["open"]]
    if start.get("succession"):
        start["succession"] = succession_of(**start["succession"])
    try:
        await Settler(script, **start).run()
    except KestrelError as error:
        end = name_of(error)
    assert (end, list(script.steps)) == (transcript["end"], [])
