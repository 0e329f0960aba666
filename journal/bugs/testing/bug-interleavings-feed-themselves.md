# One seed of the store's interleavings never ended

- **Decision.** The test inserts no steps beyond 1,000 blocks, and forces the case in which merging falls behind.
- **Main figure.** Seed 426001563 grew to 11 GB in a minute. It now passes every check, in 8 s of processor time and
  2 GB.
- **Status.** Fixed in the test. The store was not at fault.

## How it showed

The seed was stopped by hand at `cc798b8`, and listed as open. The audit of `59d6e77` found that four of about 120 new
seeds passed 3 GB too. When the test held 3.3 GB, the store held 1 MB.

## The cause

The audit reports that one block met the simulated full disk 725 times, which left 53,817 files. One sync then deleted
them. The test inserts steps into 12% of all deletions, and remembers 1.3 MB for each step.

## The fix

The first fix inserted no steps beyond 400 blocks. An independent review found that it **emptied another test**. The two
seeds of `interleavings_in_which_merging_falls_behind_recover_too` need thousands of blocks inside one merge. With the
bound, merging was behind in none of their steps, where it had been in over 80,000, and the test still passed. The bound
also cut one of the usual seeds on a ruined disk from 638 blocks to 401.

So the bound is now 1,000 blocks, which none of the usual seeds reaches. And that test no longer hopes for its case. It
runs large blocks inside a merge until the next would have to wait, takes 100 random steps there, cuts the power, and
checks what is recovered. It fails if merging does not fall behind.

A second review found that still less strict than the test of `59d6e77`, in which the store also had to catch up again,
met a full disk, and went on through other steps and restarts. The old seeds cannot be brought back. The store's calls
have changed, and even with no bound, merging was behind in no step of any of the six that were known. So each seed now
runs twice. Once the power is cut while merging is behind, and once the store must catch up on a disk that is full now and
then. Both go on to insert steps into that merge, and then take the 150 steps of every other run. The test fails unless
100 steps found merging behind. The number of old steps that did so says little, since no block or import can run then.

## The cost

Other seeds no longer fall behind by chance, as about one in fifty did. The forced test takes 2.3 GB, where its two
seeds had taken over 9. To keep it that low, it remembers only hashes of the states that the store has had.

## The tests

`interleavings_in_which_merging_falls_behind_recover_too`, and for the seed:

    STORE_SEEDS=426001563..426001564 cargo test -p kestrel-store --test interleave every_interleaving
