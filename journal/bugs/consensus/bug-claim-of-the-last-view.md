# A claim of view 2^64 - 1 aborted a joiner

**A guess that saves work added one to a peer's view.** Decoders now refuse any height, epoch or view from 2^62 on.

**Who found it.** An independent tester (a model), with `--misbehave false_claims`.

**How it showed.** A joiner that could reach only two of the others aborted with `view overflow` at its 8th to 10th start.

**Cause.** `Fence::expects_to_bar` took the middle one of the claims so far, which among one or two can be the liar's, and called the engine's `View::next`. That panics also in a release. The fuzzers only decoded these messages.

**Fix.** That function subtracts from the node's own view instead. And the bound is checked in headers, claims, pieces, slices, and the epoch and round of each vote and certificate on the mesh.
The fuzzer of the fence's messages now also gives each to the fence. The liar claims the highest view that is decoded, so that it is still heard.

Overflow checks in releases were rejected: each harmless wrap would become a crash that a peer can cause.

**What stays.** Requests on the state port and the API are not bounded so, since 2^64 - 1 means "no end" there. Nor are the engine's own requests for certificates and blocks.

**Tests.** `a_claim_is_refused_if_no_chain_reaches_it_and_no_other_overflows_the_fence`, `a_height_epoch_or_view_that_no_chain_reaches_is_not_decoded` and `no_vote_of_a_round_that_no_chain_reaches_is_passed_on`.
