# One client's junk delayed the others for as long as it was sent

> **Replaced.** The design that this entry describes is gone, or most of it. See [Credit, lanes and a queue for each client](../../mempool/credit-and-lanes.md).

- **Decision.** For an hour after a node has parked much junk, it forwards only a *window* of each client's transfers.
  Only transfers that become final widen that window.
- **Main figure.** Beside 4,000 new junk transfers a second, every batch of 20 payments took 5 to 7 s. One now takes
  5 s, and all later ones 1 s.
- **Status.** Fixed, but for the first wave of junk in an hour, and for junk from an address that also sends valid
  transfers. Both are [a known issue](../../../README.md#known-issues).

**How it showed.** The audit of `59d6e77` found that [junk at a node's API](bug-waking-parked-junk.md) delays the
node's other clients. The first fix helped only clients with at most 16 transfers waiting, and only against a few
addresses. We also suspected that junk counts as a backlog, and a test confirmed it. Over 16,384 junk transfers made a
node hold back all clients while blocks were 70% full, and 300,000 made it refuse them. Leaders counted them too, and
so raised their limit on blocks.

**Cause.** The outbox is one queue, and so is each node's part of a leader's pool. Junk stood in both for four blocks or
more, and new junk took its place.

**Fix.** No check on arrival can tell junk, since a sender can spend its funds through another node a moment later. A
fair queue in the node would not do either, since the leaders would still hold the junk from earlier turns. So junk
must not leave the node in bulk, and what tells it from other load is that it never becomes final.

Once about 1,024 transfers are parked within four blocks, each address has a window for the next 3,600 blocks. It is
an equal part of 256, and eight times the most that one recent block made final of that address's transfers. The rest
is *deferred*: it keeps its place, and is rechecked and parked like any other, but it is not forwarded, not proposed and
not counted as a backlog. A sender's lowest nonces go first, so a window cannot fill with transfers that wait for
deferred ones. Once half of the pool is deferred, only batches that exceed their windows are refused. A node that has
had only one address for a client in the last hour has nobody to protect, and defers nothing.

These are the times until final of one client's batches of 20, one after another for 37 s, through a follower of four
validators on three cores. Each figure is one run. The junk came from one address, and then from 20, with the same result.

| | Until the junk fills a block | After that |
|---|--:|--:|
| Before | 1 s | 5 to 7 s, for all six batches |
| After | 1 s | 5 s once, and then 1 s for all 29 |

**Cost.** Anyone can switch the windows on for an hour, and so can honest clients whose earlier nonces were lost. A
steady client does not notice. A sudden burst of 20,000 valid transfers then takes three rounds of forwarding, of a
few seconds each, where it took one. Among hundreds of active addresses, a new one begins with a single transfer and
goes on with nine. The node walks its outbox once for each block meanwhile, and each waiting transfer takes about 24
bytes more. No message changes.

**What remains.** The first wave goes out before any of it is known to be junk. To stop that, every honest burst would
have to begin with a small window too. An attacker who has one transfer in each block made final can keep eight junk
transfers in the queue, and clients behind one proxy share one window with its junk.

**Junk beside valid transfers.** A tester of the clients found that this brings the whole delay back. One address sent
4,000 junk transfers a second, and 100 or 600 valid ones. Another's batches of 20 then took 10 to 17 s time and again, with
some of 1 s between. With 30 valid ones a second, all took 1 s. Valid transfers that were held up become final in a bunch,
which widens the window further. The same tester switched the windows on with one request of 2,000 junk transfers, after
which honest bursts of 1,000 to 5,000 took 4 to 13 s in place of 1 to 2 s.

We tried to narrow each window by what was lately parked of its own address, down to the part that needs no merit, and
left that out. These figures are from the pool alone, over 30 blocks of 2,000. For each block, one address sent 4,000 junk
transfers and 600 valid ones, and another sent 100 valid ones.

| | Blocks in which the other address had to wait | Final, of the first address's 18,000 valid transfers |
|---|--:|--:|
| As it is | 29 | 14,400 |
| With narrowed windows | 14 | 6,128 |

So the delay came half as often. But the first address may be a proxy, with one attacker and many honest clients behind
it, and only a third of their payments got through in that time. A node cannot tell that from an attacker who sends both.
A harder penalty would cost them more, and the attacker can earn a new window at another address.
`later_junk_from_an_address_that_also_sends_valid_transfers_holds_up_no_busy_client` is expected to fail.

**Tests.** `crates/mempool/src/pool/tests/slow_start.rs`. Its first two tests show the bug, and fail without the fix.
