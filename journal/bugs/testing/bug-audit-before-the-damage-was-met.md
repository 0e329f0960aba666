# A scenario audited a node that had not met its damage

**`power-cut-and-rot` failed now and then, because it counted on chance for each node to read one of its 16 damaged bytes before the closing
audit.** The scenario was wrong. It now waits until every node has met its damage and is complete again, and is audited right after that.

**How it showed.** A run of the test suite broke `true-complete`: node 2 said `complete`, and lacked accounts. So it did in three of the 32 further runs that we looked into.

**Who found it.** The test suite, on `a3f7dc5`.

**The cause.** The flips fall on 16 of about 10,000 cells, and the run ends eight seconds after the restart. In each failure, no block, query or
slice of the scrub had read a damaged cell of that node by then. The audit was the first to do so. The node took back its `complete` at once,
and refused those accounts, since it was cut off. That is what [`true-complete`](../../../docs/promises.md) allows: a node cannot know of damage before it has met some.
Only a read of the whole state would tell it, and a disk can rot again right after that.

**The fix.** A `wait` with `repaired` ends once a node is complete and its fill has fetched something. It is the scenario's last step, and all the
others, the load, the seed and the limits are as before. If a node has met its damage, the wait ends at once, so the audit still shows whether the search has found the rest.
A node that never finds its damage now fails the scenario in every run.

**The cost.** Some seconds in about one run of ten.

**The test.** The scenario itself.
