# One value holds a block's rules, and an old block's may be unknown

One function derives a block's protocol, fees and limit from a validator set, where nine lines in five crates derived the protocol.
It answers "unknown" for an old block if the set cannot tell. That ends a bug that gave a roll the wrong fees after two switches of the protocol.
No byte on disk or on the wire changes.

## The problem

A review of the design (by a model) counted those nine lines, and four more that assumed the newest protocol. It also found 48 lines in 30 files that
used a transfer's recipient, amount or size. Every new kind of record would have had to visit them all, and no compiler would have named the ones left out.

- `From<Fees> for Tariff` turned bare fees into those of the newest protocol at height 0. A rule with a deadline would have passed every deadline there.
- Consensus and the node each derived a block's fees, one from its epoch's set and one from the final handovers, and then compared.
  [That gap had been a bug](../bugs/consensus/bug-transition-without-its-tariff.md).
- **The bug.** A set remembers only the last switch. A node with a pinned checkpoint lacks the earlier sets at first, and asked the pinned one about
  every older block. The review's program showed that after switches to 2 and 3, block 1 was taken for protocol 2. Protocol 1 charges no account fee
  for paying an empty account, so a roll would charge one that was never paid. The hash of the hole would refuse the result, so the cost is state that does not come back.

The bug begins earlier than the review said. The second switch takes the first one's place as soon as it is scheduled, and calling it off
leaves `(2, epoch 0)`, which reads as "protocol 2 since genesis". No released chain can get there, since a quorum must say that it speaks protocol 3.

## The options

All were reasoned, and only those marked were built.

| For an old block's protocol | Verdict |
|---|---|
| Keep every switch in the set | It changes the set's digest, which is in every header |
| Put the protocol into the header | Old headers have none, and those are the blocks in question |
| Try each protocol until the hash fits | Another round of guesses, in code that already guesses who paid the account fee |
| Unknown for every block before the checkpoint | Simplest. But a backup whose handovers have rotted, which `db restore --force` restores today, could no longer be rolled |
| **Unknown unless the set proves it** (built) | Known if there was no switch, if the remembered one is the chain's first, or if the block is not before it |

A roll that meets an unknown block names "the handovers from before the checkpoint" as missing, and tries again. The node fetches those by itself.
Without an account fee, protocols 1 and 2 do the same to accounts, so such a roll does not wait. A replay waits too, or jumps.

| For the records | Verdict |
|---|---|
| Make a transfer's fields private, as the review proposed | Users' programs read them from every watch and block, and would no longer compile |
| An enum of kinds | Later kinds are to be 144 bytes too, so it would add a tag that no byte has |
| **Three views of one list** (built) | `records` for bytes and limits, `units` for what applies together, and `payments` for money. A transfer states its `keys`, `cost` and `effects` |

## What each change gained

- **Private derivation.** `protocol_in` is private to `ledger`, and `Rules` has no public constructor outside tests. `Tariff` is gone.
- **Consensus hands its rules to the node.** The node derives rules only for blocks that a quorum has voted for, and only once it knows the set that the header names.
  The cache of executions goes by parent, body and set, and no longer calls into the chain for each lookup.
- **One check of a body.** The limit was checked in consensus, and keys of small order in the mempool's check of signatures. `Rules::check` does both, before any execution.
- **Effects.** A roll asks each payment for its effects, and no longer has its own copy of what a transfer does.

## What is left

- The review reckoned that this would remove 250 lines. It removed none on balance: the views and the unknown case cost more than the copies did.
- The mempool's pool, a leader's choosing and the slices still hold plain transfers. They must learn to hold units when a unit can have several records.
- `Block::transfers` stays for users' programs.
- Speed was not measured. A transfer is still 144 bytes and `Copy`, and execution does the same steps.

## The tests

`a_checkpoint_tells_an_old_blocks_protocol_truly_or_not_at_all` compares a pinned trust with a whole one over six histories.
`a_pinned_node_knows_an_old_blocks_protocol_only_once_it_has_fetched_the_handovers` does so over sockets, and
`a_roll_waits_for_the_handovers_of_old_blocks_if_their_fees_depend_on_those` in the simulation of repairs. Each fails once the guess is put back.
No test runs a real node through a roll after two switches.
