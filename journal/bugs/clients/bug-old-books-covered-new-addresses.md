# An earlier program's books passed for covering a new address

> **Replaced.** Such books are now [refused, and counted anew](../../clients/books-across-a-refounding.md).

**The exchange's program never credited the earlier deposits of an address that was added just before its first run on the books of `441817a2`.** It now
takes such books to cover only an address whose credit shows it.

**How it showed.** An independent tester (a model) paid 70 to a new customer, appended her, and started the new program on the old books. She had no credit, and there was no error.

**Cause.** Those books list no addresses, so the program took the file of that moment for their list.

**Fix.** A customer who has credit and one address is covered. All other addresses are searched. For a customer without credit that can count nothing twice.
For one with several addresses the books do not say which was paid, so all are searched, and the old credit is set against what is found.

To do that for every customer would have been one rule fewer. But each address that was ever emptied would then take all blocks back to the start, and would raise a false alarm at nodes that have dropped them.

**Cost.** That does happen, once, for a customer who has credit and several addresses. The rule also needs `credit` to be the sum of all deposits, as the program keeps it.

**Test.** `addresses that are added to an earlier program's books get their earlier deposits`, in `clients/typescript/test/books.test.ts`. It failed before the fix.

**What stays open.** Another tester (a model) replaced or removed a line before the first run, and 70 went uncredited. With a debit in `credit`, a customer of two addresses got 60 too much.
Such books and files can be the very same as sound ones, and without the old address no search tells them apart. We tried searching an only address that has spent nothing and holds less than its credit.
That missed a replacement that holds as much, and credited deposits twice where the credit had been raised by hand, so we dropped it. The last test in that file is expected to fail.
