# Refusing mistakes that cannot be undone

- **Decision.** Input that a person types is refused unless it is clearly what was meant. Addresses carry a Bech32m
  checksum, and `send --to` accepts no other form.
- **Main figure.** An address with one wrong digit used to be paid. Now all of the roughly 2,200 ways to replace or drop
  one character of a test address are refused.
- **Status.** Current.

## How the defects came about

Each parser accepted whatever it could read, and each test gave it either right input or input that could not be read.
Nobody had tried input that is well formed and wrong. Six tests in `crates/cli/tests/cli/mistakes.rs` now do, and all
fail at `487d791`.

| At `487d791` | Cause | Now |
|---|---|---|
| An address with one wrong digit was paid | Any 32 bytes can receive, and addresses were bare hex | A checksum |
| A line of CSV became a genesis made of its ASCII bytes | Any multiple of 40 bytes is a list of records | `*.csv` is read as CSV, other text is refused, and the count and supply are printed |
| `?minheight=99999999` was answered at height 165 | Serde ignores unknown fields, and most routes never read their query | A 400 on every route |
| A second `init` advised removing `node.key` | One message served for every file that exists | No message about an existing file advises removing it |
| `KESTREL_API` overrode a typed `--home` | The argument parser fills a flag from its variable, so the code could not tell which was typed | Flags, then `--home`, then variables |

## The checksum

The options were only reasoned.

| Form of an address | Characters | Mistakes that it catches |
|---|---|---|
| Hex with a checksum in its case, as in EIP-55 | 64 | Most mistakes, but lower case passes as "no checksum" |
| Base58Check | about 50 | All but one mistake in 2^32, with no guarantee. It mixes cases |
| **Bech32m** | 62 | Any four wrong characters, and all but about one in 2^30 of the rest. Its prefix tells it from an id or a key |

The libraries are `bech32` (from rust-bitcoin) and `@scure/base` (from the author of the TypeScript client's other two
dependencies). Shared test vectors check that they agree.

A checksum protects nobody if the same option also accepts the bare form, since people paste whatever they have. So
`--to` and `--governor`, where a mistake is permanent, refuse hex, and programs use `--to-hex`. `balance`, the API, CSV
files and the client libraries accept both forms, because their input comes from programs.

## Two details

The parameters that a route accepts are read from the OpenAPI description, so a new route is strict with no code of its
own. The fast path for account queries bypasses the router, and would have kept the very defect that was reported. It
now hands any query that it does not fully understand to the router.

A file counts as text if its first 4,000 bytes have no zero byte and are over four fifths printable ASCII, either in
UTF-8 or in UTF-16 with a byte order mark. A real binary record has a zero byte unless its balance is at least 2^56, and
even then its address would have to be printable.

## The rule in detail, at `fae65c84`

The commands that list or change the validators call it. The request is empty, or a change that is on its way, with one governor's [notice](../../docs/protocol.md#amendments) in the place of its approvals. On a true notice the node grants no leave to stop for 15 s, and for at most two minutes in three. The reply is
JSON, to which later releases may add: the node's mesh `key`, its `build` and `height`, and whether it is `complete`, `following` and
`signing`. `clock_ms` is its time. On a true notice it dials both ports of up to 16 newcomers, of that change and of the final ones that wait, and lists the keys that are `unreached`. It says `awaits_earlier` while an earlier change is not final, and `gate_opens` from 30 s before it may grant leave again. Those are unproven claims. If it speaks the protocol asked about, `ready` is its [signature](../../docs/protocol.md#amendments) to that effect.
