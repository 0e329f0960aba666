# One use of `acceptExpired` made a retired set trusted for another period

**The waiver is kept apart from the date, and is never saved.**

**How it showed.** An independent tester (a model) read one block with `acceptExpired` and saved the watch's checkpoint, as
the guide for exchanges does (T8). It named a long-retired set as in office now, and commands began from it with no flag.

**Cause.** Both clients and the command waived the period by setting the set's date to the present.

**Fix.** `Trust` has a field for the time of the waiver, which no checkpoint holds. Only `init --accept-expired` still dates a
set on the operator's word, [on purpose](../../chain/trusting-period.md#smaller-decisions).

**Cost.** A program that catches up over several runs needs the option in each, until it has reached a recent block.

**Tests.** `neither_a_handovers_date_nor_a_waiver_puts_off_the_expiry_of_a_checkpoint`, and its like in `forgeries.test.ts`. That also
covers a lead of the same tester: in TypeScript, a checkpoint with no set gave its date to the founders.
