# One dropped block left every paid row of a payroll open

**When the first row's block was gone, the command and `send_all` gave up all rows with used nonces.** They now give up only those below the sender's lowest nonce in the blocks that are kept.

**How it showed.** An independent tester (a model) ran a payroll of 600 rows again when 390 were in kept blocks (M11). None was reported as paid.

**Cause.** The search asked for one nonce, and its error ended the whole list.

**Fix.** It returns the first block to be had with that nonce or a later one, and why earlier blocks were missed. `send_in_steps` reports the missed payments and goes on.
[The cost](bug-rival-beyond-the-newest-blocks.md) is that of reading the kept blocks.

**Test.** `rows_in_kept_blocks_are_paid_though_the_first_rows_blocks_are_dropped` failed without the fix.
