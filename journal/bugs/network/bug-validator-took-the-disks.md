# One faulty validator could take every other validator's disk

Validators are now charged for the disk's time too, beyond a short wait that is free, and so are searches by hash and short subtrees.

## Who found it, and how it showed

A review of the code saw that [the charge for the disk](../../network/paying-for-the-disk.md) covered only strangers' paths. We gave the same attack a validator's key, in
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

An independent tester (a model) measured that cost. A joiner with its fill off had two peers with disks of 4,000 operations a second, and was sent 2,000 cold queries a second.
It refused 53% of them, where it had refused 0.5%, while finality at p99 fell from 6.8 to 1.9 s. With 2,000 operations and 500 queries it refused half too, and a tenth of its votes were late.
A short step also pays for the time that it waits behind the node's own reads.

We tried to cap the charge at 100 µs a path. One request for 4,096 paths then fitted the burst, and failed this fix's test. The attack's scenario failed too, though on an overloaded machine. So the cap was not kept.
The old bug let one validator take most of the chain's capacity, which is worse. A cure needs the disk's own time for each read, which a thread's wait does not show.

## The tests

`a_validator_is_stopped_for_its_use_of_the_disk_but_others_are_served` and `a_search_by_hash_is_stopped_for_its_use_of_the_disk`, in `sync/tests/sim/floods.rs`. Each has a planted bug.
