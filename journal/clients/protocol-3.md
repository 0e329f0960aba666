# Protocol 3: references, deadlines, shared accounts and receipts

**Protocol 3 puts all that a bank lacks into records of 144 bytes, so a block is still a header and a list of those, and today's clients keep working.**
This entry is the design, with every byte. [Building it](protocol-3-ledger.md) has the reasons and the holes that were found, and [running it](protocol-3-in-the-node.md) what the node needed.

Headers, ids, account values and plain transfers do not change. The notation is that of [protocol.md](../../docs/protocol.md), and `H` is SHA-256.
[A model](../../checker/tests/model3.py) runs sections 1 to 3. Of sections 5 and 6, only what [the API](../../docs/api.md) and [the guide](../../docs/payments.md) describe is built.

To change keys, move the money to a new address. To pay in parallel, give each worker an account. A sponsor sends the fee first.

## 1. Bytes

A **record** is `from ‖ to ‖ u64(amount) ‖ u64(nonce) ‖ tail`, with a tail of 64 bytes. Its id is the hash of its first 80 bytes.
It is a **note** if `from` is `MARK`. Otherwise it is a **transfer with terms** if its last byte is `ff`, and a plain transfer if not. The terms are its tail.

`MARK` is `"kestrel/note/v1"` and 17 zero bytes, which is no point of the curve. No valid signature ends in `ff`. So no block
of protocol 1 or 2 holds either new kind, and neither can pass for a plain transfer.

### Notes

`notes(tag, data)` pads `data` with zeros to a multiple of 64 bytes. Note `i`, from 0, is

    MARK ‖ tag ‖ u64(0) ‖ u64(i) ‖ the i-th 64 bytes

A note touches no account. Its tag is always a hash, so nobody can aim it at another's address, and no two final records share an id.

### Bundles

    terms  = u64(last_height) ‖ u64(last_second) ‖ salt (8 random bytes)
             ‖ u8(seals) ‖ reference (38 bytes) ‖ ff
    bundle = 1 to 16 transfers with terms ‖ notes(digest, authority)
    digest = H("kestrel/bundle/v1" ‖ those transfers, 144 bytes each)

- The transfers have one sender and consecutive nonces.
- `seals` is 0, except in the last transfer, where it is the number of the notes. Those are the bundle's **seals**. So a bundle ends with the first transfer whose `seals` is not 0, and just so many records after it.
- A reference is 0 to 38 bytes from `20` to `7e`, followed by zeros.
- A deadline of 2^64 - 1 means none.
- The **bundle's id** is the id of its first seal. It covers all terms, and no signature.

Each signer signs `frame("kestrel/bundle/v1" ‖ chain id, digest)`.

With one seal, `authority` is the sender's signature. With more, it is `policy ‖ u16(signers) ‖ signatures`, and the sender is
`H("kestrel/policy/v1" ‖ policy)`: a **shared account**, whose value is an ordinary account's.

A **policy** is `u8(threshold) ‖ list<key>`, with 1 to 16 keys in strictly ascending order, and a threshold from 1 to their number.
Bit `i` of `signers`, from the least significant, says that key `i` signed. Exactly `threshold` bits are set, all for keys
that exist, and the signatures follow in that order. The seals are exactly `notes(digest, authority)`, with nothing to spare.
No signing key may be of small order. Signatures follow ZIP 215, and share batches with plain ones.

### The trailer

A **unit** is a plain transfer or a bundle. A body is empty, or it is units with `m` records in all, and then

    notes(H("kestrel/trailer/v1" ‖ u64(height)), u64(timestamp) ‖ bits)

`bits` has `ceil(m / 8)` bytes, and its spare bits are 0. Bit `p mod 8` of byte `p / 8`, from the least significant, is 1 if the
record at place `p` made an account. That is a transfer whose recipient was absent or empty just before it, whatever the fees.

A block has a trailer exactly if its last record is a note. That note's nonce, plus 1, is the trailer's length.

### Two kinds of leaf

- **Fees:** key `H("kestrel/fees/v1")`, value `varint(total) ‖ 00`.
- **Block:** key `H("kestrel/block/v1" ‖ chain id ‖ u64(height))`, value `H(u64(timestamp) ‖ u16(m) ‖ root)`.

No address has these keys, so nobody can pay to or from them. Only a block's leaf has 32 bytes.

