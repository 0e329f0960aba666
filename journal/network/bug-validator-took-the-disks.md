# One faulty validator could take every other validator's disk

Validators are now charged for the disk's time too, beyond a short wait that is free, and so are searches by hash and short subtrees.

## Who found it, and how it showed

A review of the code saw that [the charge for the disk](paying-for-the-disk.md) covered only strangers' paths. We gave the same attack a validator's key, in
`scenarios/attacks/cold-paths-validator.toml`. The chain fell to a fifth of its load.

## What we tried

Four validators, on disks of 6,000 operations a second, with 1,000 transfers a second. One run each, with seed 1, on a busy machine.

| Validators are charged | Blocks a second | Finality, p99 |
|---|--:|--:|
| Never (`c8a741eb`) | 0.53 | 28 s |
| For a minute after a vote has come near its deadline, with half of the disk | 0.64 | 23 s |
| The same, with a quarter | 0.90 | 14 s |
| **Always, with a quarter, but 10 ms of each step's wait are free** | 0.997 | 1.3 s |

We first feared that a standing charge would slow a herd, and so tied it to late votes. A log of each step showed why that fails. The attack first makes leaders build
small blocks, whose votes are in time. So the charge began only after 9 s, and requests that were already running were still not cut into steps.

A wait says by itself whether the disk is scarce. A step reads 256 paths, which takes a good disk about 4 ms, so an honest joiner pays nothing there.
Paths that the node is reading anyway, for a block, are not charged to anyone.

## The cost

A validator that needs many cold paths, or mends its state, from a peer with a slow disk gets `busy` sooner, and asks another. A subtree of over 32 KiB is still paid for by its bytes alone,
so the fill is as it was. A node that is still filling charges nobody for searches, since those also wait for its own writes.

## The tests

`a_validator_is_stopped_for_its_use_of_the_disk_but_others_are_served` and `a_search_by_hash_is_stopped_for_its_use_of_the_disk`, in `sync/tests/sim/floods.rs`. Each has a planted bug.
