# A backlog kept a joiner off duty

> **Replaced.** No block is held back any more. See [Blocks follow the quorum's pace](../../consensus/quorums-pace.md).

**Behind a halt of 15 s, a joiner on 50 Mbit/s took 16 to 31 s to come on duty, where P19 allows 15.** A validator that is incomplete or late
now tells the leaders a size, its *wish*, and they keep to it within two bounds.

**Who found it.** [Our own runs](../../consensus/block-limit.md#the-comparison). A review then found that six scenarios had lowered the limit on blocks, which hid it. They have the default again.

**The cause.** Blocks grew to what a quorum could take, and the joiner is not in that quorum. At `c242aed4` the four after the halt had 8,000 to 21,000 transfers.
The joiner cast its first vote after 15 s, and was on duty after 31. [Earlier attempts](../../joining/behind-a-backlog.md) all worked on the joiner, but no joiner gets such a block and its paths through that link in a second.

## The fix

It brings back a smaller [flow control](../../consensus/flow-control.md). That had held a large chain at its floor for good, since every validator had a window, and aimed at votes of 0.35 s.

- **Few have a wish:** a validator that is incomplete, and one whose last four votes were late, until 40 are on time. Votes of under 0.4 s let the wish grow by up to a fifth, and one of over 0.6 s shrinks it.
- **The floor** is 1.25 times the upper tercile of the last 45 blocks. Each leader says whether it left transfers behind, and such a block is no sample, so a backlog does not raise the floor.
- **A backlog is held for 60 blocks,** and then not for 90, unless it ends first. The count is of all wishes together, since a hundred liars could take turns at one for each.

Both messages go with the keepalives, where `441817a2` ignores what it does not know. Its leaders hold nothing back.

## The runs

`scenarios/join-behind-a-backlog.toml`, on six shared cores. Half of the sets of four ran over QUIC. The first row is a release build.

| Build | First vote, s | Duty, s | The backlog is gone, s |
|---|--:|--:|--:|
| `c242aed4` | 15.1 | 31.4 | 7.5 |
| A wish that grows by up to 30% | 2.2 | 13.1 | 14.8 |
| By up to 20%, and less the slower the vote | 1.6, 2.1 | 1.6, 9.2 | 19.0 in the first |
| A wish goes to each new connection, and counts in the middle of a turn | 1.2 to 3.3 | 7.2, 8.1, 22.0, 9.1 | |
| Growth goes by the slowest of the latest votes | 1.5 to 3.7 | 3.9, 2.1, 2.2, 1.5 | 22 to 28 |

In the run of 9.2 s one leader sent 25,000 transfers, three seconds after the joiner's start. The log does not say why it lacked the wish, so the next row closes both ways that we could think of.

## Wrong guesses

- **That a quick vote shows room,** again. Votes took 0.15 s at 5,400 transfers and 1.05 s at 8,900, since reading ahead hides the cost until the link is full.
- **That held blocks can be left out of the samples.** Only honest leaders hold, so the faulty ones' samples then become the majority. In the tests' model they kept payments waiting for over 90 blocks. A held block now repeats the present estimate.
- **That eight calm blocks can end a backlog.** On paper, a load that had risen then never became the usual one, and was held again and again. It takes 16, or f + 1.

## The cost

Payments wait longer behind a backlog while somebody has a wish. One liar, or one hopeless validator, delays each burst or rise of the load by up to 60 blocks.
A joiner that comes just after those waits for the backlog's end or for 90 blocks, which misses P19. No rule can avoid both, since a slow validator and a liar send the same.

**The tests** are `the_blocks_of_a_burst_grow_by_steps_while_a_validator_is_incomplete` on real nodes, `consensus/tests/cluster/backlogs.rs`, the model in `pacing/holding/tests.rs`, which has the expected failure, and the fault run `joiner-behind-a-backlog`.
