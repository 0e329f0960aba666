# A month that was still running was called complete

A job whose clock was 3 s fast left three payments in neither month's statement. The command now waits for the chain.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** January's statement ended at block 30 and February's began at 34. The first read just like that of a finished month.

**The cause.** The command ignored that the month's end had no block yet.

**The fix.** If the month is over by this machine's clock, or will be within a minute, the command waits up to 150 s for the chain to pass its end, and then fails. Before that, and with `--stale`, it gives the month so far and says so.

**The cost.** A statement at midnight comes some seconds later.

**The test** is `no_statement_or_page_claims_a_block_or_a_month_that_it_has_only_in_part`, of `statements::successive` in `crates/cli`. It covers the remark. The wait needs a false clock, and was seen only with the tester's script.
