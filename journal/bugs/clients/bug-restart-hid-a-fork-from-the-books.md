# A restart hid abandoned blocks from an exchange

> **Replaced.** A watch now [resumes after a hash](../../clients/books-across-a-refounding.md).

**After `--abandon-above`, the guide's program ended once, was restarted, and credited a deposit a second time.** The books now hold their last block's hash, and no start goes on without that block.

**How it showed.** An independent tester (a model) abandoned a credited deposit of 300, which its payer then made again. The address had 300, and was credited 600.

**Cause.** A watch checks each block against the one before, but only within one run.

**Fix.** The program reads the books' last block again, and compares. It does not take credits back by itself, since they may have been withdrawn. The guide says what to do.

**Cost.** One more block at each start. Books of an earlier program have no hash until their next block.

**Test.** `no start goes on from books whose last block the chain has abandoned`, in `clients/typescript/test/books.test.ts`.

**Two gaps,** which another tester (a model) found. The search for a new address took each block alone, and so credited abandoned ones from a stale node. Each must now lead to the books' hash, which doubles the search's downloads.
And the earlier program moves the height but not the hash, so after a rollback no start went on. The hash now has a height of its own. The next two tests show these.
