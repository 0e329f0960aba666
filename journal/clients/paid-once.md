# A payment that reports success is paid, once

- **Decision.** Each payment gets a randomized signature, and a client gives a receipt only if a final block holds those
  very bytes. `kestrel send` also locks the key file, and records its payment before sending it.
- **Main figure.** Five equal `send`s with one key file used to exit with 0, and only two were paid. Now all five are
  paid. Four at once, with copies of one key, had given four successes for one payment.
- **Status.** Current. A command that is run again [must now name its payment](attacking-the-mends.md).

## How the defect came about

A client took the sender's nonce from the last final block. So two payments that were made before the next block got the
same nonce. If they differed, one lost, and its client was told so. If they had the same receiver and amount, they were
the same 144 bytes, because Ed25519 is deterministic. The node rightly took the second for a harmless repeat. Both
clients saw "their" id become final, and both reported success. So the property that makes a retry safe also made a
second payment look like a retry.

The tests missed it because the only test of rival transfers gave them different amounts, in order to tell them apart.
The load generator numbers its own transfers, and no test compared the count of successes with a balance.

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

The signature is hedged Ed25519: 32 random bytes are hashed into the secret prefix from which RFC 8032 derives the
nonce. With broken randomness it falls back to a deterministic signature, and never to a leaked key. Rust uses
`ed25519-dalek`'s `hazmat` module. `@noble/curves` has no such option, so the TypeScript client assembles it from that
library's curve arithmetic in a few lines, which the tests check against real nodes. Nobody without the key can make a
second valid signature from a first, so a relay cannot turn a paid payment into a reported conflict.

A prepared payment carries a height at which its nonce was proven unused. A client that loads it later reads the blocks
from that height on, and so does not need any node to remember the id.

## What `send` does with its record

The record is synced before the first request. The next `send` first finds out what became of the recorded payment, and
goes on only if that outcome is the one that was reported. If the earlier command died and its payment turns out to be
paid, the new command fails and says so. Whoever runs a command again after a crash usually means the same payment.

The record also keeps the height at which the last payment was settled. Our first plan was to delete the file instead.
But a node that is one block behind would then name a used nonce, and `--no-wait` would report a transfer that could
never apply. The record cannot tell which command's payment it holds, so [a later change](attacking-the-mends.md) has
the caller name it.

## The price, and what remains

- One key file makes at most one payment a block. Programs that need more number their own transfers.
- `--nonce` is now only a guard. It used to send future nonces, which reported success for a transfer that might never
  apply.
- `send` downloads the block that it is in, up to 7 MB of JSON, where it used to take the node's word for the height.
- Two *copies* of a key that both pass `--no-wait` can still both exit with 0 for one nonce. Without waiting for a block
  nobody can know. The loser's next `send` fails and says so.

The regression tests are in `crates/cli/tests/cli/payments.rs` and the TypeScript client's network tests. At `487d791`
the latter got three receipts for one payment.
