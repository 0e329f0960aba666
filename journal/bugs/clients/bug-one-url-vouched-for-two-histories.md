# One URL showed the head of one history, and vouched for a block of another

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**Behind nginx, `send --once` called an abandoned payment final, with honest nodes only.** A URL's word on a saved block must now hold 32 times, eight at once.

**How it showed.** An independent tester (a model) put a good node and a cut-off follower with the old history behind one nginx, after `--abandon-above`. The command printed `final at 5`, and the receiver had nothing.

**Cause.** [After 2 s of headers](bug-refusal-passed-for-a-standing-block.md), a node that had shown the head was believed about the saved height. But those were two requests, and went to two nodes.

**Fix.** Requests that are made at once have a connection each, and one of them is the connection that showed the head. A balancer of requests has 32 chances to reach the good node.
One other digest has the walk go to its end, and one refusal puts the belief off by another 2 s. A refusal no longer cuts the walk's pages back to four headers.

Never to take a word would be safe. But a year's headers are 10 GB, for each run of an old, paid file.

**Cost.** 32 small requests, if the walk takes over 2 s. A balancer that gives the good node only a few requests in a hundred can still hide it.
While one node behind the URL refuses, no word is taken, and the whole walk is made. [A node that merely lags](bug-lagging-node-voided-a-word.md) no longer counts for that.

**Test.** `a_node_with_the_abandoned_history_does_not_speak_for_another_behind_its_url`.
