# A watch resumes after a hash, and old books are counted anew

**On a chain that continues another, a watch that begins above height 1 must name the hash of the block before, or the chain's id.** The exchange's program follows a refounding by itself if its books end at or below
the last block that counts. On real nodes it credited 123, which was right, and refused books that held a lost deposit of 7,000.

## Heights recur

A new chain begins again at height 1. Books at height 1,000,000 of the old chain would wait eleven days for the next block, and then go on as if nothing had been skipped.

| Option | Verdict |
|---|---|
| Check the first block's parent, and no more | Right, but silent until the new chain has that height. So the watch first takes a poll, and fails at once if the chain is over ten blocks short of it |
| Require the chain's id alone | Enough in principle, but existing books have saved hashes and no id. It is kept for a height that has no hash, such as that of `balance` or of a search backwards |
| Let the library cross from one chain to the next by itself | Not built. It would need two lists of nodes, and its callers rely on heights that only rise |

A watch from height 1 needs neither, since it skips no block of its chain.

## The exchange's program

The books now name their chain. If they lack blocks of the old one, the program reads those with a second client that accepts stale answers. That is safe because it saves nothing until the last has the hash that the new genesis names.
If the books have passed that block, it stops: taking credit back is the exchange's decision. A search for the earlier deposits of a new address ends at the new chain's first block, and an address that it has not explained by then is listed in `unsearched`.

## Books that list no addresses

The program of `441817a2` saved credits, and not the addresses that they cover. Its successor guessed those from the credits. Independent testers (models) [showed](../bugs/clients/bug-old-books-covered-new-addresses.md) that a replaced address lost 70, and that a debit gave 60 too much.
Such books can be the very same as sound ones, so no rule can tell them apart.

The program now leaves them untouched, counts anew into `recount.json` up to the same block, and ends with an error. That costs one reading of all blocks since the start, and a comparison by hand.
It does the same with books that the old program has moved on, or whose guess was still under way. Books on which `728ee5cb` has finished its guess cannot be recognized, so the upgrade notes advise a recount.

The tests are in `clients/typescript/test/books.test.ts`, and [a script](../../checker/findings/clients_of_a_chain_that_has_ended.py) runs the program across a real refounding.
