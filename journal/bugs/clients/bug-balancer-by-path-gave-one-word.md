# A balancer that goes by the path gave all questions to one node

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**Behind haproxy with `balance uri`, `send --once` called an abandoned payment final.** Each of the 32 questions now has a path of its own.

**Who found it.** An independent tester (a model), with two good nodes and a cut-off follower. It hit 1 of 16 payments in each of three runs.

**Cause.** [A URL's word](bug-one-url-vouched-for-two-histories.md) had to hold 32 times, but equal requests all hashed to the follower.

**Fix.** The height has from none to 31 zeros before it, which nodes have always read. To ask for 32 different ranges would take 300 KB, and a page's end would cut them.

**Cost.** None.

**Tests.** `a_balancer_that_goes_by_the_path_does_not_give_every_question_to_the_old_node`, and its like in TypeScript.

## The first fix did not work on haproxy

Another tester (a model) saw `send --once` call 2 to 4 of 16 abandoned payments final, behind haproxy with two or four nodes. Our mocks had chosen their node by a rule of their own.
haproxy's hash is `h * 65599 + c`, so with two nodes only the parity of the characters' sum counts, and `0` is even. The four accounts of [the sieve](bug-watches-took-abandoned-blocks.md) repeated one byte 32 times, and so all went to one node too.

Every other spelling now has a `+`, which is odd, and which nodes have always read. The accounts differ in their last digit, and each repeat has a new one. A step that is begun again goes on to
[new spellings](bug-watch-stuck-behind-a-balancer-by-path.md). The tester's script then showed no wrong answer with two nodes in either order, with three good ones of four, or with a mixed hash. [One good node of four](bug-spellings-missed-one-of-four-nodes.md) could still be missed.

The test is `haproxy_before_two_nodes_does_not_give_every_question_to_the_old_one`, with its like in TypeScript. Their mocks compute that hash.
