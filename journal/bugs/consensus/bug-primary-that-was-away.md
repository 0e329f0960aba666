# A primary that was away while its twin signed passes for a good disk

> **Replaced.** See [terms](../../consensus/terms.md). The proof below holds only for a failover that ends a halt, which now needs `--force`.

**Open, and no rule in the nodes can close it.** The same holds for an image of a whole home.

**How it showed.** A review of [the fix for former primaries](bug-former-primary-passed-for-a-good-disk.md) found it. On real nodes, three such homes of four went on voting without the fourth.

**Why no fix is possible.** One idea was that peers record each promotion, and tell a primary that returns. But take four validators. A's standby takes over, and then B and C crash. Later A, B and C return, and reach only each other.

- If nothing happened meanwhile, only A has lost its disk, and P18 says that the chain must go on.
- If B's standby was promoted, it made blocks with A's standby and D. Going on is a fork.

Nobody among A, B and C saw that promotion, so their disks and messages are the same in both cases. With an image of B's home in the place of its primary, nothing changes.

A primary could count as lost after every restart, once it has seen a standby. A power cut would then halt a chain whose validators keep standbys, within the assumptions, to prevent a fork that lies beyond [A2](../../../docs/promises.md#what-all-promises-assume). Neither idea was built.

**Test.** `primaries_that_were_away_while_their_keys_signed_do_not_take_the_chain_back` is expected to fail.
