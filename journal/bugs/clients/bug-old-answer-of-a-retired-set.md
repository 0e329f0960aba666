# Both clients fell back on an old answer of a retired set

**If no node had a recent answer, `account` returned the newest old one, and did not check again whether its signers had retired.** Both
clients now do.

**How it showed.** A liar gave an account at height 2, signed by the first set. Another call of the same TypeScript client then took the handover, and the
honest node failed the query. The call returned the liar's answer in both of two runs.

**Who found it.** A tester who attacked [a related fix](bug-receipt-from-a-retired-set.md), on `f233dd6`. A developer then found the same in the
Rust client, which also took such an answer if a clone had heard of the retirement while it waited.

**The cause.** An answer was held only to the sets that the client had known when it asked.

**The fix.** It is held to the newest set that the client knows when the call returns.

**The cost.** Such a call now fails, or asks again.

**The tests** are "a retired set cannot vouch for a balance kept while a newer one was sought" in `clients/typescript/test/forgeries.test.ts`, and
`a_client_does_not_fall_back_on_an_old_answer_whose_signers_it_has_since_seen_retire` and the test after it in `crates/cli`. All three failed without the fix.

A tester then saw by reading that TypeScript's fallback also hid the error `expired`. It no longer does, and the test is "an old answer does not hide that the client's trust has expired".
