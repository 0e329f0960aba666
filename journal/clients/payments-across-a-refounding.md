# A saved payment goes on to the chain that continues its own

**A payment at or below the old chain's last kept block stands. One that is proven unpaid there is signed for the new chain, from the sender's first nonce on it. Any other stays open.**
That replaced the payers' search for two histories, and ended the double payment by an abandoned successor, which had paid 600 for 300.

## The problem

`--abandon-above` gave one chain id two histories. A payment and [its successor](derived-successors.md) could then both be valid, and anyone could send the abandoned one. Payers
walked headers to tell which history went on, and took a node's word after 2 s. Now a disaster founds a new chain, on which no old transfer counts. The payer
only has to know which payments the old state includes, and make the others once, whichever copies of its files are run.

## Which nonce the new transfer takes

All were only reasoned, but the last.

| Option | Why not, or why |
|---|---|
| The same nonce | It is safe without knowing anything, since a used nonce cannot apply. But it waits for every earlier payment of the key to be run again, and some never will be |
| The sender's next nonce | Two copies of a file would take different ones, and both pay |
| Any nonce, with bytes that every copy recognises | It works for one payment. Two copies of a payroll that see a rival at different times give one row two nonces, and both can apply |
| **The unpaid rows in their order, from the sender's nonce at height 0** | All copies derive the same bytes, from the first signatures. Nonces that are used by then are passed through like any lost ones |

The nonce at height 0 is that of the sender's first transfer on the new chain, so the blocks are read from height 1 until there is one. None is read if the key has
not paid since the file's own nonce. A proof of the account at height 0 would spare the reading, but nodes keep that state only while the reading is short anyway.
So run payers soon: after a day, a key that has not paid yet can have 86,400 blocks to read. We have not timed that.

## What stays open

The same nonce decides which rows are unpaid: all from it upwards. A lower one was used in the old chain, by the payment or by a rival, and only that block can tell. The same
holds for a lost payment whose copy may have paid a successor, and for a file that has missed a whole chain. Then no row of the file is sent, since the order of
the rows must be the same in all copies. A run against the old blocks, with the old genesis and `--stale`, writes the outcome.

A payment without a name that had lost its nonce stays lost, even if that block is gone. Its caller was told to make it again.

On four real nodes, three payers were killed at random and a payroll of 600 rows was killed half way. All disks were then lost, and the backup was six blocks old. Everyone ran
again at once, and so did a copy of the payroll. All 642 payments were made once, and two commands needed the old blocks (one run of
[the script](../../checker/findings/payers_across_a_refounding.py)). If some rows are unpaid, the run against the old blocks fails after 30 s, but has saved what it found.

## The payer's word, and lost accounts

Two things that this design took for evidence were none: [that no cancel is to be seen](../bugs/clients/bug-copy-paid-after-a-voided-cancel.md), and [that an account has nonce 0](../bugs/clients/bug-lost-account-paid-again.md).
For the first, nothing is made anew without `--carry-over`. To carry over unasked from the payment's own folder would not do, since another machine may have cancelled it. For the second, only the last option was built.

| How a payer learns that its account was not lost | Why not, or why |
|---|---|
| A nonce below what its file has seen gives the loss away | Not for a key's first payment, nor once the account has paid as often again |
| A balance at height 0 | Nodes soon drop that state, and deriving it means replaying the key's blocks with their fees |
| A field in the genesis that lists the losses | A genesis of `d595354a` has none, and would pass for one without losses |
| A field that says "none lost", or holds the last header | `d595354a` refuses unknown fields, so no node of a new chain could go back to it |
| **The salt ends with eight zero bytes if no refounding has lost an account** | The chain id covers it, every release can read it, and a random salt says nothing |

The cost falls on chains without that word. There the payer reads the blocks up to the key's first payment, or all of them if it has made none. A key's very first payment stays in doubt, unless it was signed after the last kept block.

## The one check that is kept

Nothing marks a chain on which an earlier release abandoned blocks. So a saved outcome is an error if the sender's nonce is unused, or if a node has another header at that
height and none has the saved one. One liar therefore blocks nothing.
