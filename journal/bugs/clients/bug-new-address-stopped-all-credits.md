# One new address could stop all of an exchange's credits

**The guide's program now goes on if a new address's earlier deposits are in dropped blocks, and keeps watching an address that leaves its file.**

An independent tester (a model) found both in [the fix for deposits that come before their address](bug-deposit-before-its-address.md).

- The search backwards ran before the watch, and a `gone` ended it. So one appended address ended every start, with an error that named nobody. The books now keep such an address's search open, and the program names it.
- The books kept an address that had left `customers.txt`, but the program no longer watched it. Listed again, it counted as covered, and a deposit of 70 was never credited. To forget it would credit its old deposits twice, so the books keep its name and it stays watched.

That search [now runs beside the watch](bug-search-held-up-all-credits.md).

The tests are in `clients/typescript/test/books.test.ts`, with a stand-in for the client.
