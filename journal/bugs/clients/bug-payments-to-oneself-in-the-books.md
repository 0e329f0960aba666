# Both programs for an exchange booked payments to oneself wrongly

**One credited a cancel as a deposit of 1. The other left a withdrawal to the exchange's own address out of the books,** if its reference was mistyped: the customer was debited 300, and nobody credited.

**Who found it.** An independent tester (a model), on real nodes.

**The cause.** A cancel pays 1 to oneself with each nonce. `deposit-addresses.mjs` credited all that came to a customer's address. The guide's program kept the wallet's cancels out of `unmatched` by dropping all that came from the wallet.

**The fix.** A customer's address is never credited with what it pays to itself, in the watch or in a search. The guide's program passes over just what looks like a cancel: 1 from the wallet to itself, with no reference.
A withdrawal of that shape cannot be told from one, so the guide has it refused. Listing cancels as unmatched was the other choice, and would have asked people to assign money that nobody had paid.

TypeScript's `cost` took no reference, so the guide debited one fee too few for such a withdrawal. It now takes the options of `prepare`.

**The tests** are "a cancel of a sweep is no deposit…" and "what the wallet pays to itself…" in `books.test.ts`, and the mistyped withdrawal in `references.test.ts`.
