# Attacking hints, the size rule and the mempool's shares

**No attack gave a wrong answer or lost data, but eight took the chain's capacity or a joiner's, and each cause was removed.**
In the worst, four addresses that paid nothing left 1,385 of 5,000 transfers a second final. Now 4,961 are.
Most had one form: a rule learned from a measurement that the attacker could make for it.

Runs are on one shared machine of 32 cores at a load average of 35 to 160, unpinned, one run each.

| Attacker | What it did | Before | Now | Kept as |
|---|---|---|---|---|
| A stranger with four funded keys | Forwarded transfers that never come due | 1,385 of 5,000 a second final, p99 34 s | 4,961, p99 2.9 s | `attacks/junk-shrinks-blocks` |
| The same | Added one old transfer of a victim | The victim's new one was never a candidate | It keeps its turn | a test of `pool` |
| A validator | Passed the transfers that it was sent to later leaders, behind junk | They were never candidates | They have a turn in each line | a test of `pool` |
| A third of the leaders | Announced a block and sent it 2 s later | A size limit of 2,375 in the rule's model | 40,000 | a test of `block_size` |
| Two leaders of seven | The same, 1.5 s later | A joiner's fill had 6 to 32% of its cores | All of them, from its fourth second | `attacks/leaders-late`, a test of `duty` |
| One validator | Gave false hints, and served only complete nodes | A joiner answered 19 of 60 queries | 60 | the simulation `slow_disks` |
| Two leaders of seven | Proposed 40,000 forged transfers | A joiner cast 81% of its votes on time, and was never on duty | All on time | `attacks/leaders-junk` |
| Three peers of nine | Drew the fill's chunks, and lied to its probes | A fill took 28.7 s in place of 12.6 | 14.9 s | the simulation `fill` |

## Junk shrank the blocks

It was known that transfers which never apply get an equal share of a block for each address. But that is a share of the size limit, and [the limit](block-size-rule.md) is one and a half times a recent block.
Junk took eight ninths of the candidates, the blocks held 1,177 transfers, and so the limit never rose. Fees do not help, since such a transfer pays none. **Honest transfers need over two thirds of a full list of candidates, or the limit falls.**

| Option | Why not |
|---|---|
| Refuse a distant nonce in the sample at the door | It would stop the scenario and not the attack. Rivals for one nonce, or a chain of overdrafts, look good one by one |
| Read every forwarded transfer's account | It gathers each path twice, with no attack at all |
| Let small early blocks leave the limit alone | The limit would be 40,000 on machines that have never shown they can do it |
| Blame an address whose transfers failed | A leader of 300 meets each address once in five minutes, so new addresses would cost the attacker little |
| Credit an address for each transfer that became final | One paid transfer, sent to all 300 leaders, would earn credit at each |
| **After junk, give each line the share of the leader's last block that it filled** | Chosen. Only a transfer in that leader's own block earns anything, and the number of addresses does not matter |

All but the last were only reasoned. The usual parts, equal and by backlog, remain at an eighth of their weight. Junk then takes a fifth of the candidates, so the leader tries a quarter more than its limit. A leader that has met no junk for 3,600 blocks does not use the rule,
since it would serve a node that is suddenly busy worse than [the backlogs](mempool-backlog.md) do.

## Two ways to keep one transfer out

Both need only that the list of candidates is full, which junk makes it.

- A line's turn went to the lowest nonce that the sender had in any line. For a sender whose nonce the pool did not know, that could be a transfer copied from an old block. Such a sender's entries now keep their own turns, and are sorted afterwards.
- A transfer belonged to the line that brought it first. A faulty leader is sent transfers before the leaders after it are, and could put them at the end of its own line at each of those. A later line now holds a copy.
  Moving the entry to the shorter line was our first idea, but the attacker can then take it back.

## A late block made its child late

A block counted as late if it followed its parent's proposal by over 1.2 s. A leader can announce its block on time and send it two seconds later, so it spoiled two samples and not one.
The rule takes the best of four. With a third of the leaders faulty at random, all four were then spoiled for 18% of the blocks, and not for one in 81 (computed). With faulty and honest leaders in turn it was always so.
A child is now charged only from 0.75 s before its parent was notarized.

The same delay made every node's vote late, and each took that for a sign of its own load: joiners cut their fills and servers their budgets. A wait for the block, its parent or the quorum now counts
up to 300 ms, and beyond that only as far as the two proposals before it waited too. A slow link therefore shows two blocks later than it did. A node's own work counts at once, as before.

**Leaders that send no block at all shrink nothing.** With two of seven doing so (`attacks/leaders-stall`), the chain made 0.70 blocks a second and carried 14,904 of 15,000 transfers a second,
in blocks of up to 39,153. Finality was 1.6 s at the median and 3.6 s at the 99th percentile. Once blocks had to earn their growth (`b251533`), another run
carried the same load at 2.6 and 6.7 s.

## False hints silenced the honest servers

A hint of four times a block's keys is within its quota, and makes a disk late that needs 300 ms for a block. Every honest node then races its peers, and the faulty one wins, since it has read those keys in advance.
A node that had turned to its peers [read for nobody](slow-disks.md), for up to 128 s. It now reads up to 32 keys at a time for a node that lacks them. Each costs 4 ms of its budget for serving, which is shared fairly among the callers.
To judge hints apart from blocks would not do: a large block with a wrong root has the same effect, and is as cheap.

