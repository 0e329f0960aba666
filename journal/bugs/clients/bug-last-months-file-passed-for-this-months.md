# A shared account's steps succeeded next month, and paid nothing

**`send --out` now exits with 4 if its file is already there and the nonce in it is used.**

**How it showed.** An independent tester (a model) typed the manual's four commands for a shared account again, as for the next month's rent. All exited with 0, and `submit` printed last month's block.

**Cause.** The command took an equal file for a second try, although it had just read that the file's nonce was used.

**Fix.** It cannot tell a late retry from a new payment, so it says so, and names both ways on. With `--nonce` the command names that very payment, and still succeeds.

Test: `a_file_of_out_whose_nonce_is_used_does_not_pass_for_the_next_payment`.
