# Reads that wait for a height held up payments

**At a proxy, the TypeScript client's requests now take turns by their route and the height that they wait for.**

An independent tester (a model) made 250 calls for a height a minute away, through a plain nginx. A payment beside them failed after 43 s. It had taken 1.1 s before
[the bound on requests to a proxy](bug-many-calls-through-nginx.md), whose twelve places went by arrival. The node holds each such read for a while.

To bound requests only after a refusal would bring back the refusals that the bound prevents. Calls that each wait for another height [needed another fix](bug-many-heights-crowded-a-payment.md).

The test is in `clients/typescript/test/queue.test.ts`.
