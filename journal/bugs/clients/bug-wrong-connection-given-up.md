# Behind a balancer of connections, clients kept the wrong one

**A 404 never ended a connection, and a 410 also ended the next one, which was good.** Now just the connection that refused is
given up.

**How it showed.** An independent tester (a model) saw `kestrel transfer` miss a paid transfer 20 times of 20 behind haproxy. Then
the first run of the guide's test behind real proxies found `kestrel watch` stuck on one block for two minutes.

**Cause.** A client gives up a connection by sending `Connection: close` with its next request. The refusal of that request was
counted too, so the first request to the next node closed as well. A block that needs two requests at the good node never got
them.

**Fix.** A refusal on a connection that is closing counts for nothing, in both clients, and the closing request is not one of the
32 tries. In Rust a 404 counts as a 410 does.

**Cost.** Behind nginx, each pruned node takes two requests.

**Test.** `a_repeated_request_finds_another_connection_and_keeps_the_one_that_answers`, its like in `faults.test.ts`, and
`proxies.test.ts`. The earlier fix for lists behind a balancer (I9, M8) now has
`a_list_is_read_though_one_node_behind_the_url_has_dropped_its_height`, in both clients.
