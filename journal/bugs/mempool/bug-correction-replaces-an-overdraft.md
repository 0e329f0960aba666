# A later transfer replaces an earlier one that lacks funds

> **Replaced.** P24 now allows this while the earlier transfer cannot apply, and [no longer](../../mempool/one-order.md#a-passed-rival-returns).

**At one node, a transfer that lacks funds loses its nonce to a later one that has them, against P24.** This stays open, since
P23 demands it. Only one of the two is ever paid.

**How it showed.** An independent tester (a model) sent a transfer that lacked 5 units, and a second later another with its
nonce. The later became final. The earlier was dropped as a `conflict`, and its funds came after 20 s.

**Cause.** A recheck [does that on purpose](bug-the-later-rival-won.md), and the manual did not say so.

**What we tried.** We took that rule out. The earlier transfer then won. But four tests failed, the model test among them,
which require a valid transfer to get past an overdraft.

**Why no fix is possible.** The later transfer is valid, so by P23 it must become final. A node cannot know whether the funds
for the earlier will ever come. However long it waits, they can come a block later. And anyone who has seen the overdraft can
keep it from expiring, and so could freeze the account at that node.

**Test.** `the_earlier_of_two_rivals_comes_first_when_its_funds_are_late` is expected to fail.
