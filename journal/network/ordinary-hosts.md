# Both ports share one set of sockets and names

- **Decision.** The mesh no longer uses its library's sockets. Both ports listen on IPv4 and IPv6, remember the addresses of names, ask
  for BBR, and fall back to small segments on a path that drops large packets.
- **Main figure.** With lookups of 5 s a join took 6.9 s, and behind such a path 11.2 s. Before, neither had ended after 90 s.

All figures are single runs of five validators without load, in network namespaces.

## A slow name server

With its first name server dead, glibc answers after 5 s. A dial had 3 s, lookup included, and a late answer was thrown away. A longer dial
would only move the limit, and would find dead peers later. So a lookup now outlives its dial, and each name keeps its last addresses. That also
lets a node dial again during an outage of its name servers. A dial still waits 100 ms for a fresh answer, or a validator that has moved would first
be sought at its old address. The addresses are not saved, so a restart needs a name server.

## IPv6

`init --host fd00::1` advertised that address and listened on `0.0.0.0`. To choose by the host's spelling would miss a name that has only an IPv6
address. To read `0.0.0.0` as both families would open a port that its operator had not asked for. So the default is `[::]`, with IPv4 turned
on whatever `bindv6only` says, and IPv4 alone where the kernel has no IPv6. A home that advertises IPv6 and names an IPv4 address gets a warning.

## A path that drops large packets

With packets of over 1,420 bytes dropped and no ICMP, a joiner held 0% after 90 s, and said that no peer supplied the state.

| Remedy | Complete after |
|---|--:|
| `tcp_mtu_probing = 1` at both ends, alone | 13 and 14 s |
| The node's own fallback, alone | 11.2 s |
| Both | 9.1 s |

The setting needs root on the *sender*, which a joiner's operator does not have. A segment size in the handshake holds both ways, so
the joiner can help itself. To use 1,200 bytes always would cost every path a fifth more packets.

The first rule took any two silent connections in a row for such a path, and fired on a link that was only jammed. It now counts only
connections that brought under 32 KB. A badly jammed link still sets it off at times, which costs a false warning and an hour of smaller segments.

## BBR

[An earlier entry](../bugs/network/bug-mesh-without-bbr.md) held that the mesh cannot choose its congestion control. It can, since the library takes its sockets
through a trait. The host's default no longer matters, and the warning about it is gone.

## The rule in detail, at `fae65c84`

**Slow links and odd hosts.**

- An overdue reply is not given up while its connection [keeps pace](keeping-pace.md) with the node's others.
- If looking up a name fails or takes over 100 ms, its last addresses are used. They are not kept across a restart.
- A connection to a state port is made anew within 15 s if its name has lost that address, and within 5 s if a node of another chain answers.
  A validator's address is also dialled every 15 s, to see whether a proxy there has moved to another process.
- A path is bad if a connection on either port fails, and its replacement does too. The node then logs a warning.
  If TCP stalled, it dials that path with segments of 1,200 bytes for an hour. If QUIC lost over a quarter of its packets for three seconds,
  it sends by TCP for five minutes. Both times double while the path stays bad, up to a day.
