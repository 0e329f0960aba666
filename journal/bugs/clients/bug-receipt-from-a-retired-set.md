# The TypeScript client took a receipt from a set that it knew to be retired

**Once `send` [asked several nodes at a time](bug-wrong-clock-kept-a-payment-unsent.md), an answer could arrive after the client had
learnt that its signers had retired.** It was held only to what the client had known when it asked.

**How it showed.** A liar had the keys of the first set, and the honest node took 2 s for each answer. A client that started from genesis
gave a receipt at height 4 for a payment that was prepared at height 22, and had lost to a rival. That happened in four of five runs.

**Who found it.** A tester who attacked that fix, on `1e087c9`.

**The fix.** An account is held to the newest set that the client knows when the answer arrives. And `send` no longer lowers a payment's
`unusedAt` on an answer that looks recent, since a forger chooses the timestamp.

**The cost.** A query that overlaps a change of the set may be asked again. A payment whose `unusedAt` was edited to too high a number gets
no receipt. A client that has not yet heard of a retirement still believes that set, and after 3 s of waiting it hears it from any of its
nodes. So give it a recent checkpoint.

**The tests** are "nor for a balance that was asked for before the client heard that it had retired" and "nor for a receipt from before the
payment was prepared" in `clients/typescript/test/forgeries.test.ts`.
