# The gates are a crate without I/O

**Whether a node is ready, or may be stopped or wiped, is decided in `kestrel-gates`, by functions of one report of 21 facts.**

## The problem

A review of the design at `728ee5cb` (by a model) counted 3,437 lines in 25 files on who signs and who holds what. The gates judged by the API's
`Status`, of 54 fields, and by methods of `Chain`, which had grown from 40 public methods to 81. A bounded history and sentries would add to both.

## What moved

The verdicts, the count of copies, the turns and the expected change. `chain` keeps the asking (`history/survey`, `history/claim`), the note of a turn on
the disk, and a thin file that gathers. Polls were not touched.

Three places derived what a node needs more copies of, each in its own words: the search for copies, the status and `/health/ready`. That is now
`Count::needs`. The types `Shortfall` and `AfterWipe` were copies of two types of the API, and are gone.

## Options

| Option | Outcome |
|---|---|
| Judge the API's `Status` in the new crate | No report to write. But `chain` would depend on the HTTP client, and the gates could still read any of 54 fields |
| Make the report a flattened part of `Status` | No field twice. It changes every use and every literal of a status, in five crates |
| **A report of its own, which `Status::report` makes** | Chosen. It costs about 60 lines, and shows all that a gate can go by |

## What it did not gain

The review reckoned a saving of 600 lines, and the aim was to delete more than was added. **That was missed: the commit adds about 120 lines more than it deletes.** The saving
lies in merging the five ways by which nodes learn of each other: keepalives, `participation`, `kept`, `held` and `census`. All five must still answer
nodes of `728ee5cb`, so one new service would be a sixth. Merge them in the release after the next.

The 23 tests of the gates on real processes passed unchanged.

## The rule in detail, at `fae65c84`

The last two must hold for as long as a hang takes to show. Nodes that cannot all be spared take turns, and **a turn lasts for 30 s after the wait ends, so stop the node at once.**
A clean stop ends the turn, and a crash or `kill -9` does not.
A validator may only say that it signs, so the one that is to stop *rehearses*: it withholds its `finalize` votes, each for at most 2 s, until five blocks are final without it. If none is, the gate stays shut, and tries again a minute later.
During a halt, a follower is safe to stop once f + 1 validators stand at its height.
If `--api` names several nodes, or `KESTREL_API` and `KESTREL_HOME` name two, the condition must hold on all at once.
