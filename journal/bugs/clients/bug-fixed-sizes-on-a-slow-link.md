# Large reads and payrolls never got through a slow link

**Each retry was as large as the request that had timed out.** Both clients now cut a late list to an eighth, and double it while
that is quick.

**How it showed.** Two independent testers (models) gave a client 384 kbit/s upwards. No row of a payroll was paid, and 10,000
balances were never read (I7, M5).

**Cause.** A request has 10 s at both ends, and always held 10,000 addresses or 4,096 transfers.

**Fix.** Each node has a *portion* for each kind of list, so one that hangs shrinks no other's. Halving would use up a call's 30 s
in three tries. In Rust, a call gets new time when a large portion has shrunk, and pages of headers have a portion too. In
TypeScript those go on downloading, as blocks do.

**Cost.** The first request still takes 10 s to fail. By calculation, a Rust call with a long list gives up on a hung node after
40 s, where it took 20.

**Test.** `a_batch_that_comes_too_slowly_is_sent_in_smaller_ones`, `a_list_that_comes_too_slowly_is_asked_for_in_shorter_ones`,
and their like in `slow.test.ts`.
