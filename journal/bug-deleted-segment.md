# A deleted segment of the log was not replaced

**A segment of the state's log that is deleted under a running node now counts as damaged, so the node begins a new one and writes its state anew.**
Before, it went on appending to the deleted file, and had no head at its next start.

**How it showed.** A tester deleted the newest segment, on `69bfe69`. For 45 s the scrub warned that it could not read the state, and the node said
`complete`. After a clean stop, `db verify` found the end of the log damaged.

**The cause.** The scrub opens a segment by its name, and took "no such file" for an error that may pass.

**The fix.** That error is now damage. The segment that takes new frames is closed if it is damaged in any way.

**The cost.** One rewrite of the state, as for any damaged file. No format changes.

**The test** is `hidden_rot::a_segment_that_is_deleted_under_the_store_is_replaced` in `crates/store`.

## What remains

The rewrite and the new segment [take blocks](bug-rotten-file-stays-on-an-idle-chain.md). A node that stops before they have come, as on a halted chain,
lacks the changes of that segment, and needs its peers. The expected failure is `a_deleted_segment_is_replaced_while_the_chain_is_halted`.
