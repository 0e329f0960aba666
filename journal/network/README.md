# journal/network

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [What a stranger or a faulty validator can cost a node](bounds.md). A node stops reading from a flooding peer, and does not spend work on refusing it.
- [The most expensive form of every request](dearest-requests.md). Requests for blocks, and the whole HTTP API, are charged to the same rate limiter that guards the rest of the state port.
- [Connecting the validators' mesh](dialing.md). In the mesh, which connects every pair of validators, the two sides of a pair take turns to dial.
- [Followers relay blocks for each other](follower-relay.md). Followers, the nodes that do not vote, pass blocks on to each other.
- [The HTTP server](http-api.md). The API runs its own accept loop around the `hyper` library, and limits clients by the bytes that they hold, and not by their number of requests.
- [A late reply is excused while it keeps pace with the link](keeping-pace.md). Every connection reports its bytes to one meter of the node's link.
- [What one validator may send](mesh-rates.md). On the mesh, which connects the validators, each peer has one budget of 32 messages for each block time.
- [One budget for the mesh's messages](one-budget-for-the-mesh.md). Members share 512 MiB evenly, which covers all that an honest one sends unasked.
- [Both ports share one set of sockets and names](ordinary-hosts.md). The mesh no longer uses its library's sockets.
- [Urgent data gets parity where packets are lost](parity.md). Under QUIC, a sender adds Reed-Solomon parity to its datagrams on a path that loses over 0.3% of them by itself.
- [Paying for the disk](paying-for-the-disk.md). A caller that is not a validator is charged for the time that the disk takes to read its paths.
- [Paying for work as it is done](paying-for-work.md). A request for state is charged step by step, on the thread that does the work.
- [A private network: TLS with the nodes' own keys, and a list](private-network.md). A node whose config has `admitted` dials with TLS 1.3, and deals only with the validators of its newest set and the last epoch's, and the keys on that list.
- [A flood of queries costs packets](query-floods.md). Queries for accounts can also go over HTTP/2, and the API lets only 128 new connections wait.
- [Connections between validators begin on TCP, and move to QUIC](quic.md). Both ports dial by TCP, and then carry their bytes by QUIC with a window of our own; only the fill stays on TCP where that is as fast.
- [Sockets for state traffic](state-sockets.md). State travels over plain HTTP/2, apart from the validators' own connections.
- [The tuning of consensus, the state port and the sync at `07caa5fc`](tuning-at-07caa5fc.md). Every threshold of these heuristics at that commit, of which the manual keeps only the outline.
- [Two limiters for every port](two-limiters.md). One rate limiter and one concurrency limiter, in the crate `limit`, guard all three ports.
