# A balancer that goes by the path gave all questions to one node

**Behind haproxy with `balance uri`, `send --once` called an abandoned payment final.** Each of the 32 questions now has a path of its own.

**Who found it.** An independent tester (a model), with two good nodes and a cut-off follower. It hit 1 of 16 payments in each of three runs.

**Cause.** [A URL's word](bug-one-url-vouched-for-two-histories.md) had to hold 32 times, but equal requests all hashed to the follower.

**Fix.** The height has from none to 31 zeros before it, which nodes have always read. To ask for 32 different ranges would take 300 KB, and a page's end would cut them.

**Cost.** None. Such a balancer can still keep a walk at the bad node, and the payment then stays in doubt.

**Tests.** `a_balancer_that_goes_by_the_path_does_not_give_every_question_to_the_old_node`, and its like in TypeScript.
