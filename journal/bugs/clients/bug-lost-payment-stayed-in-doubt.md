# A payment that had lost its nonce stayed "may or may not be paid"

**On nodes that drop old blocks, `send --once FILE` could fail for good after a copy of the key took its nonce.** It now signs the payment anew in
both cases that were found. Nothing was paid twice, and it still signs anew only after a verified block has shown the other transfer.

**Who found it.** A tester of the clients, on `d659a5b`, with `history_blocks = 20`.

**The first case.** `send --resume`, or the key's next payment, proved the loss, and the nodes then dropped that block. Those commands [told the
file only of a payment that was paid](bug-proven-payment-forgotten.md). They now note the loss beside a file that still holds that payment, unless its notes say that it is paid.
A first fix removed the file. A second tester found that a link to it then led nowhere, so that `--once LINK` was refused for good.

**The second case.** The other transfer was in one of the newest blocks, but the checkpoint was newer than the payment. The command then turns to the
set that was saved with the payment, once that is shown to lead to the checkpoint. It showed that with the first block of the checkpoint's set, which had been
dropped. Now the handovers alone will do, since nodes keep them.

**The cost.** The notes have a new field, which earlier builds ignore. In the second case each node is asked for its handovers.

**The tests** are `a_payment_that_another_command_has_proven_lost_is_signed_anew_once_that_block_is_dropped` and
`a_recent_rival_is_found_though_the_first_block_of_the_checkpoints_set_is_dropped`. Both failed without the fix.

## What remains

A third tester found two small bugs. We fixed both in `4fe157e`, and undid that once a fourth had shown that each fix was worse than its bug.

- **If the file's own command removes a lost payment and then signs nothing, a link to the file is refused.** We followed such a link if the notes
  showed the loss. But they show it while the file is still there, so a user who had renamed the file paid twice, in six of six tries. The expected failure is
  `a_link_to_a_lost_payment_can_be_used_again_after_a_run_that_signed_nothing`.
- **To note a loss waits for as long as another process keeps the file's folder locked.** We left the note out if the lock was taken. But the payments of other keys
  take it too, and beside six of those on a slow disk, 10 of 24 lost payments stayed in doubt. The expected failure is
  `a_loss_is_noted_though_another_process_keeps_the_folder_locked`.
