# An earlier build refused the files of `kestrel send`

**The build of `59d6e77` failed with `unknown field` on a payment's file that this build wrote.** Nothing was paid twice. The
payment now has its earlier form again, and what was added to it is kept apart, as *notes*.

**How it showed.** A tester of the operator's tools paid once and put the earlier build back, and 4 of 4 later payments
with that key failed. That build also does not start with `assured_load` in `config.toml`. The operator writes that
setting, and the runbook now says to remove it.

**The cause.** A payment had gained its validator set and the height at which it was paid, and the earlier build refuses
a payment with fields that it does not know.

**The fix.** A key's record has the notes in a field beside the payment, which that build skips. The file of `--once` has
no such place, so its notes are in `FILE.kestrel-notes`, which is written first.

**Why a second file cannot cause a second payment.** Only the first file decides whether a payment is signed, and it is
removed only on proof that another transfer took its nonce. Notes repeat their payment, and count for no other. A name
that ends like that of notes is refused for a payment, so notes never replace one.

A tester who attacked this saw a copy of the key, which lost the race for a file, replace the winner's notes. Both are now written
under a lock on their folder, and only if there is no file. `of_two_commands_that_found_no_file_the_first_keeps_it` checks that.

**The cost.** One more file and two more syncs for each `--once`. A file that is copied without its notes needs its block
again. If that is gone or its set has retired, the command says that the payment may or may not be paid, and pays nothing.

**A payment whose outcome is unproven.** The earlier build also refused the stage `unproven`. The record now gives the
stage as `named`, with the height in a field that the earlier build skips. That build then tries to settle the payment
before it signs another. If no node has the block, it sends nothing, just as with a payment of its own, which is [a bug of
that build](bug-expired-exchange-guide.md). `the_record_of_an_unproven_payment_can_be_read_after_a_rollback` is the test.

**The tests.** `the_file_of_a_payment_can_be_read_after_a_rollback`, `the_record_of_a_key_can_be_read_after_a_rollback` and
`notes_speak_only_for_their_own_payment_and_replace_none` in `crates/cli`. The tester's ten commands, with the two builds
taking turns on the same files, now all succeed, and each payment is made once.
