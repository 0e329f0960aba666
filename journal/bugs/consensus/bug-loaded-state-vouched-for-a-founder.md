# Loading the first state vouched for a founder

**`init --accounts-file` and `db refound BACKUP` set the mark in memory, so founders that had lost their homes could begin a second history by repeating their setup.** A founder now begins only on `kestrel validator begin`.

**Who found it.** It was a known issue, listed as having no fix. An independent reviewer (a model) proposed this one.

**How it showed.** In a test, three of four founders lost their homes and their memory, ran `init` with the accounts again, and voted from height 0.

**Cause.** Whoever loaded the state was taken to know that the chain was new. But that command is also the natural way to set a lost machine up again.

**Fix.** Both commands leave the home [in doubt](../../consensus/mark-in-memory.md), and print the command that ends it. So does the node's status. A founder in doubt joins a chain that runs as one that has lost its disk, and needs no word.
`init` still sets the mark for a key that it has just made, and `testnet` and `devnet` for theirs.

**What stays.** It is a question in place of a guess, and no proof: operators who give that word falsely, or set `trust_disk`, can still fork the chain. Nothing on those machines knows of the first history.
A fresh signature of the governors would move the question to them, and is a new protocol.

**Cost.** One more command for each founder. A script that founds a chain must add it.

**Test.** `founders_that_load_the_accounts_again_begin_no_second_history_unasked`.
