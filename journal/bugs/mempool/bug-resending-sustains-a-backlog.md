# Clients that resent kept the chain below its load

- **Decision.** Behind a backlog, a node looks at only 4,096 more transfers a second, and refuses the rest with 429
  before it hashes them.
- **Main figure.** After a burst on eight slow validators, the chain carried 4,354 transfers a second at a load of
  3,600. Before, it carried 3,758, and the audit saw 3,180 to 3,400.
- **Status.** Fixed, as long as the usual load leaves the validators some room.

## How it showed

In the audit of `59d6e77`, eight validators shared two cores, which their load kept 77 to 94% busy. After 40 s at four
times that load, they carried less than before, and the backlog grew until the load stopped.

## The cause

Clients send again what is not final after five blocks, so their traffic grows with the backlog, there to 60,000 to
80,000 transfers a second. A node hashed and looked up all of them before it asked whether it had room. That took the
time in which leaders read the accounts for their blocks.

## The fix

A node is behind a backlog while it holds over four blocks of its clients' transfers, and blocks are at least 70% full.
It then shares 4,096 transfers a second among the addresses that send. If blocks are far from full, what waits lacks
earlier nonces, and those must get in: the audit found that a stricter bound broke `transfers` after a crash.

We ran the audit's case on `59d6e77` and `3eac12f`, once each and side by side. The first missed its limit of 1.05 times
the load, with 1.04, and the second reached 1.20. At a load of 1,900 both passed. On slower cores, which carried only
2,000 to 2,600 of the 3,600 even before the burst, `59d6e77` and `dff1104` both failed three runs of three.

## What it costs

Clients get 429 sooner, and must send again. Junk can pass for a backlog, as [SECURITY.md](../../../SECURITY.md) says.

## The tests

`behind_a_backlog_a_node_refuses_to_look_at_all_that_is_sent_again`, which fails without the fix, and
`a_long_outbox_is_a_backlog_only_while_blocks_are_full`.