**Page** `j` is the units' records from place `8j`, up to eight. Its hash is `H(00 ‖ u16(j) ‖ byte j of bits ‖ its records)`.
Hashes pair up as `H(01 ‖ left ‖ right)`, and an odd last one moves up unchanged, until the `root` is left.

## 2. Validity

An empty body changes nothing. Any other is valid if all of these hold.

1. It has the form above, and its trailer has the header's height and timestamp.
2. `m` is at most the chain's limit and at most 65,407, which makes 65,535 with the trailer.
3. Every signature holds, and every transfer's amount is at least 1.
4. The height is at most every `last_height`.
5. In order, each transfer applies as under protocol 2. Its **fee** is `fees.transfer × (1 + seals)`, plus `fees.account` if it makes an
   account. A plain transfer has 0 seals. No sum wraps around.
6. `bits` is what execution found.
7. All fees are added to the leaf of fees, which stops at 2^64 - 1, the block's leaf is set, and the result is `state_root`.

Rules 1 to 4 need no state. A bundle applies whole or not at all. No record costs more than one signature and two paths, and a block two paths more.

**`last_second` is no rule of validity.** An honest leader leaves a bundle out if its block's timestamp, in whole seconds, is
later. That covers a halt. A faulty leader could backdate past any such rule, so **only `last_height` is a promise.**
A block that was proposed before a halt may still become final after it.

Fees remain burned. The leaf counts them from the switch on.

## 3. Proofs

**A receipt** is a chain id, height, timestamp, `m`, place, byte of bits, page and path, with a proof of the block's leaf under a
current root, checked like an account's. It proves a record's 144 bytes, its fee and its leader's timestamp.
Its bytes are

    chain id ‖ u64(height) ‖ u64(timestamp) ‖ u16(m) ‖ u16(place) ‖ u8(bits) ‖ list<record> ‖ list<hash>

A receipt for a note proves no payment. Blocks from before the switch have no receipts.

A bundle is **paid** if a final block holds its id.
A transfer's own id omits the terms, so a payee goes by `to`, `amount` and `reference`. References may repeat, so credit each height and place once.

**Never** has two proofs:

- the sender's nonce is at most the bundle's first, at `last_height` or later; or
- a final block holds another well-signed unit that uses that nonce.

**A statement** lies between two **anchors** of one chain, each a height and a proven value of the account. It is complete if:

1. every row has a receipt of that chain, names the address, and is above the first height and not above the second;
2. heights and places strictly rise;
3. the debits have exactly the nonces that were used between the two values;
4. credits, less debits and their fees, equal the change of the balance. A payment to oneself counts on both sides.

The first anchor is one that the client saved since the switch, or zero for an account made since then.
**Without an anchor, rows are proven true and a credit may be missing.** The command says so, also of running balances.

**After a refounding** both kinds of leaf carry over, and the new chain begins with protocol 3. An ancestor's receipts verify under its roots.
The leaf does not name the fees, so **a refounding must keep them,** as `genesis --continue` does.
A missing leaf proves nothing, and anchors do not carry over.

## 4. What the clients of `728ee5cb` see

Balances, payments, payrolls, watches and the exchange's program stay right, and show no references. They can pay to a shared account, but not from it.
In a whole block, notes are transfers of 0 from `MARK`. `kestrel transfer` verifies a bundle's id as such a transfer.

If a bundle takes the nonce of their open payment, that stays open and is never signed anew. The command's later payments with that record fail
until the new command settles it. So upgrade a key's payers together.

## 5. Routes

Old routes only gain. `expired` keeps its meaning: it may yet apply.

| Route | Does |
|---|---|
| `POST /v1/bundles` | Takes up to 4,096 binary records, and gives the bundles' ids. Rejects with today's codes, `malformed_bundle` or `past_deadline`. Before the switch: `not_yet_available` |
| `GET /v1/transfers/ID?wait_ms=` | Also takes a bundle's id, which alone can be dropped as `past_deadline`. Adds `place`, `fee`, and `waits_for`: a nonce or funds |
| `GET /v1/blocks/H/receipts/PLACE` | A receipt |
| `GET /v1/accounts/A/payments?after=&before=&limit=&proof=` | Rows, paged by `HEIGHT.PLACE`, and the heights searched. One proof covers the account and all their block leaves |
| `GET /v1/heights?at=TIME` | A hint, by the median of 11 timestamps. Statements are cut by height |
| `GET /v1/fees?proof=` | The total |
| `GET /v1/payments` | Adds `to_height`, and `place`, `fee` and `reference` in each row. As `POST`, it takes 100,000 addresses, or all |

