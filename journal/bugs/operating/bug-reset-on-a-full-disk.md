# A reset on a full disk, and a snapshot in the wrong folder

`kestrel db reset` now writes no file unless the format changes, and no other `db` command makes `data/state`.

**How it showed.** On a full disk the command moved the state, and then reported only an error. Every start then failed without deleting the
blocks that `history_blocks` allowed it to. And after a reset, `db stats` or `db verify` made an empty `data/state`, so that the runbook's
`cp -r` put the snapshot inside it, and the node started without a state. Nothing was lost.

**Who found it.** A tester of the runbook.

**The cause.** The reset wrote `identity.json` again though it was unchanged. A start made the state's folder before it deleted old blocks.
The other commands opened the store, which makes its folder.

**The fix.** Beside the above, a start that finds no `data/state` deletes old blocks first. A link to a disk that is not mounted counts as a
state. The recipes use `cp -rT` and `mv -T`. It costs nothing.

**The tests** are `a_reset_needs_no_room_for_a_file` and `no_command_that_looks_at_the_state_makes_its_folder` in `crates/cli`, and
`old_blocks_are_deleted_before_the_folder_of_a_new_state_is_made` in `crates/node`.

A start without a state [no longer deletes any block](../chain/bug-full-disk-kept-old-blocks.md#that-start-could-delete-what-another-node-needed), and that last test is gone.
