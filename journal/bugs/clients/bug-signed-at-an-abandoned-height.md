# The libraries could not settle a payment below the height at which it was signed

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**After `--abandon-above`, a saved payment that was sent again could become final below its `unusedAt`, and every call left it `open`.** Both libraries now settle it once the chain has passed that height.

**Who found it.** An independent tester (a model), in TypeScript. The Rust library had the same bound.

**Cause.** No block up to that height was believed or searched. The command lowers the height to 0, which it may because its file also holds the validator set.

**The failed attempt.** Without the bound in TypeScript, the payment was settled. But keys that had retired before it was signed could then forge an account and a receipt at their own heights.

**Fix.** If no block above that height has the nonce, the search goes on downwards, by parents' digests from a head that is above it. Keys that can sign such a head could as well put the payment there, so a forger gains nothing.

A rival down there counts only if the head is of about now. The head's history might be the abandoned one, and the caller would pay twice. The payment's own bytes need no such test, since that history cannot hold them below that height.
The command keeps its own rule for the rest.

**Cost.** The blocks from `unusedAt` down to the payment are read. A payment whose `unusedAt` is simply too high now gets its receipt, so `the_library_tells_its_callers_mistakes_from_lies` expects that, and has another mistake in its place.

**What stays open.** Until the new chain has passed that height, the payment is left open. To settle it sooner, start the client from a recent checkpoint, and set its `unusedAt` to the height above which blocks were abandoned.

**Tests.** `the_library_settles_payments_below_the_abandoned_height_at_which_they_were_signed` and the two after it, four in `clients/typescript/test/abandoned.test.ts`, and
`checker/reproductions/signed_at_an_abandoned_height.py`. In each language the last is an expected failure.
