# A lagging node behind a balancer had all headers read

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**Beside a cut-off node behind the same URL, a paid `--once` file read every header since its block.** That node's refusal now says where its chain ends, and is passed over.

**How it showed.** An independent tester (a model) saw 83 s for 170 blocks at a second a request, against 8.6 s before [the fix that caused it](bug-one-url-vouched-for-two-histories.md).

**Cause.** Any refusal voided the URL's word. It had to, since the node that refuses may be the good one, which has just joined, while one with an abandoned history agrees.

**Fix.** A node whose chain ends below the header lists its heights under `searched`. It cannot be the node that showed the head. To pass over every refusal would bring the wrong answer back, and
requests at other heights cannot tell the two cases apart. On real nodes, about 100 blocks then took 8 s, against 59 s.

**Cost.** A new field in one refusal. A paused node, or one of `441817a2`, still has all headers read.

**Tests.** `a_paid_file_needs_not_all_headers_since_beside_a_node_that_lags_behind_its_url`, and for the other side `no_word_is_taken_while_a_current_node_behind_the_url_lacks_the_header`.
