# The search for one address held up all of an exchange's credits

**The guide's program credited nobody while it read backwards for a new address, and began that anew after each kill.** The search now runs beside the watch, and its progress is in the books.

**Who found it.** The author of [the last fix](bug-new-address-stopped-all-credits.md), by reading. For an address that has spent anything, the search reads every block back to the start.
An independent tester (a model) then showed that it never ended if its block was dropped and one node was down.

**Cause.** The books could say only that an address was covered or not, so the search had to end before the watch could move their height.

**Fix.** `searches` has, for each new address, the height at which the watch took it over, the next block to read, and the balance that is still unexplained. They are saved with the credits.
A search that fails is named and tried again each minute, so it goes on by itself once a node has the blocks. Nobody need credit such deposits by hand.

**Cost.** The program is 20 lines longer.

**Tests.** `all are credited while a search is held up by a block that is hung`, and the same with `gone`, in `clients/typescript/test/books.test.ts`. Both failed before the fix.
