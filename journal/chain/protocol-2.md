# New chains begin with protocol 2, and their chain id does not say so

A genesis names its first protocol in a field that the chain id and the set's digest leave out. Validators bind it into the handshake
of their connections instead. So a verifier that was written for protocol 1 checks a new chain unchanged, if it ignores unknown fields. The Rust one of `385e602` does not.
Protocol 2 makes a transfer from any of the 14 keys of small order invalid.

## The problem

Under ZIP 215 anyone can sign for [14 addresses](../bugs/chain/bug-keys-of-small-order.md), one of which is all zeros. Refusing such transfers changes
which blocks are valid, so it needs a new protocol. Until now every chain began with protocol 1, and nothing in a genesis could say otherwise.

## The options

All were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Begin with protocol 1, and have the governors switch | The default would be the unsafe rule |
| Put the protocol into the chain id, like the fees | Every verifier computes the chain id from the file, and would refuse each new chain |
| Give the first set a switch `(2, 0)` | The set's digest is in every header, so the same verifiers would refuse every proof |
| A field that no digest covers, and nothing else | A validator whose file had lost the line would vote by other rules, and nobody would notice |
| **That field, bound into the validators' handshake** | Such a validator cannot connect. The error does not name the field |

Only a voter applies the rule. A client or a follower believes a certificate, so neither needs the field.
A later rule, [the fee for an empty account](../recovery/deriving-account-fees.md#the-rule-of-protocol-2), binds all who execute blocks, but only on chains that began with protocol 1.

## What followed from it

- A set no longer knows the protocol in force without the genesis. It takes a chain's first switch on trust, as it does all signatures,
  and `Change::authorize` checks that switch against the genesis before anyone votes.
- The mempool refuses these senders under every protocol. If it went by the protocol, a transfer that it took just before a switch would
  spoil each block that it was put into afterwards.
- `is_anyones` decoded the curve point of one address in 64, chosen by one byte. It now runs for every transfer, and a sender could have
  searched for such a key. It compares eight bytes first.
- Messages between nodes changed too, with no second path. A node therefore greets as if protocol 2 were in force even on an older
  chain, which makes a build of protocol 1 refuse it, and tell its operator to upgrade.
