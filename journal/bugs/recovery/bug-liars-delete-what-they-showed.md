# Liars can delete the blocks that they have shown

**If at most f validators kept a block, `safe-to-wipe` went by two nodes that sent it, and both could be liars.** Now only f + 1 validators count, or two nodes that the operator has named under `keepers`.
No node sends blocks as a proof any more, which deleted about 140 lines, and two downloads of the history from each such wipe.

**How it showed.** A review of the design found it, and an expected failure showed it in the count of copies.

**Why no gate can close it alone.** Take three keepers among 31 validators, or three followers. In one run the other two are honest, and in another they act just the same until the wipe, and then delete the blocks.
The node sees the same bytes in both, so it opens the gate in both or in neither. A proof of storage speaks only of the past. Never to open would keep every such keeper from being replaced.

**Our first fix** let [`keepers`](bug-only-followers-keep-a-validators-blocks.md) replace the strangers if it was set, and left the loss open by default. We had read "never to open" as the only other choice.
An independent review (a model) pointed out a third: stay shut, and ask for the names. Only the operator can tell the two runs apart, so the gate's refusal now names the setting.

**Why the sending went too.** A named keeper is trusted not to delete, so it is trusted to say what it has. Rot is found by its reading of its own disk, which the gate still waits for.
That leaves one thing unchecked: a named keeper whose build wrongly claims a block.

**Cost.** Where fewer than f + 1 other validators keep all blocks, each keeper needs the setting and a restart before its first wipe. With the default settings every validator keeps all, and nothing changes.

**Tests.** `blocks_are_not_left_to_two_nodes_that_may_both_lie` was the expected failure. `fewer_keepers_than_may_lie_count_only_once_they_are_named` has two liars among 13 validators.
