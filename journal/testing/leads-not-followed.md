# Leads that nobody has followed

**These are the suspicions, unexplained failures and untried cases that were left after the fixes since `441817a2`.** None has been
shown to be a bug, or shown to be none. What is known to be broken, by a run or by reading, is in [the known issues](../../docs/known-issues.md).

They come from independent testers (models), from reviews of the code and from the work on the fixes. The machine was often overloaded,
so times are rough. [The testers' libraries](../../checker/reproductions/README.md) are the quickest way to try one on real processes.

## May lose data, pay wrongly or answer wrongly

| Lead | Basis | To try |
|---|---|---|
| The model check of the fence has only f = 1 | Read | Enlarge the model |

An independent review (a model) followed five more. Three concerned abandoned blocks, and ended with [the recipe that made those](../recovery/one-chain-id-one-history.md). "Not final yet" of a final payment was
a bug, and [is fixed](../clients/poll-rule.md). The victim in `one-liar-stale.toml` is not starved from its start: it answered 201 queries before its cut, and refused all 1,070 after the first 5.5 s.

## Seen, and not explained

| What was seen | What is known |
|---|---|
| In CI, a validator that `a_process_whose_hung_disk_has_halted_the_chain_gives_way_to_its_twin` never stops logged `stopping` with no error, so the test had no quorum | Once, on a shared host. That is how a stop by a signal looks, and its sender is unknown |
| After a primary's machine vanished, 3 of 25 promotions took 10 to 18 s | The host was overloaded. [26 later ones](../bugs/network/bug-port-that-drops-calls.md) took at most 6 s |
| In `restarted_peer_forgets_its_lease.py`, the twin that nobody can dial once took 14 s to sign, and once had not signed after 40 s | Not traced. 15 later changes took at most 7.1 s |
| One storm of damage missed its limit of 240 s, with its best node at a fill of 0.65 | Overloaded, and not repeated. A slow roll is followed by a rest ten times as long |
| One run of a reproduction failed in its setup, since "the chain did not grow" | It shared its cores with builds, and passed without them |
| With the seeds 101 and 102 of the drawn disaster, a paused node vanished with no line in its log | Both within seconds of the end of the shell that had started them. Each passed twice later |
| Four validators under load made no block after the 32nd, before any fault | One control of `restarted_leaders_hold_blocks.py`, which kept no logs. The host was overloaded at times, and [a lack of threads would do it](forcing-old-failures.md#the-halts-near-height-30) |

These are older. A later pass explains none of them.

- `just-complete` [stood still near height 30](../recovery/checking-the-new-recovery.md) before any fault, on starved cores. A test of `lost_state` halted once.
- Among 300, `true-margin` [failed 1,209 and 802 times](../runs/separate-machines.md). The fixes never ran at that size. About 96 others fit [lost packets](forcing-old-failures.md#the-margin-among-300).
- `stranded-vote` (seed `e40d24c6`) and `voters-away` (`77c9d358`) failed once, and pass with those seeds at `c8a741eb`.
- Polls [collapsed](../chain/polls-without-seats.md) on an overloaded machine with 300 validators and 700 followers.

## May cost time

- With a delay on its links, one network of 22 had not reached block 13 on all nodes after two minutes, on an overloaded machine. Without the delay it ran.
- `validator begin` says that a copied home may begin, although the node then counts its disk as lost. Probably the original's mark is still in memory.
- After an answer whose height retired keys made up, Rust's payer may wait for the next height until its timeout. This was read, and not run.
- `last-holder-rots` can break `keeps-state` if its unharmed node stops one block early and [jumps while it is incomplete](../bugs/recovery/bug-whole-node-jumped-over-one-block.md). One of four forced runs did.
- After a restart behind a backlog, the recalled load may be that of full blocks, so that none is held back for a joiner. Two tries were inconclusive.
- A roll counts the fill's gains as its own, so a fast fill may fail to end a useless roll. This was read, and not run.
- Beside a dripping liar, a high load on a small state [can keep a node from rolling](../bugs/recovery/bug-drip-ended-a-roll.md), since its fill never counts as standing still.
- Among 300, a round of probes of state ports takes 150 s. Two validators that are cut off from each other only there might both pass a gate.
- `halt-under-load` missed its 3 s at p99 with 3.65 s, once, on shared cores. The leader's window now starts smaller.
- Behind nginx with a paused node, one `send --once` ran for over 200 s.
- `to_restore` can name keys for a while before [the wider search](../bugs/recovery/bug-pieces-beyond-the-working-set.md) finds them.
- Old headers, and paths that queries store, are outside the allowance of room on the disk.
- How fast a closed port shows in the margin of 300 validators [was not measured](../bugs/operating/bug-margin-could-be-wrong.md).
- The store logs no warning of write errors that it survives.
- In a half upgraded network, a path that limits the rate of UDP stayed slow.
- A voted block has one copy on each disk. If every voter loses it and keeps its votes, the chain should wait for ever.
- `SECURITY.md` reckons with full blocks of 5.8 MB, but the largest limit on blocks makes them 9.4 MB.
- quinn closes a connection with over 1,024 gaps in a stream, which scattered loss on a long, fast link might reach.
- A roll of 1.5 billion accounts is calculated at 25 minutes or more, and never ran.
- In one run of three, near height 1,050, a partial node on a full disk kept its old file of blocks through three starts, with no warning. The log was not kept. Probably it kept the newest 240 blocks for the proofs of its states.
- Among 22 validators on three busy cores, three new blocks took 19 to 36 s after twelve were killed or paused, four times. No run on idle cores was made.

## Not tried by the testers

- **The core:** protocol 1 with empty accounts, XFS, a file system without birth times, a whole disk that fails its reads for a while, and sets of over 20 under damage.
- **Failovers** in sets of over four, or from a primary on `441817a2` to a standby of this build.
- **Operation:** real systemd, Docker and Kubernetes, and the alert rules in Prometheus.
- **The last check of a record against the promises** found 42 of 187 held, 61 held as far as they were checked, and 13 broken. It left out 71, among them the real size, power cuts, switches of protocol, bounds on memory and `validator move`.

## Causes that a review expects to breed more bugs

- **Work done ahead shares one slot with the real work:** `Relay::coming` and the mempool's round. Each was safe while "ahead" meant the next view of the same epoch.
- **Constants hide whole paths from small runs:** `SPARSE_CELL_DEPTH`, `MANY_TRANSFERS` and `RECENT_BLOCKS`.
- **Tests check overflow and `debug_assert`, and a release does neither.**

## From the limits and the clients' fixes

- About 600 validators behind one address may exceed its rate of datagrams.
- A slow run of 410s may shrink a client's portions, which never grow while replies take over 2.5 s. Three long lists from nodes of `441817a2` passed a tester's time limits.
- The TypeScript client bounds its requests only at a proxy that sends `Server`, which a browser probably cannot read across origins.
