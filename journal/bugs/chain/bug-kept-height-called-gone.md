# A height whose state was kept was called `gone`

**Its proof needs a certificate, which went with the block when `history_blocks` was below `retain_blocks`.** Such blocks now stay on the disk for proofs alone.

**How it showed.** In the record of an independent tester (a model), `kestrel balance --height` failed where `--no-verify` answered (R3). Our checker excused every `gone` at a named height.

**Cause.** Proofs were read by the same rule as blocks.

**Fix.** No block within twice `retain_blocks` is deleted, and a proof reads whatever is left. Raising the history itself was rejected, since that would change what a node serves and fetches.

The checker now allows `gone` only for an old height, or where a restart, a jump, damage or an incomplete state may explain it. It excused all 1,488 such replies in 72 existing records of fault scenarios.

**Cost.** Up to 240 more blocks on the disk, by default.

**Tests.** `the_heights_of_kept_states_are_proven_however_short_the_history`, and the tester's case. A first test on real nodes passed without the fix, probably since a young state's pieces keep all blocks anyway.
