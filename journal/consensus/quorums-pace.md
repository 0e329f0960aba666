# Blocks follow the quorum's pace, and nobody's word

- **Decision.** A block's size falls by a tenth after each proposal that took the quorum over 0.85 s, and rises after each other. Where the quorum keeps time there is no such size. Validators send each other nothing about it, and no block is held back for a joiner.
- **Main figure.** With exactly a quorum up and one member starved, a model of 300 makes 0.91 blocks a second at 97% of that member's capacity, against 0.68 at 83%. Liars that ask for small blocks take nothing, against 38%.
- **Status.** Current. It replaces the best of four views in [the limit's entry](block-limit.md), and [wishes and holding](../bugs/joining/bug-backlog-kept-a-joiner-off-duty.md). The rival, which goes by validators' reports, is in the commit "size blocks by the quorum's pace, beside a rival that goes by reports".

Code: `crates/consensus/src/pacing/block_size.rs`. Its `model.rs` and `tests.rs` are the suite, and `voting/review/pace.rs` takes the times.

## The problem

Seven rules limited a block, and this is the seventh design, so the cases came first this time. An independent reviewer (a model) had found three faults at `728ee5cb`:

- **Holding.** An honest joiner held a chain at 3,300 transfers a second in place of 16,000, and one with cores to spare cut blocks of 10,000 to about 2,000. One liar took two fifths of an overloaded chain's throughput.
- **The best of four.** With exactly a quorum of 300 up and one machine at 28%, real machines made 0.42 blocks a second. The best of four noisy samples is always too large.
- **Fixed costs.** Scaling a block by its whole time reads links and syncs as costs of each transfer, so a surge had to grow into its size.

## The candidates

| Name | Rule |
|---|---|
| Limit | The chain's limit and the leader's clock alone |
| Held | The last release: the best of four, with wishes and holding |
| Four | The best of four alone |
| Reports | The reviewer's proposal. Each validator times its own work over nine blocks, and tells the next three leaders. A block holds 1.15 times what the (n - f)th fastest can do in the time since its parent. One that has not been busy for half a second with three of the nine sets no limit, so fixed costs do not count, and nor does one that says nothing. From the fourth failed view each halves the size |
| **Steps** | The decision above |
| Both | The lesser of the last two |

## The suite

The cases are those of the earlier entries and of the holding's tests. **Every figure here is modelled, with assumed costs,** and is the mean of ten seeds. The steps were tuned on those, and the tests have three others. A bold figure missed the case's bound with at least one.
The model is kind to reports: each validator knows its own cost exactly. It is kind to steps too, since all leaders share one state.

| Case | Limit | Held | Four | Reports | Steps | Both |
|---|--:|--:|--:|--:|--:|--:|
| A surge after 20 a second: the least of ten blocks | 65,000 | 65,000 | 65,000 | 65,000 | 65,000 | 65,000 |
| The same after 2,000 a second | 65,000 | **14,285** | **14,285** | 65,000 | 65,000 | 65,000 |
| The same after 15,000, with syncs of 0.3 s | 65,000 | **34,090** | **34,090** | 65,000 | 65,000 | 65,000 |
| Machines that are alike, of 18,000 and 70,000 a second: share of the limit alone | 1.00; 1.00 | **0.85**; **0.86** | 1.00; 1.00 | 1.00; 1.00 | 1.00; 1.00 | 1.00; 1.00 |
| A needed machine of 18,000 a second: carried | 17,629 | **16,083** | 17,531 | 17,370 | 17,385 | 17,370 |
| A needed machine of 5,400 among 201 of 300 † | **0.02**; **0.01**; **0.98** | **0.83**; **0.68**; **0.06** | 0.91; **0.56**; **0.05** | 0.96; 1.00; 0.00 | 0.97; 0.91; 0.00 | 0.96; 1.00; 0.00 |
| The same, stalling at random † | **0.66**; **0.11**; **0.68** | 0.81; **0.41**; **0.27** | 0.82; **0.29**; **0.37** | 0.81; 0.89; 0.05 | 0.89; **0.74**; 0.08 | 0.82; 0.91; 0.05 |
| One of the last release among 5 of 7 † | **0.03**; **0.08**; **0.79** | **0.74**; **0.70**; **0.09** | **0.79**; **0.59**; **0.10** | **0.37**; **0.22**; **0.50** | 0.92; 0.95; 0.00 | 0.92; 0.95; 0.00 |
| A needed joiner on a thin link † | **0.00**; **0.00**; **1.00** | 0.93; **0.78**; **0.02** | 1.00; **0.71**; 0.00 | 1.00; 1.00; 0.00 | 1.00; 0.94; 0.00 | 1.00; 1.00; 0.00 |
| A needed complete validator on a thin link † | **0.00**; **0.01**; **0.96** | **0.83**; **0.80**; **0.05** | 0.98; **0.77**; **0.00** | **0.54**; **0.29**; **0.32** | 0.99; 1.01; 0.00 | 0.99; 1.01; 0.00 |
| 5 ms a transfer: failed views of 200 | **190** | **9.10** | **13.50** | 0.00 | **1.70** | 0.00 |
| A fixed delay of 1.1 s, at a load of 3,000: carried | 3,000 | 4,039 | **1,473** | 3,000 | 3,000 | 3,000 |
| A thin joiner that is not needed: share carried | 1.00 | **0.43** | 1.00 | 1.00 | 1.00 | 1.00 |
| A crash makes it needed: gap, s | halts | 3.60 | **21.26** | 4.21 | 13.53 | 4.21 |
| A burst beside a needed starved machine: gap, s | **57.28** | **7.87** | **8.40** | **6.63** | 4.13 | 3.82 |
| That machine is needed no more: size ten blocks later | 30,757 | **7,115** | 30,757 | 32,000 | 31,267 | 32,000 |
| Liars ask for small blocks ‡ | 1.00 | **0.62** | 1.00 | 1.00 | 1.00 | 1.00 |
| They boast and vote late ‡ | 1.00 | **0.62** | 1.00 | 1.00 | 1.00 | 1.00 |
| The same beside a starved machine ‡ | **0.84** | **0.76** | **0.96** | **0.54** | 0.99 | 0.99 |
| Their blocks are empty and quick, beside it ‡ | – | **0.65** | **0.90** | **0.23** | 0.98 | 0.99 |
| Their blocks are late ‡ | 1.00 | **0.60** | 0.98 | 1.00 | **0.96** | **0.96** |
| Their blocks fail ‡ | 1.00 | **0.58** | 0.99 | **0.95** | 0.97 | **0.95** |
| Late, beside a starved machine ‡ | – | **0.93** | **0.96** | **0.79** | **0.97** | **0.77** |
| Failing, beside a starved machine ‡ | **0.84** | **0.75** | **0.92** | **0.81** | **0.76** | **0.74** |

† The share of that machine's capacity that is carried; blocks a second; the share of views that fail.
‡ What honest leaders carry beside 33 liars of 100, over what they do when those are absent.

The table is of the commit with both rules, but for one later change to the steps: a small block in time raises the size only as the fourth in a row. The excuse for one late block came after it.

## On real processes

All of these ran on five cores of a busy machine, once each unless it says otherwise, so small differences mean nothing. *First steps* is the rule before a leader timed its own proposals.

| Case | Reports | First steps | Steps |
|---|--:|--:|--:|
| `model/starved.toml` with 9 of 13 hollow validators: blocks; transfers a second | 0.84; 9,200 | 0.89; 8,300 | 0.90; 9,800 |
| Its sizes, thousands, without the starved leader's | 11.5 to 12.2 | 2.9 to 23 | 6.4 to 19 |
| `join-needed-thin.toml`: drained a second; largest gap at the crash, and later, s | 12,300; 4.1; 1.5 | 12,100; 5.2; 2.3 | 11,600; 4.3; 1.8 |

The reports' run had one gap of 4.3 s, without which it would have carried about 10,000. So the starved machine's capacity is about that. In the last run the host added 12% to the nodes' work, where the model allows 10%. The model of 300 was not run.

- **Liars,** two of seven, behind a backlog at a limit of 3,000. With them absent the chain carried 2,996 a second. When they asked for empty blocks and voted late it carried 2,995. When they also sent their own blocks late, honest blocks held about 2,960, and theirs 256.
- **Beside `728ee5cb`.** With an old joiner on 15 Mbit/s, old leaders held their blocks at 1,105. Each leader that was upgraded went to the limit of 4,000, but for a few turns after a restart.
- **The reviewer's reproduction,** a healthy joiner just after the load has risen to 10,000 a second, now has blocks of 9,625 to 10,500.

### The scenarios that asked for holding

`join-behind-a-backlog` and `join-overloaded` asked that a joiner come on duty on a link that does not carry the blocks, which only slowing the chain can do. Each is now two, and `join-needed-thin` makes the thin link's vote needed.

| Scenario | Result | Limit |
|---|---|---|
| `join-behind-a-backlog`, 1 Gbit/s | Duty after 1.8 s | 3 s, where it was 15 |
| `join-overloaded`, 1 Gbit/s and a limit of 8,000 | Duty after 2.6 s, with every block full | 3 s, where it was 300 |
| `join-behind-a-backlog-thin`, four runs | Duty **16.2**, 6.5, 7.6 and 7.4 s after the backlog's end. `slow_link` after 8.1, 9.1, **10.1** and 9.1 s. 1.14 to 1.17 blocks a second | 10 s; 10 s; 0.98 |
| `join-overloaded-thin` | On duty before the backlog's end, and `slow_link` after 9.3 s. 1.00 blocks a second | 10 s; 15 s; 0.98 |

- **A first `join-overloaded` gave only the joiner a gigabit, and took 38 s.** Its paths then came over the others' links of 25 Mbit/s, which the blocks had filled, and full nodes were late too. So that chain is now overloaded by its limit.
- **In the run of 16.2 s the joiner received 64 MB for 14 MB of blocks.** The engine asks for one block by its round, its commitment and its height, and the node fetches it too. Consensus now asks for nothing else while an overdue reply fills the link.
  The fourth run has that, and its consensus fetched 10 MB of whole blocks, against about 28 in the first. It was no quicker than the two good runs, so the gain is not shown. About 35 MB still go to the paths of blocks that the joiner is too late for.
- After the third run, three missed votes in a row raise the warning too, and not only four of seven.

## Why steps

**Reports are the better rule while every report is there and true, and they fail badly otherwise.** They give steadier sizes, and know a slow validator before it is needed. But a validator can time only its own work,
so reports miss a thin link, a validator of the last release, and liars who boast and do not vote, which moves the (n - f)th rank past the slowest honest member. In those cases a third to a half of the views failed.
So reports need steps behind them, and both together gain over steps only where a machine stalls at random or a crash makes a slow one needed. That is not worth a second rule, a message, and timers around the node's work,
and it gives liars one more lever: both together did worse than steps alone beside late leaders.

The quorum's time is the (n - f)th vote itself. A liar who votes late is absent from it, and has nothing to misreport. A liar can make only its own proposal late, and steps of equal size make that a vote, which a third loses.

## What each part gains

In the model, on the starved machine among 300 unless it says otherwise.

| Part | Without it | With it |
|---|---|---|
| An aim of 0.85 s, and not 1 s | 0.81 blocks a second at 98% of the capacity | 0.91 at 98%. At 0.7 s it is 1.00 at 96%, but the chain's own votes among 300 take about that long |
| A step of 1.3 after two quick blocks | Leaders whose blocks are late leave 89% | 96% |
| Believing the second failure, if no validator is to spare | A gap of 23 s after the crash | 13.5 s |
| A step of 1.5 for an overdue block there | 0.64 blocks a second beside random stalls | 0.74 |
| Learning a delay that small blocks have too | The best of four carried 1,473 of 3,000 | All, after a dip to blocks of 1,000 |

## What failed

- **Jumping to what a quick block suggests.** Reading ahead hides a block's cost until the slowest member has a queue, so the jump overshot: 0.74 blocks a second, and 0.39 beside stalls.
- **Larger steps down than up.** Twice as large for a block that was half again too late gave 0.86 and 0.71, but a third of late leaders then left 16 to 23% of the throughput. The steps must be equal wherever a liar may be leading.
- **Leaving out a leader's own proposals,** as the old rule did. The model could not show that. On real processes, one of three leaders saw only the others' small blocks, and grew its own to 29,000, which took 2.5 s.
- **Stepping down at the first late block.** Just after a halt one block of 3,000 was late, and the next held 5,538, which is twice that less a step, with 50,000 waiting. One late block of the usual size now sets no size. That change met only the suite, and no real processes.
- **A wrong guess: that the rule must scale by the spacing of blocks.** A view opens only when its parent is notarized, so a quorum that is the limit sets the spacing itself.

## What is left

[An independent test](../runs/attacking-the-size-of-blocks.md) found that steps alone grow back too slowly, and added a leap. The figures above are from before that.

- The rule's cost at the peak on real processes is not measured. Behind a halt at the real size, one leader of three made blocks of 10,000 beside others of 38,000, and it is not known whether this rule or its link's window did that. `RUST_LOG=kestrel_node::validator=debug` shows each block's `limit`.
- A needed machine whose cost varies by a factor of 2.2 from block to block gives 0.74 blocks a second. Test: `so_does_one_that_stalls_at_random`.
- Liars whose full blocks fail take a quarter of a needed starved machine's throughput, beyond their turns. No candidate kept 95%. Test: `nor_do_their_failed_blocks_beside_a_starved_machine`.
- A needed validator that is the limit votes after about 0.85 s, so it is in every certificate and yet seldom has 30 votes in a row within a second.
- A delay of over 0.85 s that no smaller block ends first takes blocks down to 1,000, for about 25 blocks. Test: `one_slow_validator_does_not_lower_the_load_while_a_third_is_down`.

## A bug that this found

A validator of `728ee5cb` tells all others why its block ended, on the channel of the keepalives. From view 128 on that message has four bytes, as a keepalive has, and was read as one: its sender then seemed complete and not signing until it next spoke. This is by reading. The kind is now checked.

## The rule in detail, at `fae65c84`

Each validator times every proposal until its notarization. If that took over 0.85 s, the validator's own next block is [smaller by a step](quorums-pace.md) of a tenth,
and otherwise larger, so behind a backlog the quorum's slowest member is just kept busy. Steps begin at twice the largest recent block, though not for one late block of the usual size, and where the quorum keeps time there is no such size at all.
From the fourth failed view in a row, or the second if no validator is to spare, each cuts the size to half or less. So a limit that is too high slows the chain, and does not halt it.
Until two such runs of late proposals have come close together, each timely one [allows two to four times its size](../runs/attacking-the-size-of-blocks.md), so neither an outage nor late leaders keep blocks small.
