# A payment that reports success is paid, once

**Decision.** Each prepared payment gets a randomized signature, and a client gives a receipt only if a final block holds those
very bytes. `kestrel send` also locks the key file, and records its payment before sending it. Before, five equal `send`s with one
key file all exited with 0 and two were paid; now five are. Four at once with copies of a key gave four successes for one payment.

## How the defect came about

A client took the sender's nonce from the last final block. Two payments made before the next block got the same nonce. If they
differed, one lost and was told so. If they had the same receiver and amount they were the same 144 bytes, because Ed25519 is
deterministic. The node rightly took the second for a harmless repeat, both clients saw "their" id become final, and both reported
success. So the property that makes a retry safe also made a second payment look like a retry.

The tests missed it because the one test of rival transfers gave them different amounts, precisely so as to tell them apart. The load
generator numbers its own transfers, and no test counted successes against a balance.

## Options

The transfer's format is fixed, so it cannot gain a memo or a random field. All but the last two were only reasoned.

| Option | Why not, or why |
|---|---|
| Ask the node for the next nonce, counting pending transfers | Two callers can still ask before either sends, and two nodes have different mempools |
| Have the node say whether a transfer was new to it | It is only the node's word, it differs between nodes, and a retry after a lost reply looks like a twin |
| Reserve nonces inside the client | It covers one process. A payment that is prepared and never sent blocks all later ones |
| Queue nonces in a file beside the key | After a timeout, running the command again would queue a second payment, which is the mistake that people make |
| **A signature of its own for each payment** | The id leaves the signature out, but the block does not. It holds exactly one, so the proof of finality also proves whose payment it was. It needs no coordination and no change to the node |
| **One recorded payment for each key file, under a lock** | `--no-wait` returns before there is any block to look at, so it needs this as well |

The signature is hedged Ed25519: 32 random bytes are hashed into the secret prefix from which RFC 8032 derives the nonce. With
broken randomness it falls back to a deterministic signature, and never to a leaked key. Rust uses `ed25519-dalek`'s `hazmat`
module. `@noble/curves` has no such option, so the TypeScript client assembles it from that library's curve arithmetic in a few
lines, which the tests check against real nodes. Nobody without the key can make a second valid signature from a first, so a
relay cannot turn a paid payment into a reported conflict.

A prepared payment carries a height at which its nonce was proven unused. A client that loads it later reads the blocks from
there, and so needs no node to remember the id.

## What `send` does with its record

The record is synced before the first request. The next command settles it first, and then goes on only if the outcome is the one
that was reported. If the earlier command died and its payment turns out paid, the new one fails and says so, since whoever runs a
command again after a crash usually means the same payment. The record also keeps the height of the last settlement. The first
plan was to delete the file instead, but then a node one block behind would name a used nonce, and `--no-wait` would report a transfer
that could never apply. The record cannot tell whose payment it holds, so [a later change](attacking-the-mends.md) has the caller name it.

## The price, and what remains

- One key file makes at most one payment a block. Programs that need more number their own transfers.
- `--nonce` is now only a guard. It used to send future nonces, which reported success for a transfer that might never apply.
- `send` downloads the block that it is in, up to 7 MB of JSON, where it used to take the node's word for the height.
- Two *copies* of a key that both pass `--no-wait` can still both exit with 0 for one nonce. Without waiting for a block nobody
  can know. The loser's next `send` fails and says so.

The regression tests are in `crates/cli/tests/cli/payments.rs` and the TypeScript client's network tests. At `487d791` the latter got
three receipts for one payment.
