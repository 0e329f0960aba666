# Junk from hundreds of addresses, or from a client's own, delays it

**Open, against P42. No order of the queue can close it.**

**Who found it.** A review of [the limits on junk](../../mempool/mempool-junk.md). In the pool alone, 200 addresses sent 20 junk transfers each, and a new client's 100 payments did not all get into the next 2,000. Nor did they behind as much junk from its own address.

**Why no fix is possible.** A sender can spend its funds through another node a moment later, so no check on arrival tells junk. A new client then looks like each of the 200, and they cannot all come first.
After two blocks its final payments set it apart. Behind one address nothing does. [Holding back an address that has sent junk](bug-junk-delays-other-clients.md) was tried, and let only a third of its honest payments through.

**Tests.** `junk_from_hundreds_of_addresses_holds_up_no_new_client` and `junk_holds_up_no_client_behind_the_same_address` are expected to fail.
