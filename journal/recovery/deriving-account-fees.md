# Who paid the fee for a new account is derived, and not stored

- **Decision.** A roll works out from the recipients' accounts which transfers made them. No digest, file or message has
  a bitmap. In return, a new chain with an account fee may have no empty account in its genesis, and protocol 2 charges the fee for those of older chains.
  Until their switch, [a block's height](#until-the-switch) tells empty recipients from new ones.
- **Main figure.** On such a chain, rolling one range over 600 full blocks takes 22.7 s instead of 3.6 s.

## The problem

A [roll](one-way-to-recover.md) adds each block's effects to old accounts without executing it. But a sender pays the
account fee only if its recipient did not exist, and the block does not say so. In a model that ignored this, 3,518 of
3,571 chains with that fee came out wrong.

## The options

Only the last was built. The first two lost on reasoning, and not on speed.

| Option | Costs | Fails when |
|---|---|---|
| A bitmap in the body's digest | 1.9 KB a block. Every client of such a chain must change | the blocks are from before the switch |
| A bitmap beside the block | The same bytes, a sync a block, and a request | see below |
| **Derive the bits** | Nothing, until a roll | genesis had empty accounts |

A bitmap beside the block can do no harm, since the result must have the hole's hash. But it can fail to help. Only a node
that executed a block knows its bits. One that fetched the block cannot check them, so it could not know whether it is
durable. After all validators were replaced, every bitmap would be hearsay, and a single false one would spoil the hash of a
large hole without showing which. Each further try with another choice of peers would be a whole roll. And no block that
`385e602` stored has a bitmap.

## How the bits are derived

Only the first transfer to a key can make its account. Every key has a copy somewhere: in the head, or in a piece.

- If that copy is from before the transfer, the account was new if the copy lacks it.
- If it is later, take off the transfers in between. The account was new if its nonce and balance are then 0.

Those transfers may have paid the fee themselves. Each bit depends only on later ones, so repeating this until no bit changes
ends at the truth. Asking for a balance of exactly 0 would take a round for each link in a line of accounts that each made the
next. Asking for at most 0 settles such a line in one round. The sums are 128 bits wide, since with 64 a very rich account
could pass for one in debt.

The first sweep assumes that nobody paid, so a hole whose senders made no account costs nothing more. Otherwise each round
looks up every recipient in those blocks. With 10 million accounts and one transfer in fifty making an account, the whole
state took 79.4 s instead of 43.6 s: one run each, on three cores of a busy machine.

## Empty accounts in genesis

An account that genesis made with a balance of 0 looks, in a later copy, just like one that its first payment made.
`kestrel genesis` and `kestrel testnet` refuse those together with an account fee, but older chains may have both. A roll
across such a payment charged the payer a fee that it had not paid, and never got the hole's hash. The simulation showed it.

So an answer from a later copy now stays *in doubt*. Nothing more happens unless the rounds end with a wrong hash. Then:

1. **Older pieces are asked** about each doubt whose sender the head lacks, and about those on which such an answer rests.
   No account is ever deleted, so a piece of any earlier height that has the recipient settles it, without any block.
2. **The rest are guessed,** with the fewest corrections first. A guess changes only senders' balances, so it is tried on their
   paths alone, with hashes for all else. That also works for a hole that is larger than a chunk. It ends after 2^24 nodes a hole.

| Test in `crates/repair/tests/sim` | Without older pieces | Without guesses | With both |
|---|---|---|---|
| `a_roll_passes_the_first_payment_to_an_empty_account_on_a_chain_with_an_account_fee`, which failed before | passes | passes | passes |
| `an_older_piece_says_which_recipients_were_empty_if_they_are_too_many_to_guess` | does not end in 20 s | not run | passes |
| `a_roll_guesses_which_recipients_were_empty_if_no_piece_is_older_than_their_payment` | passes | fails | passes |

Seeds 0 to 149 of the random storms also passed once, changed so that every chain has an account fee and empty accounts.
Neither step has been timed on a large state.

We first expected that the alternatives are always few. They are not: every account that really was new is in doubt too, and
a hole has one hash, which says nothing about which guess is wrong. To ask older pieces about every doubt on the chain, and not
only those that bear on a hole, lost on reasoning: it is one request for each new account.

## Why no roll can do better

Take one block in which n senders in the left half of the keys each pay one of n recipients in the right half. Any subset of the recipients was empty in genesis, and the
rest were absent. The left half survives from before the block, and the right half from after it. That is within the fault model.

The block's transfers and all surviving accounts are the same bytes for all 2^n subsets, and each subset gives other balances to the senders. Only hashes differ: that of the right half
before, that of the left half after, and those above them. Each depends on all n bits. So finding the subset is finding a preimage of SHA-256 among 2^n candidates.

| Idea | Why it does not help |
|---|---|
| Conservation | Fees are burned, and no header has the supply. With it, we would know the subset's size only |
| Check guesses by small subtrees, so that they add up | The only certified hashes inside a lost range were lost with it |
| Roll back, and use the root of each height | A root depends on the earlier bits through the senders, and on the later ones through the recipients. The example has one block |
| A bitmap beside the block, or a list of empty accounts made at the upgrade | It is a third kind of data that must survive, beside cells and blocks. A node that joins later cannot make it, and it says nothing of the blocks of `385e602` |
| Put the bits in the header | Every client of such a chain would refuse those blocks |
| Have the first payment raise an empty account's nonce | Its owner's signed transfers would become invalid |
| **Charge the fee for an empty account too** | It removes the difference that the lost bit made |

All but the last were only reasoned.

## The rule of protocol 2

The fee is due if the recipient's balance and nonce are both 0, whether or not the trie has its key. That is just what a later copy shows once the transfers are taken off, so no answer is in doubt
and nothing is guessed. An account that was emptied has a nonce, so only those of an older genesis are affected. The price is one fee for each, which its first payer did not owe before.

Execution and the roll ask the chain for the protocol of each block. The clients reckon with the fee under either protocol, as [the mempool once did](../bugs/mempool/bug-empty-account-needed-the-fee.md). That is never too little, so nothing that they
sign just before the switch lacks funds after it.

`from_protocol_2_on_a_roll_needs_no_older_piece_of_an_empty_account` is the example above, with 2,000 accounts. Under the old rule it was still at work when we stopped it after 150 s.
From seed 1,000 on, half of the random storms have empty accounts beside any fee. Seeds 1,000 to 1,799 passed at their first run.
`an_empty_account_costs_the_fee_from_the_switch_on_for_votes_replays_and_restores` takes real nodes across the switch.

## Until the switch

We checked the argument above again, and it holds for a block that exists. But this build went on making such blocks until the governors switched, and the table of ideas misses that a leader is free to choose its transfers.

| Option | Why not |
|---|---|
| Keep the pieces of the upgrade, or a proven list of the empty accounts | The fault model lets every disk that has them be wiped. It would narrow the loss, and not close it |
| Pay no empty account until the switch | A valid transfer might never become final, against P23 |
| Switch without the governors | Against P15 |
| The leader picks one kind of recipient for its block, and marks it in the timestamp | It costs an ordinary chain nothing, but a steady stream of one kind can starve the other |
| **The height picks the kind** | Built. The others were only reasoned |

With an account fee under protocol 1, a block whose height seven divides pays empty accounts and makes no new one, and every other block does the reverse. Then the block alone settles each doubt.
No format changes, and each such block is valid by the old rules. The period is odd, so that it does not fall in step with anything that alternates.

The price lasts until the switch. The first payment to an empty account waits up to six blocks, and one new account in seven waits a block. A sender that alternates the two kinds gets two payments into seven blocks.

- **A faulty leader** gets no honest vote towards notarizing another block. One that is notarized already is accepted, since the earlier build may have left it so.
- **Nothing says where the earlier build's blocks end.** A roll first takes all heights at their word. If the hash is wrong it gives up the lowest that mattered, four times, and then all. That adds up to five rounds to a roll over old blocks, which we have not timed.

`from_the_upgrade_on_a_roll_needs_no_older_piece_of_an_empty_account` is the example above without any switch. With a roll that ignores heights it had not ended after 170 s.
The tests of the leader and of the voter failed without their parts too. From seed 20,000 on, the storms have empty accounts under either protocol, and the first 300 passed. A first batch of 400 was starved, and cut off.

## What remains

The blocks that `385e602` made cannot change, so the older pieces and the guesses stay for them. **That case is within the fault model,** and no build can close it.
A node seals whatever height it has at its upgrade. So it takes a piece from below such a block, as of a node that was behind then, and the loss of every newer copy of that range.
If any of that build's blocks above the piece paid an empty account, the later payments to empty accounts are in doubt again too. [If none did](../bugs/recovery/bug-roll-ran-out-of-guesses.md), the roll succeeds.

With 40 doubts in a hole of 300,000 accounts, the guesses reach about three empty accounts (reasoned). If a range's last copy is from before the upgrade, its senders paid more than that between the two,
and no disk has a piece of those from before their payments, the node names the payers' keys as missing, and deletes
nothing. Any old snapshot settles all of them, and so does the state of genesis. A replay from a whole state is not affected.
