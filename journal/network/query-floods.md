# A flood of queries costs packets

- **Decision.** Queries for accounts can also go over HTTP/2, and the API lets only 128 new connections wait.
- **Main figure.** 2,000 cold queries a second take 1,700 packets a second over HTTP/2, and 7,200 over HTTP/1.1. On a
  slow core where packets are expensive, every answer was good over HTTP/2 and every vote on time.
- **Status.** Current. **Over HTTP/1.1 such a core is still overwhelmed**, and `one-core/queries.toml` fails there.

Code: `crates/node/src/http/multiplexed.rs` and `server.rs`. Commits `04259f4` and `d9ba2e9`.

## The problem

On 60 separate one-core machines, a joiner under that flood cast 51% of its votes on time and gave 42% good answers. On
one machine the same scenario passed, even with 40% of the core taken away. The joiner's process had only 0.23 to 0.45
of its core. The rest went to the virtual machine's network, which runs on the same core and costs by the packet.

A cold query waits a round trip for a peer. Over HTTP/1.1 it holds a connection for that time, and the request is
acknowledged in a packet of its own. We counted 3.4 packets a query. Once the node is a little behind, clients find no
idle connection and open new ones, give up on them after 2 s, and open more. That takes over 7 packets a query, so the
node never catches up.

## What was tried

Four validators on one machine, each pinned to a core. One loop takes a fixed share of the joiner's core, and another
takes 40 µs for each packet of its network namespace. The machine was shared, at load averages of 70 to 160, and each
row is one run of about 45 s. So small differences mean nothing.

| Share taken | Queries over | Waiting connections | Packets a second | Votes on time | Good answers |
|--:|---|--:|--:|--:|--:|
| 50% | HTTP/1.1 | 2,048 | 10,000 to 16,000 | 3% | 0% |
| 50% | HTTP/1.1 | 128 | 6,100 to 13,800 | 38% | 55% |
| 35% | HTTP/1.1 | 2,048 | 6,800 to 14,000 | 50% | 75% |
| 35% | HTTP/1.1 | 128 | 6,600 to 9,200 | 59% | 98% |
| 50% | **HTTP/2** | | 1,200 to 1,700 | **100%** | **100%** |

**A short queue of connections** damps the storm, because the kernel ignores a connection that does not fit, and that
costs one packet. [An earlier try](../joining/one-core.md#what-failed) had found no gain, in a test where packets cost nothing. It
cannot give back the half of a core that the packets of a healthy flood take.

**HTTP/2** removes the cause. All queries share a connection, and the answers to a batch leave together. On 16
separate one-core machines, `queries-http2.toml` then passed in its one run (`2335ff0`): 117 of 117 votes were on time,
and over 99.9% of the answers were good.

| Also considered | Why not |
|---|---|
| HTTP/2 for every route | The limits on streams, uploads and downloads go by the connection, and a client could hold a reply for ever by not opening its window. Other requests are reset with `HTTP_1_1_REQUIRED` |
| A route that takes many addresses | Each client would have to gather its own batches, and one slow account would hold up the others |
| Holding back the acknowledgement until the answer | Linux waits 40 ms at most on a short link |
| Refusing queries after a slow vote | [Tried before](../joining/one-core.md#what-failed). A refusal still takes two packets |

## A wrong guess

We first suspected that the lab's own machine had been overloaded. A second run, with the lab on eight idle cores,
failed in the same way.
