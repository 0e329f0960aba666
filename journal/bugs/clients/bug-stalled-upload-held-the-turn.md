# A stalled upload stopped everyone behind the same proxy

**A body took its address's turn before its first byte had come, and kept it for 10 s.** It now takes that turn once it is whole.

**How it showed.** An independent tester (a model) began a POST through haproxy every 2 s, and sent no body (I15). Another
client's payment gave up after 30 s.

**Cause.** An address may have 576 KiB of bodies in flight. That was taken by the declared length, and posts, lookups and blocks
all waited in that one line. So the stalls added up.

**Fix.** `crates/node/src/http/uploads.rs` has a line for reading and one for the mempool, apart from that of queries. A body of up
to 16 KiB is read at once. A larger one waits for the earlier ones for at most 1 s from its own arrival. One address can then
fill the 16 MiB for bodies, so within an address the oldest body without a turn gives way.

Two other ways were rejected unbuilt. With no line for reading, a burst of honest batches would overrun the room. And if a
stalled body merely lost its turn sooner, many of them would still add up.

**Cost.** Beside stalled uploads a large batch waits 1 s. An address with over 16 MiB of bodies waiting gets 503 `busy` for some,
which used to wait unread. On a slow link, batches that are sent together share it after 1 s, and each still has 10 s.

**Tests.** The first two of `crates/node/src/http/tests/slow.rs` fail with the fix taken out. In the tester's case the payment now takes 0.9 s.

## Parallel large queries were refused

**How it showed.** An independent tester (a model) sent 96 queries of 10,000 addresses, 48 at once. In two runs 43 and 34 got 503 `busy`.
Before the fix above, all were answered.

**Cause.** A body was read out of turn after 1 s, even if those ahead of it were whole and only waited for the node's own work. So a busy
node filled its room for bodies, and dropped the oldest.

**Fix.** That second counts only while no large, whole body of the address waits for its turn to be worked on. To start it anew whenever
the line moves was rejected unbuilt, since bodies that each take just under a second would add up.

**Cost.** A large batch again waits behind its address's earlier large queries. A waiting body wakes ten times a second. Beside a stalled
upload, a burst of over 16 MiB from the same address can still get `busy`.

**Test.** `bodies_stay_unread_while_whole_ones_wait_for_a_slow_node`.
