# `kestrel transfer` called an old final payment not final

It exited with 1 for a payment that was older than the node's index, and had been sent again.

**Who found it.** Two independent testers (models), on `d595354a`.

**How it showed.** A restarted node took three old transfers in a batch for new ones, and called them `pending` for five seconds.

**The cause.** The command believed `pending`, `parked` and `dropped` to rule out every block, although for a 404 it demanded a search from block 1.

**The fix.** "Not final" needs a search from block 1, or the node's word on the nonce: that it is unused, which `waits_for` shows, or that a rival took it.

**The cost.** A transfer that merely waits for a block is "unknown", with exit code 75.

**The test** is `a_transfer_is_called_not_final_only_by_a_node_that_has_searched_up_to_the_poll` in `crates/cli`. It had expected exit code 1 for a bare `pending`.
