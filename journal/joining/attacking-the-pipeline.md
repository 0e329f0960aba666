# Attacking hints, the size rule and the mempool's shares

> **Replaced.** The three designs that were attacked are gone. See [Streaming the block](../consensus/streaming.md), [One limit on blocks](../consensus/block-limit.md) and [Credit, lanes and a queue for each client](../mempool/credit-and-lanes.md).

- **Decision.** A hostile review made eight attacks that took capacity from the chain or from a joining node, and we
  removed the cause of each. Most had the same form: a rule adapted to a measurement that the attacker could influence.
  No attack gave a wrong answer or lost data.
- **Main figure.** In the worst attack, four addresses that paid nothing left only 1,385 of 5,000 transfers a second
  final. Now 4,961 are.
- **Status.** Current. [Some weaknesses remain](#what-remains). A stranger's requests to slow disks, which did no harm
  here, [did harm later](../network/paying-for-the-disk.md).

Each run was made once, on one shared machine of 32 cores at a load average of 35 to 160, with nodes not pinned to
cores. A leader keeps one queue, or *line*, for each peer that forwards transfers to it, and picks a list of
*candidates* for its block from those lines in turn. *Junk* is transfers that never apply. [Hints](hints.md) are the
keys that a leader announces before its block, and the *fill* is a joiner's background download.

| Attacker | What it did | Before the fix | After the fix | Regression test or scenario |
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

We knew that junk gets an equal share of a block for each address that sends it. But that is a share of the size limit,
and [the limit](../consensus/block-size-rule.md) is one and a half times a recent block. Junk took eight ninths of the candidates, so
the blocks held only 1,177 transfers, and the limit never rose. Fees do not help, since a transfer that never applies
pays none. **Honest transfers need over two thirds of a full list of candidates, or the limit falls.**

| Option | Why not |
|---|---|
| Refuse a distant nonce when a batch is sampled | It would stop the scenario and not the attack. Rivals for one nonce, or a chain of overdrafts, look good one by one |
| Read every forwarded transfer's account | Each path would be read twice, even with no attack |
| Let small early blocks leave the limit alone | The limit would be 40,000 on machines that have never shown they can do it |
| Blame an address whose transfers failed | A leader of 300 meets each address once in five minutes, so new addresses would cost the attacker little |
| Credit an address for each transfer that became final | One paid transfer, sent to all 300 leaders, would earn credit at each |
| **After junk, give each line the share of the leader's last block that it filled** | Chosen. Only a transfer in that leader's own block earns anything, and the number of addresses does not matter |

We only reasoned about all but the last option. The usual shares, which are equal or by backlog, remain at an eighth of
their weight. Junk then takes a fifth of the candidates, so the leader tries a quarter more candidates than its limit. A
leader that has met no junk for 3,600 blocks does not use the rule, because it serves a node that is suddenly busy worse
than [sharing by backlog](../mempool/mempool-backlog.md) does.

## Two ways to keep one transfer out

Both attacks need only that the list of candidates is full, and junk can fill it.

- A line's turn went to the lowest nonce that the sender had in any line. If the mempool did not know that sender's
  nonce, this could be a transfer that the attacker had copied from an old block. The entries of such a sender now keep
  their own turns, and are sorted afterwards.
- A transfer belonged to the line that brought it first. A faulty leader receives transfers before the leaders after it
  do. It could forward them to those leaders at the end of its own long line. Now a line that brings the same transfer
  later holds a copy. Our first idea was to move the entry to the shorter line, but the attacker can then take it back.

## A late block made its child late

The size rule counted a block as late if it followed its parent's proposal by over 1.2 s. A leader can announce its
block on time and send it two seconds later, and so it spoiled two of the rule's samples and not one. The rule takes the
best of four samples. With a third of the leaders faulty at random, all four were then spoiled for 18% of the blocks,
where we had expected one in 81 (computed). With faulty and honest leaders alternating, they always were. A child
block's time now counts only from 0.75 s before its parent was notarized.

The same delay made every node's vote late, and each node took that for a sign of its own overload. Joiners slowed their
fills, and servers cut their budgets for serving. A wait for the block, its parent or the quorum now counts as load up
to 300 ms. Beyond that it counts only as far as the two proposals before it had to wait too. A slow link is therefore
noticed two blocks later than it was. A node's own work counts at once, as before.

**Leaders that send no block at all do not shrink the blocks.** With two of seven doing so (`attacks/leaders-stall`),
the chain made 0.70 blocks a second and carried 14,904 of 15,000 transfers a second, in blocks of up to 39,153. A
transfer was final after 1.6 s at the median and 3.6 s at the 99th percentile. After [blocks were made to grow
gradually](../consensus/slow-start.md) (`b251533`), another run carried the same load at 2.6 and 6.7 s.

## False hints silenced the honest servers

A leader's quota lets it hint four times a block's keys. That overloads a disk that needs 300 ms for one block. Every
honest node then asks its peers for the paths as well, and the faulty peer answers first, since it has read those keys
in advance. A node that had switched from its disk to its peers [read for nobody else](slow-disks.md), for up to 128 s.
So joiners lost their honest servers.

Such a node now reads up to 32 keys at a time for a node that lacks them. Each key costs 4 ms of its budget for serving,
which is shared fairly among the callers. It would not be enough to judge the disk separately for hints and for blocks.
A large block with a wrong root has the same effect, and is just as cheap to make.

## A forged block filled a joiner's link

A joiner asked for the paths of any proposal while it was still checking the signatures. A block of 40,000 forged
transfers between random accounts costs its leader nothing, and has 13 times the keys of a block of 3,000. Full nodes
refused it within 0.4 s, and the next leader went on. But the joiner's 200 Mbit/s link was still busy, and the joiner
also stored what arrived. Its state grew to 463 MB in a minute, against 129 MB now. With 50 ms between the nodes its
votes were just in time (921 ms at the 99th percentile), and with 150 ms a fifth of them were late.

| Option | Assessment |
|---|---|
| Check the signatures first, or a sample of the senders | Reasoned. One funded key can sign for 40,000 recipients, under a wrong root |
| Cancel the fetch when the view fails | Reasoned. All requests have gone out by then |
| Make size a rule of validity | Reasoned. Validators know different recent blocks, so they could disagree |
| **Wait for the quorum's votes if more keys are lacking than twice a recent block has** | Chosen. Keys that hints have brought do not count, and a complete node never waits |

Only notarized blocks now count as recent, both here and for the quota of hints. Otherwise a leader could double that
figure in each turn with valid blocks that it never lets become final. The price is that an honest block which is over
twice the recent size, and was not hinted, fails if the quorum needs a joiner. The size rule then makes the next one
smaller.

## Peers could feign a queue, or hide one

The fill measures the queue on its link by the median delay of five small probes. Each probe went to the peer that got
the next request, and nearby peers that claim to be idle get most requests. By delaying their probes, such peers made a
fill 2.3 to 3.3 times slower in the simulation. By reporting the time in the queue as their own processing time, they
let the queue grow, and a query's median rose from 127 to 199 ms. With all peers probed in turn, those figures are 1.15
times and 137 ms.

## What held

Three attacks were run and did no harm.

- **A flood of hints**, by two leaders of seven, left every vote of a joiner with no state on time (385 ms at the 99th
  percentile, with 50 ms between the nodes; 695 ms with 150). With forged blocks as well its votes from duty on were
  still on time, but only just (970 ms). The chain then made 0.63 blocks a second, and 94.9% of the window's transfers
  became final within it, against a limit of 95%.
- **A stranger's requests for random paths**, to disks that do 6,000 operations a second (`attacks/cold-paths`), raised
  the 99th percentile of finality from 1.2 to 1.5 s. Serving is charged CPU time and not reads, and the lab's slow disk
  has no deep queue, so a real one may fare worse.
- **All at once.** Two colluding validators of seven sent wrong roots, two blocks in one view, late and forged blocks,
  false hints and false state. Meanwhile, nodes whose newest state was not yet written lost power or stopped cleanly,
  and one was paused until its peers had pruned its state. At last all five honest validators lost power. The checker
  found no wrong answer among 36,899, and no lost block. It did find one vote that was 20 ms past its deadline, which
  delayed a joiner's return to duty to 34 s. That vote waited for the pieces of its block, at a time when one node
  waited 2.5 s for cores. We did not establish the cause.

We also read these parts for an attack, and found none:

- **Paths in memory.** Entries are chosen by height and by 8 bytes of a key, and either can be made to collide. But
  `Fragment::gather` takes a node only by its hash, so a wrong choice costs a second load.
- **The backlog and jumps.** Versions are equal by height and root, so a block that was executed twice, or on a parent
  that was later jumped to, can still be stored. A clean stop and the writer share one lock.
- **The log and the cache of cells.** A payer cannot forge a header in the store's log. A payment controls at most 48
  consecutive bytes there, and a header has 117. A cached cell is hashed like any other.
- **Mending.** A rebuilt subtree must have its trusted hash. After two lies about a subtree it is fetched whole, which
  is the most that lies can cost.
- **The cache of signatures** is keyed by a salted hash of all of a transfer's bytes, and remembers only whole batches
  that held.
- **Fees, governors and the switch of protocol.** The leader's choice and the execution share one function for fees. A
  validator's readiness is signed for one change on one chain, apart from its votes.
- **The trusting period.** Only the newest set's blocks renew it, and a faulty leader's timestamp adds an hour at most.
- **The stream of payments.** It never steps over a block, and the verifying client checks whole blocks. We did find
  that one node could hold a client back with old or slow answers, which `9796b5f` and `c8a8cd1` fix.
- **Polls.** Validators sign only the hash of a list of 32-byte nonces, and a reply's size is now checked before it is
  passed on.

## What remains

- The order of leaders follows from the keys and the epoch's number, so colluders can choose their places in one epoch.
  Four late blocks in a row still lower the limit.
- A leader that withholds its block from the next leader alone makes that one fetch it. We estimate that the child is
  then up to 0.3 s late, and did not measure it.
- Junk that stays under a quarter of a leader's candidates is not noticed, and counts against its limit.
- After all validators have restarted, one that votes late on purpose holds the growth of blocks to about 4% a block
  (computed).
- A joiner that has yet to see a notarized block fetches for a proposal of any size.
- An attacker who has 16,384 old transfers of one sender can use up that sender's limit at a leader that has not seen it
  pay lately.
- A faulty validator that forwards the honest transfers that it has seen takes the credit for them, at the expense of
  all honest peers alike.

None of these attacks was run at 1.5 billion accounts, or among more than seven validators.
