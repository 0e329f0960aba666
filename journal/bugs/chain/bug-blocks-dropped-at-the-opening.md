# Blocks dropped at the opening: no bug

**A review of the code suspected that a restart deletes blocks that proofs still need.** It does not.

`Chain::open` does call `drop_old_blocks` before `keep_proofs`. But the node opens its chain with `needed_from: 1`, so nothing is below what it keeps.
Only `keep_above` raises that, and its first call comes after `open_chain` has returned, and so after `keep_proofs`. Nothing was changed.
