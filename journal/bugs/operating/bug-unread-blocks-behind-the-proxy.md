# Behind the proxy, one client's unread blocks kept blocks from all others

**`deploy/nginx.conf` turned buffering off for every route.** It now does so only for the two streams, and
[gives each client an address of its own](#streams-and-polls).

**How it showed.** A tester of the clients asked the proxy for ten large blocks, and read nothing. Another address was
then refused 183 of 188 requests for a block.

**The cause.** An unread reply stayed in the node's 128 MiB for blocks. The node takes room from the address that holds
most, but behind a proxy all clients have one address.

With the new file, the same attack had none of 182 requests refused.

**The cost.** The proxy keeps up to 16 unread replies for each address, on its disk if they are large. An unread event of a
stream of payments still stays in the node. It is large only if the stream's addresses have many payments in one block.

**The test.** `the_proxy_buffers_every_reply_but_the_streams` in `crates/cli` checks the file, and does not run nginx.

## Streams and polls

**How it showed.** A second tester showed that a stranger can name anybody's addresses and any old block. With seven unread
streams, 178 of 184 other requests for a block were refused. A flood of polls through the proxy slowed `kestrel balance`
to 15 s. The cause is the same: all clients had one address, and the node shares out its limits by address.

**The fix** has two parts.

- The proxy connects to the node from a loopback address that ends with the last three bytes of the client's own. Every
  limit of the node then tells the clients apart, and the node trusts no header. Under the same flood, the slowest of 49
  runs of `kestrel balance` took 1.3 s.
- Behind any proxy, a block or a smaller event now takes the room of the largest unread event of its own address, instead
  of being refused. With this part alone, the seven streams had none of 181 other requests refused, and with both none of 182.

**The cost.** A stream that loses its event is cut off, and its client must resume it. The first part needs the node on
the proxy's machine, and clients of IPv4, which are all that the file listens for. Two clients whose addresses differ only
in the first byte share a part. Behind a proxy that gives all clients one address, they still share the other limits.
That is [a limit of such a proxy](../../runs/results-and-costs-at-07caa5fc.md#safety-and-operation): the node sees one caller, and a header that named
another could be forged by any client that reaches the node directly.

**The tests.** `unread_events_of_one_client_leave_room_for_another_behind_the_same_proxy` and
`an_event_takes_the_room_only_of_a_larger_event` in `crates/node`. `the_proxy_gives_each_client_an_address_of_its_own` in
`crates/cli` checks the file, and does not run nginx.
