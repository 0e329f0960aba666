# `kestrel validator` called a change final that never happened

**The command printed `final` if the set looked as the change would have left it.** It now does so only for a verified block
that holds this very change, and that came after a height which a quorum attested when the command began.

**How it showed.** A tester of the clients had a node give the true members with an old number, drop a removal, and name a
true block from before that validator had joined. The command printed `final` in 3 runs of 3, and the validator kept its
seat. A tester of the operator's tools raced `replace` against an `add` of the same candidate. Whenever the `add` won,
both printed `final`, and the old key stayed in office.

**The cause.** One node chose both the change's number and the block to check, which could be of any age. And the check
compared outcomes, of which many changes share one.

**The fix.** The command starts from `VerifyingClient::recent_block`, and takes the sets and the next number from that
block. A node's pending changes [count only once they are final](bug-false-pending-change.md). It then verifies each later
block until one holds a change with its number, and compares the two. To compare alone would not do: a change that was
made and undone long ago is in a true block too.

**The cost.** A poll, which is half a second or more, and the download of each block until the change is final. The node
must have `GET /v1/poll`. If every node drops the change, the command now fails after 30 s and not at once. With `--out` and
`--no-wait` nothing is called final, and the number is still a node's word.

**The tests.** `a_replacement_that_lost_to_an_addition_of_its_candidate_is_not_called_final`,
`a_block_from_before_a_validator_joined_does_not_show_its_removal` and
`a_change_that_was_made_and_undone_is_not_called_final_again` in `crates/cli`.