`fee` is left out where an old block does not show it.

## 6. Commands

    kestrel send … [--reference TEXT] [--within 10s] [--also ADDRESS:AMOUNT[:TEXT]]… [--all]
    kestrel policy --threshold 2 KEY KEY KEY > treasury.json
    kestrel send --policy treasury.json … --out FILE
    kestrel sign FILE --key K        kestrel submit FILE
    kestrel cancel NAME              kestrel receipt ID | --check FILE
    kestrel statement A --last 50 | --month 2027-01 [--csv] [--anchors FILE]
    kestrel fees                     kestrel db total

- `send` makes a plain transfer unless it needs terms. A payroll may have a column `reference`. `--all` pays the balance less the fees.
- `--within` sets both deadlines, at one block a second from a polled height.
- `sign` shows every transfer and term from the bytes that it signs.
- `statement` reads from a saved anchor up to the present, and saves a new anchor.
- **A payment with a deadline, or one that lost to a cancel, is never signed anew,** also after a refounding. Any other successor keeps its salt.

**A cancel** is a bundle of payments of 1 to oneself, with every nonce from the account's next up to the target's, at most 16. It first names the other
open payments that it would end or wake. It beats a payment that still lacks funds or an earlier nonce,
and races any other. It needs 1 unit beside its fees. The command succeeds only on a proof of never.
A funded cancel must keep passing an unfunded rival in the outbox.

Both clients gain bundles, receipts and statements, and so does a new one in Python.

## 7. Order

Each part lands with its vectors, its documents, and its rules in the lab, the simulator and the checker. Until then its records are invalid.
Only 3, 4 and 6 change the protocol, which a release freezes. Cut from the bottom.

1. [`Rules`, units, and the protocol of old blocks](../chain/one-rules-value.md).
2. [The index](index-by-account.md), unproven statements, `waits_for`, `db total` and `--all`.
3. The trailer, both leaves, the roll and the switch. Needs 1.
4. Bundles of one key, with deadlines. Needs 3.
5. Receipts, proven statements and `fees`. Needs 2 and 3.
6. Policies. Needs 4.
7. `cancel` and Python. Needs 4 and 5.

## 8. Acceptance

On real processes, with fees of 1 and 10. Each job holds from its part on, with every kind of record.

| Job (part) | Done when |
|---|---|
| Cost (3) | Plain traffic takes at most 5% more CPU than under protocol 2 in the same build |
| Upgrade (3) | A chain of `728ee5cb` switches under load. That commit's command, clients and exchange program stay right |
| Recovery (3) | A range that all disks lost, with both kinds of leaf, is rolled from a backup in one sweep. A pinned node rolls across protocols 1, 2 and 3 |
| Bad leader (3) | A wrong bit, no trailer, a lifted record or a passed `last_height` gets no honest vote. An honest leader whose parent loses still makes a valid block |
| Joiner (3) | With the fill off, votes are as timely as under protocol 2, on full blocks that are plain, 30% bundles, or all 16 of 16 |
| Checkout (4) | 1,000 equal payments to one address match by reference through ten kills, for fees of 2,010. No part of a split is final alone |
| Deadline (4) | One sent in a 20 s halt, or funded late, is proven never paid. Beside a backdating leader, none is final above `last_height`. An equal second payment leaves the first unpaid |
| Junk (4) | Stray notes, wrong policies and expired bundles, from clients and peers, cost no honest turn, and P42 holds |
| Payouts (4) | Four workers with four accounts make 2,000 a second, one killed every 10 s. Each is paid once, and the others' p99 is under 3 s |
| Supply (5) | On a new chain, all balances and the proven fees equal the total of genesis |
| Wallet (5) | Among 50 million transfers, the last 50 take under 200 ms, and 1,000 verified rows under 5 s, also at a joiner. A receipt is under 4 KB, and checks offline |
| Liar (5) | Between anchors, a dropped, altered, repeated or substituted row is caught, and so is a debit hidden with an equal credit |
| Refounding (5) | Old receipts verify, lost blocks' do not, and no payment with a deadline is signed anew |
| Treasury (6) | One signer fails, and any two succeed, once. A signature serves no other account |
| Cancel (7) | 100 of 100 parked payments are cancelled, at any node. No copy of their files pays, with either release |
| Reconcile (7) | Python feeds PostgreSQL through kills, and no account differs |
