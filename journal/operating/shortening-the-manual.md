# Shortening the manual, and not the code

- **Decision.** The manual keeps what users must do, the promises, the bounds and the formats that other programs read. The fine rules of each mechanism moved into its journal entry, under "The rule in detail".
- **Main figure.** The manual fell from 59,100 words to under 49,000. **Most of that was moved, and not deleted.** The source missed its aim of 95,000 lines, at about 110,900.
- **Status.** Current.

## The manual

It is the README, ARCHITECTURE.md, the changelog, SECURITY.md and `docs/*.md`, counted by `wc -w`. It had 53,300 words at `728ee5cb`, and protocol 3, archives and private networks added the rest.

| Option | Why not, or what it saved |
|---|---|
| Write each sentence shorter | Compression was already the main fault that a reviewer (a model) had found |
| Move the pages on the lab, its record and the store out of `docs/` | That changes the count, and no reader's work |
| **Move timers, thresholds and rare cases to the entry that gives their reasons** | About 5,300 words, mostly from the pages for developers. What the checker lets pass went to its README |
| **List gains in the changelog, and not changes** | About 1,500. The full list is [here](changes-until-fae65c84.md). So are [the rarer steps](changes-until-728ee5cb.md#all-steps-of-an-upgrade-from-a-build-before-728ee5cb) of an upgrade from before `728ee5cb` |
| **One table of benchmarks** | About 1,200. The other figures are [here](../runs/benchmarks-until-fae65c84.md) |
| **Say each limit once** | About 2,000, from the known issues' details, SECURITY.md's copies of them, and the glossary |

The price is that a moved rule now describes `fae65c84`, and nobody will keep it true. The `params.rs` of each crate has the current values.

## The code

Since `728ee5cb`, 40,100 lines were added under `crates/*/src`, and 11,300 deleted, tests in those files included. Deleted were the holding of blocks and validators' wishes, `--abandon-above` with the clients' searches
for abandoned blocks, the guessing of commas, the command's own logic for paying once, the gathering of fragments for blocks, and all that served running beside builds before `728ee5cb`.

We searched for more in two ways. Of all public functions and types, 23 are named nowhere else in the source. Tests use all but one, which is part of the client's interface. A search for repeated runs of six lines found them only in tests and scripts.
So the 15,900 lines over the aim are features: the client grew by 2,600, the node by 2,800, and the chain, the sync, the store, consensus, the command and the ledger by about 2,000 each. To meet it, one of those would have to go.
