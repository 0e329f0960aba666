# A damaged `undecided` was read as no mark

**A validator whose file `chain/undecided` had rotted forgot that it had voted for its set's last block.** It now takes the height from the names of its voted blocks.

**How it showed.** A review of the code found it. Such a validator could attest that the chain ends below that block, while the next set goes on, and so help to keep nodes current at an old height. It was not run on real processes.

**Cause.** A mark that did not decode was taken for one that a crash had cut short, which no vote follows. But the file is replaced by a renaming, so only damage leaves it so.

**Fix.** A block is synced to `voted/` before any vote for it, under a name with its height, and stays until the archive has that height. The highest of those that ends an epoch stands in for the mark.

**Cost.** That block may change no set. The validator then attests only provisionally until it is final. If `voted/` cannot be listed either, the start fails.

**Test.** `a_voter_of_its_sets_last_block_stays_undecided_though_the_mark_is_damaged`.
