# Half a restore passed for a whole state

**A killed restore could leave a sealed state without half of its accounts, which `db verify` called sound and `db snapshot` copied.**
The store now compares the root before it commits, and both commands compare it again.

**How it showed.** A review of the code predicted it. An independent tester (a model) killed a restore from a rotten backup, and got 467,795 accounts of a million with `holes 0` (B7).

**Cause.** The bulk load took a closed channel for the end of the leaves, and the root was compared only after the seal. Only a node looked for the mark `restoring`.

**Fix.** `Store::load_trusted` stores nothing under another root. `db stats`, `db verify` and `db snapshot` refuse a home with the mark, and the last two refuse a state
whose root is not the one in its block's header. It costs one read of a header.

**Tests.** `a_restore_never_seals_a_state_that_lacks_accounts` and `neither_half_a_restore_nor_a_false_state_nor_a_lost_file_of_blocks_passes_for_sound`.
