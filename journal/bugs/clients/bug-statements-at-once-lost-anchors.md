# Statements that ran at once lost each other's anchors

Of 276 credits, 30 never came and over 200 came again. Two `kestrel sign` at once lost a signature in the same way. Both now lock their file.

**Who found it.** Two independent testers (models), on `d595354a`.

**How it showed.** Daily statements of four accounts ran in parallel with one file of `--anchors`, and all exited with 0.

**The cause.** Each read the file, and later replaced it.

**The fix.** `statement` holds a lock on the file from its reading to its replacement, so that two runs for one account also share out its rows. `sign` locks only after the signer has answered, reads again, and keeps the signatures that it finds.

**The cost.** Statements that share a file take turns.

**The test** is `joined_statements_equal_the_ledger_whatever_else_is_run_with_their_file`, with `two_who_sign_one_file_at_once_are_both_in_it`, of `statements::successive` in `crates/cli`.
