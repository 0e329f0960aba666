# Validators that are wiped in turn lose the state, and nothing said so

> **Replaced.** See [replacing-machines](../../recovery/replacing-machines.md).

A validator votes long before it holds the state, so wiping each as soon as the last one votes can destroy every copy.
No code can prevent that while joiners vote early, and it stays a known issue. The status, a metric and an alert now
count the complete validators, a node whose state nobody supplies is not ready, and the runbook has a last resort.

**How it showed.** The audit of `59d6e77` wiped four validators one at a time, each after the one before had voted. Each
was left with under 6% of 5 million accounts. All said `ready`, and the chain made a block a second. That was within the
documented assumptions, by which a disk counted as lost only until its validator voted again.

**Why there is no fix.** A node cannot refuse to be wiped. Suppose that each of n validators votes within a time T of
its start, over a link of speed B, and that the next is wiped at that moment. When the last is wiped, the others have
had their disks for T, 2T and so on. So all disks together hold at most B × T × n(n - 1) / 2 bytes, whatever they chose
to fetch and however it is coded. For four validators, five minutes and 1 Gbit/s that is 225 GB, and for two seconds it
is 1.5 GB. A larger state is lost, and the blocks do not have the accounts of genesis. Only a later first vote helps,
and an early one is the purpose of this project. In a set of hundreds the bound is far larger, and the first validators
complete before the last are wiped, unless many are wiped at a time.

That argument holds for the first vote as it is now, within seconds. It does not hold at the goal's limit of five
minutes: 225 GB is more than the 55 GB of the real size, unless the links are under 250 Mbit/s. So a joiner that
withheld its vote for five minutes while few validators are complete could save that state. We did not build it, since
it would keep a chain that needs that vote halted for as long, and would not help an operator who waits for something
else.

**What changed.**

- [The assumptions](../../../docs/promises.md#what-all-promises-assume) now count a validator's state as lost until it is
  complete again.
- Validators already told each other whether they were filling. `complete_validators` in the status counts those that
  say they are not, and `KestrelFewCompleteValidators` pages when at most f are left. It is their own word.
- A node that is incomplete and is gaining no state looks up 16 random keys every two seconds. After five trials in a
  row in which two or more were not to be had, `state_unavailable` is true and `ready` is false, until a trial passes.
  It still answers for the accounts that it can get. A loss of a few percent of the keys shows only in the count.
- [The last resort](../../../docs/disasters.md#bring-back-a-lost-state) puts a snapshot on one validator, which executes the
  blocks since and supplies the others.

**The cost** is those lookups, some kilobytes a second on a node whose fill is off or stalled. No message between nodes
changed. The status has two more fields.

**The tests** are in `crates/cli/tests/cli/lost_state.rs`. One destroys every state, checks the count and the readiness,
and follows the runbook's commands. `validators_that_are_wiped_in_turn_each_once_the_last_votes_become_complete_again`
is expected to fail. The scenario `last-resort` restores the state under load, and is judged by the checker.
