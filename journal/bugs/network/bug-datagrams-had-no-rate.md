# A validator's datagrams had no rate

**An address may now send 5,000 datagrams a second, and one more for each 512 bytes that its connections read or write.**

**How it showed.** A review of the code found that whoever knew a node's secret from a ticket could have any number of datagrams decrypted, on the thread
that carries votes. In a test, all of 512,000 reached QUIC in 0.11 s.

**Cause.** Every limit counted the bytes of streams, and a datagram need not carry any.

**Fix.** A fixed rate would not do, since an honest fill can take 300,000 datagrams a second. So datagrams are earned by the bytes that the other limits let through
(`quic/senders.rs`). The rest are dropped before parity and decryption. All addresses without a connection share one rate.

**Cost.** Two locks for each batch of datagrams, and one for each read and write. Validators behind one address share its rate.

**What remains.** A dropped datagram has still passed the socket's buffer. A validator that can forge source addresses can use up another's rate.
Either looks like heavy loss, which [moves that path to TCP](../../network/ordinary-hosts.md#the-rule-in-detail-at-fae65c84) (reasoned).

**Test.** `an_address_gets_only_the_datagrams_that_it_earns_and_takes_none_from_another`.
