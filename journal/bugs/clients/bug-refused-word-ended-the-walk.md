# A refused shortcut ended the walk through the headers

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**Behind a round-robin nginx with one cut-off node, a paid `--once` file that was 520 blocks old was not confirmed.** The walk now goes on without the node's word.

**How it showed.** An independent tester (a model) saw "may or may not be paid" after 30 s. With the two nodes as two URLs it took 0.1 s.

**Cause.** Each step also asks for [the node's word](bug-one-url-vouched-for-two-histories.md) on the saved block, until it has that. A refusal of that failed the step, though it had advanced. So it never renewed its time, and stayed at four headers.

**Cost.** None.

**Test.** `a_paid_file_is_confirmed_though_each_question_about_its_own_header_is_refused`.
