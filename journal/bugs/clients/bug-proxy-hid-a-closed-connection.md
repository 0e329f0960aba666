# Through nginx, all 32 tries reached the same pruned node

**A node closes the connection after `gone`, but that holds for one hop.** The clients now close their own, as [after other refusals](bug-balancer-pinned-a-client.md).

**How it showed.** An independent tester (a model) put haproxy before three nodes, each behind the shipped nginx (I3). The one that kept the blocks got no request.

**Cost.** Behind a proxy each connection takes two tries, so 32 tries reach 16 connections.

**Tests.** The case 410 of `a_connection_that_brings_only_refusals_is_given_up`, in both clients.
