# Fees

- **Decision.** Genesis fixes two fees: one for every transfer, and one more for a transfer that creates an account. The
  sender pays both on top of the amount, and they are burned. A transfer's 144 bytes did not change, and with zero fees
  neither did any chain id.
- **Main figure.** Executing 15,000 transfers took 20.6 to 23.7 ms before the change, and 19.2 to 26.2 ms after it, so
  any cost is below the noise.
- **Status.** Current.

Code: `crates/ledger/src/payments/fees.rs`, and `crates/mempool/src/pool/recheck.rs`. Commit `56fd6ab`.

## The problem

Any 32 bytes can receive money, and accounts are never deleted. So whoever held a few units could create 20,000 accounts
a second. At 38 bytes each, that is 66 GB a day on every full node. Blocks could be filled for free in the same way.

## The rule

These were reasoned, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who gets the fee? | Nobody | The leader: its account would be in every block's witness, and it could make accounts for nothing by paying itself |
| Who pays for an account? | The sender, on top | Out of the amount: a block would no longer say what the recipient got, and an exchange could not credit a deposit from the block alone |
| When is an account new? | When the trie has no leaf for it | When balance and nonce are both 0: simpler, but it would charge for an account of genesis that the API says exists |
| May the fee vary? | No | A market needs a bid in the transfer, whose bytes are fixed |

The proof that a joiner fetches for a block already holds the recipient's path, and so shows whether the account exists.
A joiner therefore fetches nothing more. One function, `Fees::apply`, serves both the leader's choice of transfers and
execution, so the two cannot disagree. The lab's replay and the Python checker each have their own implementation of the
rule.

The chain id covers the fees by a tagged suffix that is left out when both are zero. Existing genesis files and the test
vectors stay valid.

## The mempool

The mempool judged a transfer by its sender's account alone. It *parks* a transfer that cannot apply yet: it stops
forwarding it, and lets it expire. With an account fee, the sender's account no longer decides the case of a sender who
can pay the amount and the transfer fee, but not the account fee as well. There were three options:

- **Assume that the recipient exists.** A transfer to a new address then looks valid, and never applies. It is forwarded
  to every leader for ever, at no cost to its sender, because only parked transfers expire.
- **Assume that it does not.** A transfer that empties an account into an existing one then looks unfunded. That is how
  an exchange collects every deposit, and behind any backlog such a transfer would be parked.
- **Look it up.** We chose this. When the mempool reviews a sender whose transfer has waited for four blocks, it also
  reads the recipient of that sender's first transfer. That is at most one more key for each sender, and none on a chain
  with no account fee. Later transfers are judged when they become the first.

A transfer that is parked for the account fee is not woken when somebody else creates that account. That would take an
index from recipients
to senders, kept up for every final block. Sending it again wakes it, and both clients do that while they wait.

## What is left

A transfer that never applies still pays nothing, so fees do not end [junk in the mempool](mempool-junk.md). And a block
does not say which of its transfers made an account, so the fees that a wallet paid follow from its balance and not from
its payments.

## Measured

`cargo run --release -p kestrel-ledger --features testing --example costs vote`, at `56fd6ab` and at its parent, four
times each in turn, on a machine with a load average of 40 to 55 on 32 cores. Each figure is the best of seven: 23.7,
21.3, 20.6 and 22.6 ms before; 21.3, 20.4, 26.2 and 19.2 ms after. With fees of 1 and 20, four validators on that
machine finalized 15,264 transfers a second for 44 s, and the lab found no difference from its replay.
