# A long list outlasted its height

**`accounts` ended in `gone` if it took longer than nodes keep a state.** It now moves on to a later height, and keeps what still
holds.

**How it showed.** An independent tester (a model) read 600,000 addresses from an incomplete node, and got `gone` after 121 s
(I16).

**Cause.** All parts were asked for at the first height, and nodes keep 120.

**Fix.** Only a transfer changes an account. So the client verifies the blocks up to a new height, forgets the addresses that they
name, and reads those and the rest there. It gives up only if a round leaves as many unread as the one before. A height that the
caller has named is still refused, since no other will do.

To have the node hold a height while it is being read was rejected: a store reclaims nothing past its oldest version, so any
stranger could have made it grow.

At a named height, we tried reading later and undoing the transfers since, in TypeScript. In a mock, a balance of 5 came out right, but an empty account that had since been paid came out as absent.
No block says whether it existed, nor under protocol 1 who paid an account fee. That would trade a refusal for a wrong answer, so we dropped it.

A tester's record also had lists at a named height, seconds old, that failed with "older than the checkpoint". That is the documented refusal, and no wrong answer: a checkpoint that is saved just after a handover
lacks the set of the heights just before. The exchange's program names no height.

**Cost.** Such a read downloads the blocks between. `balance --no-verify` has no proven blocks, and still fails.

**Test.** `a_list_that_outlasts_its_height_is_finished_at_a_later_one`, and its like in TypeScript, in which an account changes
after it was read. That replaces an expected failure which named its height, and so could have passed only by asking faster than a
node allows.
