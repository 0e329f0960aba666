# The ledger's side of protocol 3

**The ledger can read, judge, execute and prove the bodies of [protocol 3](protocol-3.md), and agrees with an independent model on 12,000 random blocks and 154,780 bodies near them.**
Building it found one hole in the model, through which money vanished, and two gaps in the design.

## The problem

An independent reviewer (a model) tried a bank's daily jobs at `728ee5cb`, on four validators with fees of 1 and 10.

| Job | What happened |
|---|---|
| 1,000 invoices | A payment has no reference. An address for each invoice and a sweep cost 12,010 in fees, and not 1,010 |
| Pay in 10 s or never | Impossible. One sent in a halt was paid 21 s, but only two blocks, later |
| Reconcile in PostgreSQL | 1,005 of 3,010 accounts differed, since no block shows the account fee |
| A split payment | The shop's part was paid, and the platform's stayed parked |
| Two of three signers | Only with outside cryptography |
| Prove the supply | Fees are burned, and nothing totals them |

## The designs that lost

The first design kept terms and signatures in an *annex* beside the block, with sponsors, cheques that pay out of order, and keys that can be replaced. A second reviewer (a model) broke it in twelve ways on its own model.

| Hole | What the design does instead |
|---|---|
| All senders signed one message, so a sponsor of 1 unit also signed a cheque of another account. The model lost 900,000 | A bundle has one sender |
| A policy was unsigned state, so new keys did not void half-signed cheques | The address is the policy's hash |
| A paid and an unpaid cheque left the same state after a lap | No cheques |
| After a refounding, new blocks overwrote old leaves | The leaf's key has the chain id |
| An expired payment and its equal successor shared an id | A bundle has its own id, and receipts show whole records |
| A block still decoded without its annex, and one body could have two roots | No annex |
| A record's room held 3.2 paths or 1.4 signatures, and a leaf for each row added 4% to a block's CPU | At most 2 and 1. Pages of eight add 2% |
| A faulty leader can backdate past a deadline in seconds | Only the height is a rule |
| A statement took an equal credit from another month | Heights are checked, between saved anchors |
| The total of fees took gifts | No address has its key |
| A cancel behind a gap lost | One bundle takes all nonces up to the target |
| A bundle on an old payer's open nonce blocks that payer's record | That stays, and fails safely |

A protocol byte in the header broke the `balance` and `watch` of `728ee5cb`. A transfer of 168 bytes changes an encoding that must stay.

## What building it found

| Finding | Fix |
|---|---|
| **The model let money vanish.** It cut a bundle by the first `seals` that was not 0, but then took every record that was no note as a payment. So `[seals 2, seals 1, one note]` passed, well signed. The sender paid 5 in fees, and the leaf got 3. The design's text forbade that, and none of the model's 300 chains had tried it | The first count decides what is a seal, and all those must be the notes. The model has that check now, and the vectors have both such bundles |
| **A full leaf of fees would halt the chain.** "No sum wraps around" made every later block invalid once the total reached 2^64. A genesis is only a root, so its supply can be larger | The total stops at 2^64 - 1. That is the same in any order, so a roll can still add it up |
| **A receipt's fee is not in its leaf.** An ancestor's receipts are right only while a refounding keeps the fees | `genesis --continue` does keep them. The design now says that it must |

The first came from bundles that have one flaw and are signed as they are. Changed bytes never get past the signature, so they cannot find a missing rule.

## What was built

| In `ledger` | Does |
|---|---|
| `Unit::cut` | Cuts records into units, and checks all of their form. |
| `units_signed` | One batch for the signatures of plain transfers and of bundles |
| `Unit::is_in_time`, `Unit::apply`, `Trailer::new` | A leader's choice. A bundle applies whole or changes nothing |
| `Body::read` | Rules 1, 2 and 4, and the amounts. It makes the trailer anew and compares, so there is one encoding |
| `Body::execute` | Rules 5 to 7. It asks once for the values of sorted keys and returns sorted leaves, so it knows nothing of the trie |
| `Body::effects`, `Body::leaf`, `Trailer::split` | A roll, and any reader of a final block |
| `Unsealed`, `Policy`, `Reference`, `Deadline` | A payer, and each of several signers |
| `Group`, `Receipt`, `is_complete` | Receipts from the hashes that [the index](index-by-account.md) keeps, and statements. The largest receipt has 1,625 bytes |

A plain transfer takes the same steps as before. Its execution shares `Account::settle` with bundles, and its signature's claim is 80 bytes larger while a batch is checked.

## How it was checked

- The model wrote 300 chains of 40 blocks: 168,032 records, 133,126 receipts and 13,680 statements, of which 6,783 are false. The ledger made the same bodies from the same candidates, and gave every verdict, change and receipt alike.
  Of 154,780 other bodies, both refused the same 140,182. The ledger also agreed with the reviewer's unchanged model on 300 chains, which left out the two bundles above.
- [One short chain](../../clients/vectors/README.md) is committed, for CI and for the other clients.
- 23 rules were switched off in turn. At first eight went unnoticed, among them that a bundle has one sender: its vector also had a wrong nonce. The test now demands a refusal without the state where the model needs none, and each rule has a vector that only it refuses.
- The fuzz targets `ledger_body`, `ledger_receipt` and `ledger_receipt_check` assert that no money is made or lost, and that nothing false is proven.

What it took to run these rules is in [its own entry](protocol-3-in-the-node.md).
