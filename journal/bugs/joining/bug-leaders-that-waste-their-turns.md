# Leaders that waste their turns keep a joiner off duty

- **Decision.** A leader whose slices have come to nothing [is not read ahead](#with-slices), and [has little relayed until it proposes](#relays-hold-back).
  Neither skipping such leaders nor ignoring their hints had put the joiner on duty.
- **Main figure.** Beside two such leaders of seven, a joiner on 50 Mbit/s was not on duty within 75 s. It now takes 8 s with two seeds, and 37 s with a third, against a limit of 15.
- **Status.** [The rest](#what-remains) is still among [the known issues](../../../README.md#known-issues).
  The first runs had hints, which have since given way to [slices](../../consensus/streaming.md).

## How it showed

In `scenarios/attacks/leaders-waste.toml`, two leaders let their turns time out and flood hints, at 2,500 transfers a
second. In the audit of `59d6e77` the joiner was not on duty in two runs of two. With [the new rule for the size of
blocks](../consensus/bug-blocks-grow-behind-a-backlog.md) it took 13 s, 17 s and over 75 s, against a limit of 15 s.

## The cause

The chain then makes 0.67 blocks a second, so the honest blocks must hold 1.5 times the load, and the false hints share
the joiner's link. Smaller blocks would turn the load away.

## What we tried

We tried two cures in that scenario, with seven nodes on three cores, seed 1, and one run for each figure.

**Not waiting for them.** The best that any rule for skipping leaders could do is that their turns cost no timeout. To
measure that, we had the two leaders pass their turns at once. We also tried the answer that they would have, which is to
propose valid blocks with no transfers.

**Not reading their hints.** We built a rule that ignores a leader's hints for one turn if its last ones named over 8,192
keys, and over 16 for each transfer of its block. That excludes no leader, and costs an honest one little.

| The two leaders | The others | Blocks a second | The joiner was on duty after |
|---|---|--:|---|
| Time out, and flood hints | As they are | 0.74 | Not within 75 s |
| Time out, and send no false hints | As they are | 0.79 | 3.4 s |
| Pass at once, and flood hints | As they are | 1.03 | 25 s |
| Propose empty blocks, and flood hints | As they are | 0.97 | Not within 75 s |
| Time out, and flood hints | Ignore those hints | 0.78, 0.76 | Not within 75 s, and 13 s |
| Propose empty blocks, and flood hints | Ignore those hints | 0.85 | Not within 75 s |

So a perfect skip restores the pace of blocks, but the joiner still misses its 15 s. The flood matters more than the
lost time. It is about 4 MB each time, which takes two thirds of a second of the joiner's link whether or not it is read.
A rate limit that stopped it would also stop a full block, which is 5.8 MB.

No rule for whom to skip can close this. A leader that proposes an empty block takes a block time and carries nothing,
yet it looks the same as [an honest one that is slow](../../mempool/slow-leaders.md), or that no transfers have reached. If that were
punished, it could fill its blocks with valid transfers of its own, which look the same as any load. Either way the other
leaders must carry all the honest load in their turns. Besides, the engine skips only a leader that it has not heard
from. To make it skip another, a validator would have to drop that leader's votes, and liars who had spoilt an honest
leader's turn could then take it out of the quorum.

## With slices

A review of the code found that the expected failure of this entry had been deleted, and that slices let a leader cause more reads than hints had. We ran the scenario
again at `c8a741eb`, with a log of each load. Each flood made the joiner fetch 32,000 paths, in eight batches that took up to 2.3 s each. They went on after
their view had failed, and shared the link with the next honest block's.

Two rules now bound that:

- The reads for a view that ends with no notarized block are cancelled.
- A node counts the transfers that it has read on each leader's word, less those of that leader's notarized blocks. Above 4,096 it reads nothing ahead for that leader.
  A debt is used in place of strikes, since a leader could get round those by making every second block a true and empty one.

One run each, with seed 1, on a busy machine:

| Build | The two leaders | The joiner's votes in 75 s | Late ones | Queries refused | Duty |
|---|---|--:|--:|--:|---|
| `c8a741eb` | Time out and flood | 1 | 1 | 36% | None |
| Both rules | Time out and flood | 30 | 13 | 10% | None |
| Both rules | Only time out | 47 | 1 | 0% | 3.9 s |

The rules were not timed apart. **The scenario still failed.** By calculation, a flood's own bytes take that link 1.5 s: 4.6 MB, twice over, since in a set of seven each validator is sent all pieces.
The honest blocks after two wasted turns had up to 19,000 keys, which took it over a second more.

**The cost.** An honest leader whose turn of over 4,096 transfers fails is not read ahead in its next turns, until those have carried about as many. Votes on those blocks come later. That was not measured.

## Relays hold back

A joiner cannot refuse what others send it, so the cure is with them. Of a leader in debt, a relay passes on the bytes of 4,096 transfers in a view, and the rest once it has seen the proposal.
Nobody asks for those pieces before. A joiner knows of no debt and does ask, so it is noted and served with the rest. A flood now costs each link only the leader's own piece, a sixth of what it did.

We had meant to try one window of bytes over all requests for paths. The log showed that this could not help: by then the joiner fetched nothing for the floods. Their pieces alone made its own turns fail, and the block after
those had up to 11,900 transfers.

On a development build and a busy machine, seed 1 was on duty after 12.9 s while relays still answered the joiner at once, and after 8.1 s with the whole rule. **Seed 2 still fails,** with 60% of votes on time. Each is one run.
With that seed the two leaders follow each other, and the next block has about 9,000 transfers where the others have 2,000. Once leaders held blocks back for a joiner (`38098724`), it had at most 4,900. Seed 2 then took 36.8 s, as two
more votes took 1.2 and 1.3 s after its first blocks, and seed 3 took 7.9 s. Three other networks shared their cores.

**The cost.** An honest leader in debt has most of a large block relayed after its proposal, so its votes come later by a hop and the time for those bytes. That was not measured. Blocks of under 4,096 transfers, as on thin links, are not held.
No message changes. Relays on an earlier build pass on everything.

## What remains

- **A leader can propose its junk.** All must then receive it, since only the whole block shows that it is invalid. We considered refusing a large block of a leader in debt. But an honest leader on an earlier build knows no such limit, so
  under a high load it would never pay its debt off. Debts also differ from node to node. And the leader could send valid transfers of its own, which no rule tells from load.
- **The block after a failed turn holds the load of both,** and is sent at once. In `split-slices.toml`, which had once taken 77 s, the two slices fail most of that leader's turns, and the next block had up to 32,000 transfers. Three of the four slowest votes after
  duty were on those. In one run of the unfixed `c242aed4`, with 5 million accounts, they took up to 671 ms and duty 5.95 s, so we did not reproduce that miss.
  As written, one run of `b58fc4c0` on seven busy cores was on duty after 3.8 s. **It still failed:** one vote of 99, on such a block, took 1.1 s.

## The block after a failed turn

At `c3895d9d`, seeds 1 and 2 of `leaders-waste.toml` passed, with duty after 11.3 and 10.4 s. Each ran once, on four busy cores. The worst late votes of each kind were on the joiner's first blocks, which were held at about 3,100 transfers.
So wishes do bound that block, but only for a while. Each failed turn leaves a small backlog, and all of those count towards the same 60 held blocks, since no 16 calm ones come between.
In the tests' model, with one failing leader of seven, view 148 then has the load of two turns, and the joiner's vote is late. `split-slices.toml` needs more cores, and was not run again.

We tried to start that count anew whenever such a backlog has gone:

| The count starts anew after | The late vote | Beside liars |
|---|---|---|
| Any block that leaves nothing behind | Gone | Three tests fail: their empty blocks have a backlog held for ever |
| f + 1 such blocks in a row | Gone | All tests pass. But if one liar of four is next to an honest leader that no transfers reach, a fourfold rise of the load leaves 11 million waiting after 3,000 blocks, against 105,000 |

A leader's word that it left nothing behind does not show that a backlog is gone, even if it is true. Both rules trade a late vote for a hold with no end, so neither was kept.

## The tests

`a_leader_whose_slices_came_to_nothing_is_not_read_again`, `the_reads_for_a_view_that_fails_are_cancelled` and `a_joiner_is_spared_the_floods_of_a_leader_that_the_others_know`, in `consensus/tests/cluster/slices.rs`. Each has a planted bug.
`scenarios/tests/split-slices.toml` has both attacks on real processes, with no limit on time. `a_leader_in_debt_cannot_fill_every_link_by_proposing_its_junk` and `a_leader_whose_turns_all_fail_makes_no_vote_of_a_joiner_late` are expected to fail.
