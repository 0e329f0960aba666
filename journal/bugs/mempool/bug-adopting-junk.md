# A stranger could have every validator forward its junk

- **Decision.** A node adopts a peer's transfer only if it would apply after its sender's others, with all fees. After
  junk, the room for adopted transfers is 64 for an hour. A sample is checked before all accounts are read.
- **Main figure.** Of 90 transfers with one nonce, a node adopted all. It now adopts one.
- **Status.** Fixed, but for one wave of junk an hour at each node.

**How it showed.** We read [the new service `adopt`](../network/bug-follower-behind-a-follower.md) as an attacker would, and wrote
tests of what we found. We did not run the attacks on a whole network. Anyone who reaches a node's state port could keep
4,096 transfers that never apply in its outbox, or 20,480 with many addresses. They stood ahead of the node's own
clients, and went to the leaders under the node's address. A closed API was no protection.

**Causes.**

- Each transfer was judged alone. So any number with one nonce passed, and so did a long run of which the sender could
  pay for one.
- A transfer counted as in line if it followed any that the node held, even junk that the same stranger had forwarded.
- The fee for a new account was left out. A transfer that lacked only that fee never applied, and so never paid.
- A sender can always spend its funds through another node once its transfers are adopted. That costs one fee.
- The service skipped the sample that other batches must pass. With no funds at all, each call had 128 accounts read
  and 128 signatures checked.

**Fix.** The node applies the sender's transfers in its outbox to the sender's account, and adopts only one that applies
next. It reads the recipients too, if new accounts have a fee. No check on arrival can stop the fourth attack, so once
64 adopted transfers are parked in one block, the room shrinks from 4,096 to 64 for 3,600 blocks.

**Cost.** For one fee an hour, a stranger can keep a node's room at 64. A follower that depends on that node then gets
at most 64 transfers through it in each pass of 3 s. ([It can now earn more](bug-junk-shrank-every-peers-room.md).) The first wave of junk still delays the node's clients until it is
parked, which takes four blocks or more.

**Tests.** The last three of `crates/mempool/src/pool/tests/adoption.rs`, and
`a_stranger_with_no_funds_has_few_accounts_read_by_asking_for_adoption` in `crates/mempool/tests/network.rs`. All four
failed before the fix.
