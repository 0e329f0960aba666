# A deleted segment of the log was not replaced

> **Replaced.** See [seals](../../recovery/seals.md).

**A segment of the state's log that is deleted under a running node now counts as damaged, so the node begins a new one and writes its state anew.**
Before, it went on appending to the deleted file, and had no head at its next start.

**How it showed.** A tester deleted the newest segment, on `69bfe69`. For 45 s the scrub warned that it could not read the state, and the node said
`complete`. After a clean stop, `db verify` found the end of the log damaged.

**The cause.** The scrub opens a segment by its name, and took "no such file" for an error that may pass.

**The fix.** That error is now damage. The segment that takes new frames is closed if it is damaged in any way.

**The cost.** One rewrite of the state, as for any damaged file. No format changes.

**The test** is `hidden_rot::a_segment_that_is_deleted_under_the_store_is_replaced` in `crates/store`.

## On a halted chain

**A segment that is deleted, or has rotted under the page cache, is now also copied at once to a new file.** The rewrite and the new segment
[take blocks](bug-rotten-file-stays-on-an-idle-chain.md), so a node that stopped before they had come lacked the changes of that segment. We rotted the newest
segment of a halted node on ext4, waited 25 s and cut the power. On `cf9b86c` it fell from height 6 to 0. It now keeps its head, as it does with every segment deleted.

The store keeps its newest 256 segments open, so that it can read one that has no name. It closes the damaged segment to new frames, and reads it through that
handle and the cache. It writes those bytes as a draft, and renames the draft to the segment's name (`store/api/rescue.rs`). `db verify` and `db snapshot` do so too.

| If | Then |
|---|---|
| A record of the head is lost, and [parity does not make up for it](bug-partly-cached-log.md) | Nothing is copied |
| The node crashes midway | The name has the old file or the whole copy. The next start deletes the draft |
| A kept state or a snapshot has a link to the old file | It keeps that file, which is never written to. So its own rot stays |
| The disk is full, or does not give the copy back | The draft is deleted, the node warns, and the scrub tries again when it next comes to that segment |

**The cost** is up to 256 more open files, and one write of about 8 MB for each try, for which a sync of the state waits. That write was not timed. No format changes.
We restarted a follower with 2 million accounts on ext4 until it had 270 segments, and saw these costs:

- It had 322 files open, where `1f2308f` had 67. Its start failed with `Too many open files` under a hard limit of 300, and worked under 384 and 512. The unit's limit is 65,536.
- Deleting the newest 256 segments under the running node freed no room, since it has them open and then writes them again.
- The scrub brought back one of them every 4 s. A lap over 256 so takes 17 minutes, and longer by 4 s for each run. We watched the first 18 come back.

**The tests** are `a_deleted_segment_is_replaced_while_the_chain_is_halted` and the four that follow it in `crates/store/tests/store/hidden_rot.rs`.

## What remains

The scrub comes to one file every 4 s, which with 256 segments is a lap of 17 minutes, and a node that stops before it has come needs its peers. So does one that stops before the rewrite is done, if there was nothing
to copy: the cache has lost the segment too, or the deleted one is older than the newest 256. The expected failure is
`a_segment_that_the_cache_has_lost_too_is_replaced_while_the_chain_is_halted`.
