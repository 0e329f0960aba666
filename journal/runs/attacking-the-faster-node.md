# Attacking the faster node

**Reading the changes since `c194c90c` found a way to a wrong vote in older code, and four smaller faults in the new.** All five are fixed. None was reproduced on real processes.

## What was found

- **A vote could rest on the old protocol's fees.** An execution is known by its parent and its transfers, and takes its fees from the sets that are final by then.
  A faulty leader could name an epoch's last block as the parent of its slices before that was final. If a switch had been accepted in that very epoch, validators executed the draft under protocol 1,
  and later voted for a block of protocol 2 with those transfers and the root that they had kept. The roots differ if the block pays an empty account on a chain with an account fee, and a node that replayed it would stop.
  A draft must now pass the same check against its parent as a block. The test covers that check only, and failed without it.
- **Payments that waited for [another height](../recovery/deriving-account-fees.md#until-the-switch) still filled the block, as the inbox counts.** A thousand of them at a limit of a thousand cut every other peer's credit to 8,
  and cost their own lane nothing. They now count as refused. The test failed before.
- **A joiner logged whole leaves where a patch of a quarter would do.** Two changes to the store's walk were each right alone: one divided the old leaves on the way down, and the other handed them on undivided.
- **A leader could go on cutting slices for the old set,** if the last block on which it had begun the next epoch lost to a handover.
- **Looking for unread transfers walked the whole inbox,** under the pool's lock, after each call that brought any.

The known issue about account fees was also stated too narrowly. In the simulation of repair, half of the keys had a copy only at height 3 of 100, and no block of the earlier build paid an empty account. Each row is two seeds.

| First height of this build | First of protocol 2 | Rebuilt |
|---|---|---|
| 4 | 20, 21 or 22 | Yes |
| 15 | 35, or none | Yes |
| 29 or 35 | None | Yes |
| 36 or 50 | None | **No** |
| 50 | 51 | Yes |

There the roll has used up its guesses of the upgrade's height, and doubts the later payments too. The list of known issues now says so.

## What held

| Mechanism | How we know |
|---|---|
| The trie's kernels | Read. Their own test compares each with the library, and the `unsafe` code only calls them after a check of the processor |
| Two libraries for signatures | Read. A new test has a sound key with a commitment that is not canonical, in batches of 1 to 1,500 |
| Sets whose size seven divides | Read. One leader then has all heights for empty accounts, but only until a view fails or the epoch ends |
| Skipping absent leaders | Read. It ends once each validator has had a turn without a final block, so it cannot keep a chain halted |
| Choosing before the parent is executed | Read. It works with lower bounds of balances, and the leader still executes the block before it proposes it |
| Parity, the mempool's halves, shared loads, and a restore in one sweep | Read |

| Seeds that CI does not run | Build | Passed |
|---|---|--:|
| Whole networks, 9000 to 9059 | `88b43f29` | 60 of 60 |
| With 22 validators, 9100 to 9111 | `5acadc83` | 12 of 12 |
| With eight kinds of fault, 9200 to 9239. No simulated block is large enough for a blank node to jump over it, so `MANY_TRANSFERS` was 1 | `5d976213` | 40 of 40 |
| With `--one-copy`, 9300 to 9339 | `1279cbf4` | 40 of 40 |
| Repair, 61000 to 62499 | `88b43f29` | 1,500 of 1,500 |
| The store's model, and its races and wrecked logs, from 7100 | `88b43f29` | 10 of 10, and 8 of 8 |
| The store's interleavings on a rotting disk, 7100 to 7199 | `99daedd7` | **98 of 100** |

Seeds 7112 and 7161 end with "garbage stays", and do so at `c194c90c` too. They have 538 and 386 seals, of which none overlaps another, so none is garbage: the first has files of 64 bytes, and the test's bound leaves seals out.
We did not change the test. One of eight runs of 7112 at `c194c90c` passed with 61 seals, so a seed does not decide everything there, and we did not find out why.
The first batches of the store and of repair were starved of cores, and cut off without a result.

## The tests that were changed

One judge is less strict than it was. Until 18 s after the first block, `true-margin` demands only the validators that had signed by the start of its window. The old one counted a node that had not signed yet.
The test of relaying followers has left CI for the timed batch, and its replacement does not run the server's own code. The other changes demand as much as before, of all that is promised.
