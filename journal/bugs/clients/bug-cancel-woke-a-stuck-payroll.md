# Cancelling a stuck payroll got most of its rows paid

**The first cancel closed the gap before the parked rows, and those then beat the later cancels.** Clients now send the later cancels first, and a node puts them before rows that lack an earlier nonce.

**Who found it.** An independent tester (a model), on `d595354a`. It had been listed only as a cost in time: "16 a block".

**How it showed.** A copy of the key took a payroll's first nonce and half of its money. The second row lacked funds, so none of the 40 could apply. `cancel` failed, and 23 rows were paid.

**The cause.** A bundle takes 16 nonces. Once the first cancel was in a block, the row after it could apply, and it had come to the node before the second cancel. The earlier tests had drained the account, so no row could apply even then.

**The fix** has [four parts](../../clients/cancelling-in-the-machine.md#the-options):

- All three clients give every node of their list the later cancels, and only then the first. They send none unless the funds cover all.
- A node puts a cancel before its rivals if the nonce before theirs is unused, and keeps it there. A rival still passes it if only that has the funds.
- A leader that has both from different nodes takes the cancel.
- A row that can apply when the cancel comes keeps its turn. `cancel` then fails, and prints which rows are paid.

The clients' part alone changed nothing: 23 of 40 were paid. With the node's, none was. Nor was any of 3,000 or 16,000 rows at two nodes, whose cancels took 11 and 22 s on a busy machine (one run each). So nodes upgrade first.
A node that is not in the client's list can still win with its rows, if the cancels take more than one block (*reasoned*).

**The tests** are `a_cancel_of_a_stuck_payroll_wakes_none_of_its_rows` on real nodes, which fails without the node's part, `a_cancel_goes_before_a_rival_that_lacks_an_earlier_nonce_and_stays_there`, and `clients/transcripts/cancels.json`.
