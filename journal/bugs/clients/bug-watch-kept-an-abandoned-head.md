# A watch went by a head from before the abandonment

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**For a minute, a watch that was behind refused true blocks and printed an abandoned payment, beside a current node.** A kept head is now checked against a new one every 5 s, and before any refusal.

**Who found it.** An independent tester (a model), with a watch whose reader was slow. The refusal was a regression of [the sieve](bug-watches-took-abandoned-blocks.md), which had been mended only in TypeScript. Both clients took the abandoned block.

**Cause.** The sieve kept its head for 60 s, and a chain can be restored sooner.

**Fix.** After 5 s it asks for a new head, and keeps the old one only if that descends from it. To just replace the head would repeat a far walk, of 2 s, every 5 s. The tester's script then passed with the nodes in either order, and in TypeScript.

**Cost.** A watch that is behind asks each URL for four accounts every 5 s, and reads the headers in between. If no node is current at that moment, blocks go unchecked for the next minute, as they did before at a head's expiry.

**Tests.** `a_watch_goes_by_no_head_from_before_the_abandonment`, and `a head from just before the abandonment lets no abandoned block in`.
