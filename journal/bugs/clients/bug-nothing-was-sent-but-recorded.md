# `kestrel send` said that nothing was sent, and left the payment for the next run to send

**A save of the payment's record could fail after the file had changed.** The command then prints the payment's id, and says that it
may or may not be paid.

**How it showed.** The key's folder could be written but not synced. Six runs each failed with "nothing was sent" or "nothing new was
sent", and paid three times between them.

**Who found it.** A tester of the clients, on `015288e`.

**The cause.** The record is renamed into place before its folder is synced. And the next run's news that it had finished the payment
was lost to its own failed save, which is [a bug of its own](bug-second-kill-pays-twice.md).

A tester who read this fix saw that the next command still sent that payment, though a power cut could then leave no record of it. A
command now syncs the folder of a file that it did not write, before it sends the payment in it.

**The cost.** One more sync for a payment that is taken up again.

**The test** is `a_payment_that_got_into_the_record_is_named_though_its_folder_could_not_be_synced`, which failed without the fix.
