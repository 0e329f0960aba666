# The exchange credited a deposit twice after a rollback of its program

> **Replaced.** Such books are now [refused, and counted anew](../../clients/books-across-a-refounding.md).

**A customer who was added while the program of `441817a2` ran again was credited 140 for 70.** The rule for [that program's books](bug-old-books-covered-new-addresses.md) now applies whenever it has run.

**Who found it.** An independent tester (a model).

**Cause.** The earlier program keeps the list of covered addresses as it is, and credits others too. The new one set credit against a search only if there was no list at all.

**Fix.** It goes by the height, which only the earlier program moves without the hash. That rule's cost and its limits apply here too.

**Test.** `what an earlier program has credited after a rollback is not credited again`, in `clients/typescript/test/books.test.ts`.
