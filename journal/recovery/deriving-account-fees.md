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

## What remains

An account that genesis made with a balance of 0 looks, before its first payment, just like none. `kestrel genesis` and
`kestrel testnet` now refuse those together with an account fee. On an older chain that has both, a roll across such a
first payment can fail. The node then names the payer's keys as missing, and deletes nothing. A replay from a whole state
is not affected, and paying each such account once ends the risk.
