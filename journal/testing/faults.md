# Faults on real processes

- **Decision.** The lab injects faults into real processes, and records everything that clients send and receive. A
  checker in Python, which shares no code with the node, judges that record against each promise.
- **Main figure.** The first runs found seven bugs in the node. Of eleven bugs that we planted on purpose, the checker
  at first missed three, and we made it stricter.
- **Status.** Current. It was extended to [combined faults](combined-faults.md) and [partial
  state](faults-on-partial-state.md).

[docs/promises.md](../../docs/promises.md) has the promises, the names of the checks, and the scenarios. This entry says
what the first runs found, and why the checker is built as it is.

## Bugs found

| Scenario | What happened | Fix | Test |
|---|---|---|---|
| `skew` | Two clocks of seven were wrong by two hours, and then put right. Those two never timed out again, a third had just been set back by 30 s, and the chain stood for the four minutes that we waited. The engine's timers run on the wall clock | Consensus restarts in place when that clock goes back by over 2 s | `clock.rs`, and the scenario |
| `third` | A validator came back to a halted chain and answered from height 12, although 14 had been final for 6 s. A state may trail its tip by two blocks, which is harmless only if those blocks are new | No answer until the state has reached the tip that made the node current | `the_floor_is_where_the_node_came_back_in_touch` |
| `flipped-state` | With 40 bytes flipped, a node found one damaged page at a time, and said `complete` in between. Cut off, it could not have answered | The first damage sets off a read of the whole head, and the node is not `complete` until a lap is clean | `one_damaged_cell_sets_off_a_search_for_the_others` |
| `flipped-blocks` | With bytes flipped in its consensus files, a validator exited at every start | It sets them aside, and counts as wiped | `a_validator_whose_files_are_damaged_starts_afresh` |
| `power-loss`, on separate machines | After everyone lost power behind a backlog, no leader finished a block for 70 s | Blocks shrink from the start: [block-size.md](../consensus/block-size.md) | `blocks_shrink_also_if_none_was_seen_since_the_start`, removed with that rule |
| `power-loss`, on separate machines | A joiner went back from 46% of the state to 39%. The store synced every two blocks, and `kill -9` drops no write | An import syncs once the fill has gained a hundredth | now `a_power_cut_keeps_all_that_was_reported_as_saved`, which [allows no loss](../joining/keeping-verified-state.md) |
| `partition-one-way` | One status gave the height from before a jump with the fill from after it, so a node seemed to lose its state for no reason | The status takes a jump's height from the store | none but the scenario: the window is a few milliseconds |

For the clock bug, we could have given the consensus engine a monotonic clock instead. That needs a wrapper around a
dozen runtime traits, and the validators' handshake needs the real time. A restart is a path that is tested anyway. We
reasoned this, and did not build the alternative.

A background scan finds corruption in pages that nobody reads. It reads 256 pages every 4 s, from a random starting
point, on a thread of the lowest priority that rests 200 times as long as it worked. So it takes at most 0.5% of a core
or of the disk's time. By our arithmetic, one pass over 20 million accounts takes 20 hours, and one over 1.5 billion
takes two months. With 200,000 accounts in memory, its thread used 0.18 s of CPU in 217 s (one run, on an overloaded
machine). Old blocks are not scanned.

## Roots without a trie

The checker must compute every block's state root. A mutable trie of 20 million accounts does not fit in Python, and
would only repeat the node's design. But a checker knows the whole run in advance. So it computes the *history* of each
trie node, from the leaves up. A subtree that no block touches is hashed once, and any other merges its children's lists
of (height, hash). The 256 subtrees under the first byte are independent jobs. We built no other method.

## Faults planted in a real node

A checker that has seen only invented records may be looking for signs that a real bug never leaves. So we put each of
seven bugs into a copy of the node, and ran the short form of a scenario.

