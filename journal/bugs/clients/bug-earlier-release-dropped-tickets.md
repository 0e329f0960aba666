# An earlier release's `send` dropped the tickets

> **Replaced.** The key's record gave way to [a folder of named payments](../../clients/every-payment-has-a-name.md).

**After one payment by `441817a2` with the same key, `--resume TICKET` no longer knew a killed payment.** A copy of the record now outlasts that.

**Who found it.** A review of the code. A test that rewrites the record as that release does then showed it.

**Cause.** That release keeps one payment in the record, and replaces the whole file.

**Fix.** While a caller may yet ask, the record has a copy beside it, `RECORD.tickets`. If the record is found in the earlier form, the copy's entries are merged back.
The copy is renamed first, or it could call a payment unsent that the earlier release has sent.

| Also weighed | Why not |
|---|---|
| A record that earlier releases refuse | A key could not be shared during an upgrade |
| One write for each payment, with no stage | A receipt that was given would be given again to an equal payment's id |
| Sync the folder after each of the two files | Built first. It doubled the syncs, and two tests of a failing sync failed |

**Cost.** Two more small, synced writes for a plain payment, and none with `--once`. The copy is removed once nobody can ask. After a power cut, the order of the two renames is the file system's.

**Test.** `a_ticket_outlasts_a_payment_by_an_earlier_release` kills the command at every step.
