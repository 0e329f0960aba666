# Copies of a file paid twice after blocks were abandoned

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**[The fix for abandoned payments](bug-abandoned-payment-called-final.md) sent a successor again, although the loss that allowed it was abandoned too.** A successor now keeps the payment that was signed first, and all rows start over from those.

**How it showed.** An independent tester (a model) copied an open file, let a rival take its nonce and its successor be paid, and abandoned both blocks. The copy paid the original, and the file the successor.

**Fix.** Successors are [derived](../../clients/derived-successors.md), so copies that start from the same bytes meet again on the new history. The block of the loss is checked also while its successor is open.

**Cost.** A successor takes twice the room in its file. An earlier release's file that may hold one is refused after an abandonment.

**Not covered.** [Three other ways to pay twice](bug-successors-outlive-an-abandonment.md) were found later, and one stays open.

**Test.** `copies_of_a_file_pay_once_though_the_loss_of_its_nonce_is_abandoned`.
