# Faults on real processes

[docs/promises.md](../docs/promises.md) has the promises and the scenarios. This is what the first runs
found, and why the checker is built as it is.

## Bugs found

| Scenario | What happened | Fix | Test |
|---|---|---|---|
| `skew` | Two clocks of seven were wrong by two hours, and then put right. Those two never timed out again, a third had just been set back by 30 s, and the chain stood for the four minutes that we waited. The engine's timers run on the wall clock | Consensus restarts in place when that clock goes back by over 2 s | `clock.rs`, and the scenario |
| `third` | A validator came back to a halted chain and answered from height 12, although 14 had been final for 6 s. A state may trail its tip by two blocks, which is harmless only if those blocks are new | No answer until the state has reached the tip that made the node current | `the_floor_is_where_the_node_came_back_in_touch` |
| `flipped-state` | With 40 bytes flipped, a node found one damaged page at a time, and said `complete` in between. Cut off, it could not have answered | The first damage sets off a read of the whole head, and the node is not `complete` until a lap is clean | `one_damaged_page_sets_off_a_search_for_the_others` |
| `flipped-blocks` | With bytes flipped in its consensus files, a validator exited at every start | It sets them aside, and counts as wiped | `a_validator_whose_files_are_damaged_starts_afresh` |
| `power-loss`, on separate machines | After everyone lost power behind a backlog, no leader finished a block for 70 s | Blocks shrink from the start: [block-size.md](block-size.md) | `blocks_shrink_also_if_none_was_seen_since_the_start` |
| `power-loss`, on separate machines | A joiner went back from 46% of the state to 39%. The store synced every two blocks, and `kill -9` drops no write | An import syncs once the fill has gained a hundredth | `a_power_cut_undoes_only_the_last_of_a_fill` |
| `partition-one-way` | One status gave the height from before a jump with the fill from after it, so a node seemed to lose its state for no reason | The status takes a jump's height from the store | none but the scenario: the window is a few milliseconds |

For the clock we could have given the engine a steady clock instead. That needs a wrapper around a dozen runtime
traits, and the mesh's handshake wants the real time. A restart is a path that is tested anyway. Reasoned, not built.

Rot in pages that nobody reads is found by a patrol: 256 pages every 4 s from a random start, on a thread that gives way to
all others and rests 200 times as long as it worked. So it takes at most 0.5% of a core or of the disk's time. By
arithmetic a lap of 20 million accounts takes 20 hours, and one of 1.5 billion two months. With 200,000 accounts in memory
its thread used 0.18 s of CPU in 217 s (one run, on an overloaded machine). Old blocks are not patrolled.

## Roots without a trie

A mutable trie of 20 million accounts does not fit in Python, and would be the node's design once more. But a checker
knows the whole run beforehand. So it computes each node's *history* from the leaves up: a subtree that no block
touches is hashed once, and any other merges its children's lists of (height, hash). The 256 subtrees under the first
byte are independent jobs. No other way was built.

## Faults planted in a real node

A checker that has only seen made-up records may be checking for things that never look like that. So each of seven
faults was also put into a copy of the node, and run in the short form.

| Planted | Scenario | Caught as | At first |
|---|---|---|---|
| A joiner copies the proposal's root | `wrong-roots` | `own-root` | caught; the lab's own judge passed it |
| A missing account is absent | `no-honest-peer` | `right-answer` | caught |
| Answers come from the newest executed block | `third` | `final-height`, `right-answer` | caught |
| Pruning ignores what is still in use | `partition` | `keeps-state` | caught |
| `complete` at 80% of the fill | `window-5` | `true-complete` | **missed** at 98.5%: no status fell into the short time in which that was false |
| A vote does not wait for the sync | `slow-disk` | `synced-first` | **missed** |
| No fence after a start | `wiped-leader` | `no-double-vote` | **missed** by `wiped-disk` |

Four more were planted after collectors and the rule on blank disks had come. All were caught at once.

| Planted | Scenario | Caught as |
|---|---|---|
| A validator takes the proposal's root when its own differs | `wrong-roots` | `own-root` |
| `complete` from the start | `window-5` | `true-complete` |
| Blank attesters count as others do | `founders-alone` | `catch-up`, `no-double-vote`, `saved`: the three made a chain of their own, and exited with 3 when they met the real one |
| Nobody is spared as a newcomer | `collectors`, timed | `settles` |

The node that did not wait for its sync cast only two blocks' votes before something else blocked on the stuck disk,
and those were inside the margin that we allowed for the lab's own delay. A block's timestamp says when it can first
have been sent, which needs no such margin.

Wiping validators at random moments never made the unfenced node sign twice. Nor did killing three others to halt the
chain in its turn, since a leader that sees no quorum passes. It takes peers that stay connected and cannot vote.

## Where the checks themselves were wrong

- `keeps-state` took a restored old disk's jump for a loss of state, because an *earlier* process had executed the
  skipped blocks. The first correction looked at each process's own blocks, which also excused a good disk that went
  back and then jumped. A review caught that, and it now looks at each disk's own.
- The lab's judge called every answer with a proof wrong, since it compared the proof too. Leaving proofs to the checker
  let through one that nobody had asked for. Both now refuse that.
- The lab sent a change of the set to a node that it had just killed.
- `flipped-state` passed although the bug above was in its record: the audit excuses a node that does not claim to be
  complete at that moment. Taking `complete` back before the closing audit is now a broken promise.
- `keeps-state` blamed seven of 100 wiped validators on separate machines. Their old processes had answered once more,
  some milliseconds after the time planned for the wipe. A wipe now counts against the process that began before it. A second
  loss is still caught (`test_a_wipe_excuses_one_loss_...`).
- When a newcomer's rest became a minute, the test of `settles` set it back to 8 s for itself. It then passed with 8, 50, 70 or 6,000 s
  in the checker, though with the last no run would be judged at all. Its story now lasts up to two minutes, and fails with each of those. The
  checker also counts the blocks to which the promise applied: in `collectors`, which once caught a planted fault, there are none now.
- `no-crash` excused any end of a node whose disk was full, also the abort that it used to be. Only exit code 1 passes now.
- The lab's judge forgot at a start that a node's disk was still full, and so failed the first run of `still-full-disk` for two
  exits that were right. The checker did not blame them. We first had the scenario repeat the `disk` step after that start.
  A reviewer showed that to be weaker: the checker then dated the fault anew, and forgave a planted vote for a block that the disk
  could not have taken. So the judge was mended, and the scenario is as it was first written.

## A busy machine

Duty needs 30 votes in a row within a second each, so one stall of the machine moves it by up to 30 s. With a load of
100 to 400 on 32 cores, most timed runs missed `duty` that way, several nodes at once at the same height. The record now
has the time that each node's threads waited for a core, and the checker prints it beside a miss: 4 to 8 s in a single
second, where we measured it. It excuses nothing. The short form judges no time at all instead.

Those runs shared one scheduler group with each other, against compilers that had one each. Spread over four groups, with
the checker at a low priority and the other load falling, the same scenarios and seed all passed, the slowest in 4.7 s.
The code had changed in between, so that does not prove that every earlier miss was the machine's.
