# Who paid the fee for a new account is derived, and not stored

- **Decision.** A roll works out from the recipients' accounts which transfers made them. No digest, file or message has
  a bitmap. In return, a new chain with an account fee may have no empty account in its genesis.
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

## What remains

With 40 doubts in a hole of 300,000 accounts, the guesses reach about three empty accounts (reasoned). If there are more,
and no disk has a piece of them from before their payments, the node names the payers' keys as missing, and deletes
nothing. Any old snapshot settles all of them, and so does the state of genesis. A replay from a whole state is not affected.
No test shows this case.
