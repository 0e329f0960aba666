# The TypeScript client falls back on an old answer of a retired set

**If no node has a recent answer, `account` returns the newest old one, and does not check again whether its signers have retired.** This is
open.

**How it showed.** A liar gave an account at height 2, signed by the first set. Another call of the same client then took the handover, and the
honest node failed the query. The call returned the liar's answer in both of two runs.

**Who found it.** A tester who attacked [a related fix](bug-receipt-from-a-retired-set.md), on `f233dd6`.

**The fix that is left to try.** The fallback should hold that answer to the first height of the newest set.

**The test.** There is none yet.
