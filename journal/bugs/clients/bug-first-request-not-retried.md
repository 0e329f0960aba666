# A command ended if its first request failed

**Behind a balancer with one dead node, some commands gave up at once.** The first request is now retried.

**How it showed.** An independent tester (a model) saw 5 of 24 commands fail so behind haproxy.

**Cause.** `Remote::connect` asked each URL once, so that a missing node is reported quickly.

**Fix.** It retries for 15 s, or for 0.4 s if it gets no connection at all. A command whose only node hangs now fails after 20 s,
where it took 10.

**Test.** `a_command_goes_on_though_a_balancer_fails_its_first_requests`.
