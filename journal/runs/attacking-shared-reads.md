# Attacking shared reads, the pacing of paths and the feeding of leaders

- **Decision.** A call to a leader that carried nothing is followed by a pause, even if the outbox has more.
- **Main figure.** An independent tester (a model) found no wrong vote, answer or stored state in 13 runs. Behind some backlogs a node called the second leader 91 times in 0.9 s, with nothing to send.
- **Status.** Current.

## How

The tester read the changes since `5baa822c`, and ran the lab and the checker on real processes of that day's build. Several runs shared twelve cores, on a machine with a load average of 50 to 600.
**So the times below only compare windows of one run, or runs side by side.** Sharing had 1.5 million accounts, `--memory-mb=7` and 2,600 transfers a second.

## What broke

**Empty calls.** [Behind a backlog](../../crates/mempool/src/route.rs), the second leader is sent its half only from the first few blocks' worth of the outbox. If all of that was the first leader's half, as with one large sender, the batch was empty.
The outbox still had more, so the call counted as a part of a longer one, and the next followed the answer at once. Each walks the front of the outbox under the pool's lock.
It was found by reading, and shown in the router's test, where it made a call at every poll. It was not counted on real processes. The first try at that test passed, since its leader still had the credit of an earlier greeting.

**A false alarm.** Beyond 16, a node keeps only the versions that fit a quarter of its memory. The checker goes by `retain_blocks`, and blamed seven refusals of older heights.
`shared-reads.toml` could have met the same, so it now keeps 16. The API's manual lacked that limit.

## What held

| Run | Result |
|---|---|
| Seven sharing, of which two lie. Both crash, one is wiped, two others lose power, one is paused | All roots, answers and audits right. Votes' p99 200 ms beside the liars, and 80 after the crash |
| Four sharing with ground and new keys, bundles and a liar. 300 bytes flipped under a running node, then power cuts | Every promise kept |
| Three of `728ee5cb` and three new. One of each joins blank, and two upgrade | Every promise kept, and the new ones shared |
| Sites up to 160 ms apart, and five disks of 14,000 operations a second. Two partners are honest, stall on 3% of calls, answer just in time, and crash | Votes' p99 167, 179, 218 and 188 ms. Answering just in time doubles the wait for reads, from 35 to 77 ms |
| A new and an old follower reach one node, whose every vote is late | Both were complete after about 65 s. The old one took its 37 MB in the two spans of 4 s without refusals |
| A backlog of 70,000 with blocks of 3,000 and a leader killed meanwhile; all new, and half `728ee5cb` | Blocks 100% full. Gone after 37 and 36 s |
| A joiner among old, stalling and slow servers: cut off from the honest new ones, a power cut, a rollback to `728ee5cb` and back | Complete, and right. Its duty took 17 s, and a full node's 19, while a node waited 10.7 s for cores in one second. So the checker failed the run |

## Capped disks on a starved machine

At a load average of 250 to 600, the run with 14,000 operations carried 1,100 transfers a second before any partner misbehaved. One with 6,000 carried 1,060 to 1,590, and failed with 136,502 never final.
We suspected the waiting for partners. But side by side, `5baa822c` was as late at 14,000 (p99 1,309 against 1,604 ms). At 6,000, on a calmer machine, this build, `5baa822c` and `728ee5cb` all carried 2,530, with a p99 of 972, 784 and 1,742 ms.
The table's row is the first scenario again, with the same seed, once the machine was calmer.

The logs showed a limit of the design. **A node whose disk loses one race to peers stops sharing for at least 12 s,** and for up to 138 s if it goes on losing. So a disk that would carry a quarter of the reads, but not all, may never come to share.
Whether it should keep its partners meanwhile needs an idle machine. In the simulation, such a node still read 0.93 of the keys five to seven blocks after one slow block, and 0.35 once it shared again:
`a_disk_that_has_lost_one_race_shares_as_soon_as_it_reads_again` is expected to fail.

## Not tried

No real validator asked for tails greedily, since the adversary has no such mode. That bound rests on the simulated test. Nothing ran at the peak's rate or size.
