# On a full disk, `history_blocks` no longer freed room

The fix for [missed blocks](bug-missed-blocks-dropped.md) moved the deletion of old blocks behind the store's first
write, which ends a start on a full disk. The deletion now comes as soon as the store knows its height.

**How it showed.** A disk filled under load, and the operator set `history_blocks` as the runbook says. In 6 of 38
fillings the archive was a block ahead of the state. Every start then executed that block, failed to write it, and exited
before it had deleted anything. On `59d6e77` that happened in none of 28.

**Who found it.** A tester of the operator's tools, on `13e0537`.

**The cause.** The node must know the state's height before it deletes blocks, and it waited for more of the opening than
that needs.

**The fix** is in `node/state/open.rs`. It costs nothing.

**The test** is `old_blocks_are_deleted_as_part_of_opening_the_store`, which failed without the fix. It does not fill a
disk, since a real chain needs 17 minutes for a file of blocks.

## That start could delete what another node needed

It kept only the blocks above its own oldest piece, or none if it had no state. But a node that lacks a key cannot know how
old the last copy of that key is. If no node was complete, it could delete the only blocks that lead from that copy to
the head. We found this by reading.

| Option | Outcome |
|---|---|
| Delete nothing at a start | The least code, but `history_blocks` would no longer free a complete node's full disk, as the manual promises |
| Judge by the log's last frame and the names of the seals | Those still say "complete" after a file was lost |
| **Open the state once beforehand, and apply the running node's rule** | One rule, in `repair/src/keep.rs`. A start on a full disk reads the state twice |

A whole state opens without a write, which `a_whole_state_makes_room_without_a_write` checks. If the opening fails, or any key
lacks, the node deletes nothing and logs how to make room. So after `db reset`, `history_blocks` no longer frees a full disk.
The test is `a_node_that_lacks_any_key_deletes_no_block_on_a_full_disk`. Two of its three cases are those in which the earlier tests
demanded a deletion.
