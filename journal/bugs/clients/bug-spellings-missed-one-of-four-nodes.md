# The spellings of a height missed one of four nodes

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**Behind haproxy's `balance uri` with one good node of four, abandoned payments passed for final, and some old blocks could not be read.** Some zeros are now spelt `%30`.

**Who found it.** An independent tester (a model). `send --once` was wrong for 3 of 16 payments, `transfer` for 8 and `watch` for 12. With no fault and three short histories, blocks 1, 5 and 9 were `gone`.

**Cause.** haproxy's hash is `h * 65599 + c`. Modulo 16, 65599 is -1 and `0` is 0, so a zero only flips the sign. With `+`, [the 32 spellings](bug-balancer-by-path-gave-one-word.md) had three values modulo 4.

**Fix.** haproxy hashes the raw path, and nodes decode it, also those of `441817a2`. Each `0%30` moves the hash by two, so the spellings take all 16 values. The first four are as before.
nginx passes them on unchanged with a `proxy_pass` like that of `deploy/nginx.conf`, which has no cache. Both of the tester's scripts then passed, in one run each.

We computed 24 patterns. All reached four nodes, but most missed one of five, six or eight at some heights. This table has the share of paths at which some node is missed, for heights below 3,000 before, and 499 heights up to ten million after:

| Nodes | 3, 5, 6 | 4, 8, 16 | 7 | 9 | 10 | 12 |
|---|---|---|---|---|---|---|
| Before | 0 | 100% | 5% | 10% | 22% | 100% |
| After | 0 | 0 | 3% | 8% | 25% | 18% |

**Cost.** A path is up to 14 bytes longer. A proxy must pass `%30` on, or decode it.

**Tests.** `the_spellings_reach_each_of_a_few_nodes_behind_haproxy`, and `a watch reaches the only one of four nodes behind haproxy that has its block`.

## What remains

32 paths cannot reach every node of every pool. None of the 24 patterns served seven nodes at all heights, and other hashes or weights may miss a node of a smaller pool. We computed this, and did not run it.
The expected failure is `the_spellings_reach_each_of_ten_nodes_behind_haproxy`.