| Planted | Scenario | Caught as | At first |
|---|---|---|---|
| A joiner copies the proposal's root | `wrong-roots` | `own-root` | caught; the lab's own judge passed it |
| A missing account is absent | `no-honest-peer` | `right-answer` | caught |
| Answers come from the newest executed block | `third` | `final-height`, `right-answer` | caught |
| Pruning ignores what is still in use | `partition` | `keeps-state` | caught |
| `complete` at 80% of the fill | `window-5` | `true-complete` | **missed** at 98.5%: no status fell into the short time in which that was false |
| A vote does not wait for the sync | `slow-disk` | `synced-first` | **missed** |
| No check of earlier votes after a start | `wiped-leader` | `no-double-vote` | **missed** by `wiped-disk` |

We planted four more after [collectors](../consensus/collectors.md) and [the rule on wiped disks](../consensus/blank-disks.md) had been added. All
were caught at once.

| Planted | Scenario | Caught as |
|---|---|---|
| A validator takes the proposal's root when its own differs | `wrong-roots` | `own-root` |
| `complete` from the start | `window-5` | `true-complete` |
| Blank attesters count as others do | `founders-alone` | `catch-up`, `no-double-vote`, `saved`: the three made a chain of their own, and exited with 3 when they met the real one |
| Nobody is spared as a newcomer | `collectors`, timed | `settles` |

The node that did not wait for its sync voted on only two blocks before something else blocked on the stuck disk. Those
votes were inside the margin that we allowed for the lab's own delay. The checker now uses the block's timestamp, which
says when it can first have been sent, and needs no such margin.

Wiping validators at random moments never made a node sign twice, even without [the fence](../consensus/double-signing.md) that
prevents it. Nor did killing three others so that the chain halts in its turn, since a leader that sees no quorum gives
up its turn. It takes peers that stay connected but cannot vote.

## Where the checks themselves were wrong

- `keeps-state` took it for a loss of state when a restored old disk skipped blocks, because an *earlier* process had
  executed those blocks. Our first correction looked only at each process's own blocks. That also excused a good disk
  that lost state and then skipped ahead. A review caught this, and the check now looks at each disk's own blocks.
- The lab's own judge called every answer with a proof wrong, because it compared the proof too. When we left proofs to
  the checker, a proof that nobody had asked for got through. Both now reject that.
- The lab sent a change of the set to a node that it had just killed.
- `flipped-state` passed although the bug above was in its record, because the audit excuses a node that does not claim
  to be complete at that moment. Withdrawing `complete` before the closing audit now breaks a promise.
- `keeps-state` blamed seven of 100 wiped validators on separate machines. Their old processes had answered once more,
  some milliseconds after the planned time of the wipe. A wipe now counts against the process that began before it. A
  second loss is still caught (`test_a_wipe_excuses_one_loss_...`).
- `settles` checks that a validator which has just started does not lead. When that rest became a minute long, the
  check's own test set it back to 8 s for itself. The test then passed with 8, 50, 70 or 6,000 s in the checker,
  although with the last value no run would be judged at all. Its record now lasts up to two minutes, and it fails with
  each of those values. The checker also counts the blocks to which the promise applied. In `collectors`, which once
  caught a planted bug, there are none now.
- `no-crash` excused any exit of a node whose disk was full, including the abort that used to happen. Now only exit code
  1 passes.
- When a node started, the lab's judge forgot that its disk was still full. So it failed the first run of
  `still-full-disk` for two exits that were correct, which the checker did not blame. We first made the scenario repeat
  the `disk` step after that start. A reviewer showed that this was weaker: the checker then dated the fault from the
  second step, and forgave a planted vote for a block that the disk could not have stored. So we fixed the judge, and
  the scenario is as it was first written.

## A busy machine

To be *on duty*, a validator must cast 30 votes in a row, each within a second. So one stall of the machine delays duty
by up to 30 s. With a load average of 100 to 400 on 32 cores, most timed runs missed `duty` that way, on several nodes
at the same height. The record now has the time for which each node's threads waited for a core, and the checker prints
it beside a miss. Where we measured it, that was a total of 4 to 8 s within a single second. It excuses nothing. The
short runs in the test suite judge no times at all.

Those runs shared one of the kernel's scheduling groups, and competed with compilers that had a group each. We then
spread them over four groups and ran the checker at a low priority, while the other load was falling. The same scenarios
with the same seed all passed, and the slowest node took 4.7 s. The code had changed in between, so this does not prove
that the machine caused every earlier miss.
