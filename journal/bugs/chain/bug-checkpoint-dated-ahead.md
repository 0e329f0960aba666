# A handover dated a century ahead made a checkpoint that never expired

**Every timestamp is bounded where it enters `Trust`, and a checkpoint that is dated far ahead is refused.**

**How it showed.** An independent tester (a model) signed a true handover anew with the retired keys and a late date (T7).
`validator checkpoint` printed that date, and the file and its digest still worked after the period.

**Cause.** The bound of an hour was in the Rust client's path for blocks, and handovers took another. A future date counted as an age of 0.

**Fix.** The bound is in `Trust::renew`, which both use. Both clients, `init` and `join` refuse a date that is over a period
and an hour ahead. An hour alone would refuse a fresh checkpoint on a machine in the wrong time zone.

**Cost.** A client whose clock is behind by over a period refuses a fresh checkpoint, and says that it is ahead.

**Tests.** `neither_a_handovers_date_nor_a_waiver_puts_off_the_expiry_of_a_checkpoint`, and its like in `forgeries.test.ts`.