## A forged block filled a joiner's link

A joiner asked for the paths of any proposal, while it checked the signatures beside that. A block of 40,000 forged transfers between random accounts costs its leader nothing, and has 13 times the keys of a block of 3,000.
Full nodes refused it within 0.4 s and the next leader went on, but the joiner's 200 Mbit/s were still busy, and it also stored what came: its state grew to 463 MB in a minute, against 129 MB now.
With 50 ms between the nodes its votes were just in time (921 ms at the 99th percentile), and with 150 ms a fifth were late.

| Option | |
|---|---|
| Check the signatures first, or a sample of the senders | Reasoned. One funded key can sign for 40,000 recipients, under a wrong root |
| Cancel the fetch when the view fails | Reasoned. All requests have gone out by then |
| Make size a rule of validity | Reasoned. Validators know different recent blocks, so they could disagree |
| **Wait for the quorum's votes if more keys are lacking than twice a recent block has** | Chosen. Keys that hints have brought do not count, and a complete node never waits |

Only notarized blocks now count as recent, also for the quota of hints. Otherwise a leader could double that figure in each turn with valid blocks that it never lets become final.
The price is that an honest block which is over twice the recent size, and was not hinted, fails if the quorum needs a joiner. The size rule then makes the next one smaller.

## Peers could feign a queue, or hide one

The fill measures its link's queue by the median of five probes, and each probe went to the peer that got the next chunk. Near peers that say they are idle get most chunks. By delaying their probes they made
a fill 2.3 to 3.3 times slower in the simulation. By claiming the queue's time as their own they let it grow, and a query's median rose from 127 to 199 ms. With all peers probed in turn, those figures are 1.15 times and 137 ms.

## What held

Three attacks were run and did no harm.

- **A flood of hints**, by two leaders of seven, left every vote of a joiner with no state on time (385 ms at the 99th percentile, with 50 ms between the nodes; 695 ms with 150).
  With forged blocks as well its votes from duty on were still on time, but only just (970 ms). The chain then made 0.63 blocks a second, and 94.9% of the window's transfers became final within it, against a limit of 95%.
- **A stranger's requests for random paths**, to disks that do 6,000 operations a second (`attacks/cold-paths`), raised the 99th percentile of finality from 1.2 to 1.5 s.
  Serving is charged CPU time and not reads, and the lab's slow disk has no deep queue, so a real one may fare worse.
- **All at once.** Two colluders of seven sent wrong roots, twin, late and forged blocks, false hints and false state. Meanwhile nodes with unwritten states lost power or stopped cleanly, one was paused
  beyond the window, and at last all five honest ones lost power. The checker found no wrong answer among 36,899 and no block lost. It did find one vote 20 ms past its second, which put a joiner's return to duty
  at 34 s. That vote waited for its block's pieces while a node waited 2.5 s for cores, and we did not establish the cause.

These were read for an attack, and none was found.

- **Paths in memory.** Entries are chosen by height and by 8 bytes of a key, and either can be made to collide. But `Fragment::gather` takes a node only by its hash, so a wrong choice costs a second load.
- **The backlog and jumps.** Versions are equal by height and root, so a block that was executed twice, or on a parent that was later jumped to, can still be stored. A clean stop and the writer share one lock.
- **The log and the cache of cells.** A payment controls at most 48 bytes in a row of a frame, and a slice's header has 117. A cached cell is hashed like any other.
- **Mending.** A rebuilt subtree must have its trusted hash. Two lies about a chunk make it be fetched whole, which is the most that they cost.
- **The cache of signatures** is keyed by a salted hash of all of a transfer's bytes, and remembers only whole batches that held.
- **Fees, governors and the switch of protocol.** The leader's choice and the execution share one function for fees. A validator's readiness is signed for one change on one chain, apart from its votes.
- **The trusting period.** Only the newest set's blocks renew it, and a faulty leader's timestamp adds an hour at most.
- **The stream of payments.** It never steps over a block, and the verifying client checks whole blocks. We did find that one node could hold a client back with old or slow answers, which `9796b5f` and `c8a8cd1` mend.
- **Polls.** A level is a list of 32-byte nonces under its own hash, and a reply is now bounded before it is passed on.

## What remains

- The order of leaders follows from the keys and the epoch's number, so colluders can choose their places in one epoch. Four late blocks in a row still lower the limit.
- A leader that withholds its block from the next leader alone makes that one fetch it. We reckon that the child is then up to 0.3 s late, and did not measure it.
- Junk that stays under a quarter of a leader's candidates is not noticed, and counts against its limit.
- After all validators have restarted, one that votes late on purpose holds the growth of blocks to about 4% a block (computed).
- A joiner that has yet to see a notarized block fetches for a proposal of any size.
- Whoever has 16,384 old transfers of one sender can fill that sender's places at a leader that has not seen it pay lately.
- A faulty validator that passes on the transfers it has seen takes away the credit for them, from all honest lines alike.

None of these attacks was run at 1.5 billion accounts, or among more than seven validators.
