# An expired genesis was believed at height 0

**The TypeScript client now checks the age of its trust for every answer about an account.** Before, it skipped that at height 0.

**How it showed.** The genesis had expired, and three of its four founders had been replaced. A node that replayed the answer for
height 0, and signed a poll with the retired keys, made `recentAccount` return the first balance of an account that was empty by then.
A replay alone made `account` return it, as of height 0. Both calls should have thrown `expired`. The Rust client refused.

**Who found it.** A tester of the clients, on `ae96608`.

**The cause.** The age was checked with each certificate, and an answer for height 0 has none.

**The fix.** `verifyAccount` checks the age first. A poll is judged only after an account has passed there.

**The cost.** None.

**The test** is "expired trust believes no answer for height 0, though that has no certificate", in `clients/typescript/test/forgeries.test.ts`.
