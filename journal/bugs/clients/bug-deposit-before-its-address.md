# The exchange missed a deposit to an address that it had not loaded

**The guide's program never credited what a new address was paid before its restart.** It now reads backwards for such addresses.

**How it showed.** A review of the code found it. The guide only warned of it.

**Cause.** The books had one height for all addresses, and a new address began there.

**Fix.** The books list the addresses that they cover. For a new one, the program reads its proven account, and then blocks
downwards until the deposits add up to its balance. Those at or below the books' height are credited, in the same write that lists
the address. Books from the earlier program have no list, and were [wrongly taken](bug-old-books-covered-new-addresses.md) to cover all customers.

Two other ways were weighed, and not built. To read all blocks again for each new customer takes hours, and fails on pruned nodes.
To credit the balance itself would count money from before the start.

**Cost.** An address that was never paid takes no block. One that has spent anything takes all blocks back to the start, since its
balance then explains nothing.

**Test.** `the guide credits each deposit once and pays each withdrawal once` pays two addresses before they are loaded, and
spends from one.
