# A key's next command sent a successor whose loss was abandoned

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**Only a command's own file was checked against the chain, and not what the key's record held open.** Now that is checked too before it is sent.

**How it showed.** An independent tester (a model) left a successor open and abandoned the block of its loss. A copy of the file paid the original, and the key's next, unrelated `send` paid the successor.

**Fix.** If a block that open payments rest on is gone from the chain, they are withdrawn from the record. Their own command starts them over.
We do not reopen the file from the other command, since an earlier release's file can be refused then, which would hold up the key.

**Cost.** Two more requests, if the earlier command left a successor or a partly settled payroll.

**Test.** `the_keys_next_command_sends_no_successor_whose_loss_is_abandoned`.
