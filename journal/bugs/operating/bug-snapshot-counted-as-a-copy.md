# A snapshot that could not catch up counted as a copy

**A validator whose state is over 30 blocks old no longer counts in `complete_validators`.** The advice to delete a state
that was set aside now waits for `history whole`, which a node says only when it is in step with the chain.

**How it showed.** A tester of the operator's tools restored a snapshot while the node with the history was down. The
validator stayed 60 blocks behind, and it and its peers reported one copy, where no node held a current state. `kestrel
status` said `complete`, on which `db reset` had advised deleting the old state. No loss was shown.

**The cause.** The count ignored the state's height. [An earlier fix](bug-old-state-counted-as-a-copy.md) covered only the
commands.

**The fix.** Such a validator leaves itself out, and tells its peers that it is filling.

**The cost.** Like any validator that was filling, it lets some turns to lead go by once it has caught up.

**The test.** `a_whole_state_that_cannot_catch_up_is_not_counted_as_a_copy` in `crates/cli`.
