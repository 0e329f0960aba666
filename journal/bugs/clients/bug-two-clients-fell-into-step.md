# Two clients fell into step at a balancer, and one always drew the cut-off node

**`proxies.test.ts` failed now and then, since `send` drew the cut-off node for 30 s on end.** A client that only waits for blocks now keeps its connection.

**How it showed.** A developer saw 2 of 6 runs fail. With four runs at once on three cores, 2 of 16 failed, in the guide's sweep. Others lost 30 s in its withdrawal, whose loop hid that.

**Cause.** The proxies' logs showed it. A watch asks for each block about five times before it exists, and every ninth refusal ended its connection. So the exchange's program took two connections
for each that `send` took. haproxy dealt three nodes in turn, and `send` always got the third.

**Wrong guesses.**

| Guess | What we saw |
|---|---|
| `npm install` or another `tsc` rewrites `dist/` | No file there changed in 16 runs. A deleted test's stale file did break `npm test`, which now clears `dist/test` |
| The cut-off node holds each request for 0.9 s, so a call had only three draws | True, and a connection now ends after two such refusals. But with nine draws, 2 of 30 runs still failed |

**Fix.** When the request that was last refused succeeds, both clients forget the refusals.

**Cost.** A client that waits for a far height reconnects every 3 s and not every 10 s. Another program that reconnects at just the right pace could still do the same harm.

**Tests.** `a_client_that_waits_for_each_answer_keeps_its_connection`, `a_connection_to_a_node_that_is_cut_off_is_given_up_after_three_requests`, and their likes in TypeScript.
