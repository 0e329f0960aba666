# Behind a balancer that goes by the path, a watch waited for good

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**Each repeat of a request for a block had the same path, and so met the same bad node.** Both clients now spell the height anew each time.

**Who found it.** An independent tester (a model), while it attacked [the checks for abandoned blocks](bug-watches-took-abandoned-blocks.md). Another found that one node with a short history makes old blocks `gone`.

**How it showed.** Behind haproxy's `balance uri`, with a cut-off follower among two to four nodes, all eight watches ended or stuck by block 6 of 31. Two had given an abandoned block.

**Fix.** `client/spelling.rs` and `spelling.ts` count each URL's requests for a block or a page of headers, and give the nth a `+` and zeros before its height. The walk's own count of zeros is gone.
All eight then gave the 31 true blocks, in under 3 s.

**A wrong guess.** We meant to use zeros alone, as for headers. [haproxy's hash ignores them](bug-balancer-by-path-gave-one-word.md#the-first-fix-did-not-work-on-haproxy).

**Cost.** A cache before the nodes sees up to 32 paths for a block, and a proxy that filters paths must let the `+` through.

**What stays open.** Accounts, polls, handovers and submissions have one path each, so such a balancer can keep them at a bad node. We tried nothing for those.
By reading, a watch at the end of a new chain that is still shorter than the abandoned one ends with a fork, as it does with a list of URLs.

**Tests.** `a_watch_gets_past_a_node_to_which_haproxy_gives_the_path_of_its_block`, its like in TypeScript, and `checker/reproductions/watch_behind_a_balancer_by_path.py`.
The mocks now read every spelling, as nodes do. The expected failure is `a_payment_gets_past_a_node_to_which_haproxy_gives_the_path_of_its_account`.
