# One lost height cost a copy every block below it

**If a block and its header were both damaged, `db restore --force` and `db backup` left out all lower blocks.**
The copy now begins again at the next block that has a true certificate or a pin.

**How it showed.** An independent tester (a model) flipped two bits at height 20, and the restore left out 1 to 20 (B5).

**Cause.** A block counted only as an ancestor of the top, so the descent ended with the first missing header.

**Fix.** A certificate alone is not enough after a declared fork, whose abandoned blocks have true ones. So the ancestors of a block that is known to be of another history
are left out. Retired sets' certificates do count here, unlike in a node: it keeps such blocks, and serves them only once they are linked or pinned.

**Cost.** A search below a gap reads blocks that may have no proof. `--follow` does that once in each pass, and not each second.

**Tests.** `a_height_that_is_lost_costs_no_block_below_it`, `below_a_lost_height_a_block_without_a_certificate_needs_a_pin` and
`certified_ancestors_of_a_block_from_a_fork_are_not_taken`.
