# One start with the wrong key made a sound disk a lost one

**[Naming the key of a disk](bug-disk-of-another-key.md) could not be undone.** A key that returns before any other has voted now gets its votes back.

**How it showed.** An independent tester (a model) started three validators of four for 3 s with a key of no set, and gave them their own again. The chain stayed halted. Before that fix it went on.

**Cause.** Each change of the key marked the disk as blank, though the other key had signed nothing.

**Fix.** If the disk was not blank, the folder with the votes that are put away says so. When their key returns, they are moved back and the marks are lifted. That word is withdrawn by any start that finds the data restored, or no longer blank.
Changing the owner only at the first signature was rejected unbuilt: the chain's attestations and the engine's replay need to know before.

**Cost.** A key that has signed elsewhere meanwhile returns as [a primary that was away](bug-primary-that-was-away.md).

**Test.** `a_start_with_a_wrong_key_costs_a_sound_disk_nothing_and_leaves_a_blank_one_blank` fails without the fix.

## What stays open

We started four validators with wrong keys, gave them their own again, and rolled back to `441817a2`. All counted as lost, and the chain stood until this build ran again. With the wrong keys on `441817a2` it went on.
That release reads no key in the data. So a disk that it takes for sound under the right key is sound for the wrong one too, which is [the fork](bug-disk-of-another-key.md), and this build cannot know which will come.

**An attempt.** At a clean stop, a key that had not voted gave the disk back to its owner. We ran two of the testers' scripts, each with a rollback to `441817a2` added:

| Before the rollback | This build | The attempt |
|---|---|---|
| The right keys are put back (`wrong_key_halts_the_chain.py`) | The chain stays halted | It goes on |
| Retired validators keep their successors' keys (`home_under_another_key_forks.py`) | They make no block | Two final blocks at one height, and a final payment undone |

Each ran once. Both leave the same data at the stop, and the fork is worse, so we dropped it. Sparing only keys of no known set would not help, since a stale disk need not know its successors.

Its expected failure was deleted when rollbacks to `441817a2` ended.
