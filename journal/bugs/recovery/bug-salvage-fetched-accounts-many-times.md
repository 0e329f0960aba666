# A salvage fetched each account twice from every peer that held it

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

- **Decision.** A peer's second request leaves out what it has just sent, and a peer that has helped with one small hole is first asked
  alone for the next.
- **Main figure.** In a simulation with three peers that hold the same accounts, a salvage fetched 5.86 times their size. It now
  fetches 0.99 times.
- **Status.** Fixed for small holes, which are the usual ones of a fill. Nothing was lost, and no answer was wrong.

**How it showed.** Two short fault runs broke the bound of `keeps-state` now and then: `only-complete-node-jumps` with 209.7 MB where 201.0
were enough, and `short-history` with 23.4 MB against 21.0. In both, the only complete node is away while three joiners are filling.

**Who found it.** CI, on a busy machine.

**Cause.** When its fill has stood still for 5 s, a node begins a salvage, which pools the leaves that peers have
below each hole. That was made for disks that differ in a few leaves. But a joiner has nearly nothing below its holes, and the other joiners
may have all of it. Each of them then sent every leaf. Each was also [asked once more](bug-digest-hid-a-leaf.md), with a digest of only the
asker's own leaves, and so sent every leaf again.

With two such peers an account came four times. The records agree: while the complete node was away, one joiner took 27.5 MB for 7 MB of
state in the first run, and 5.6 MB for 1.3 MB in the second. A run failed if the salvage, which begins at a random place, met enough that
the peers held and the fill had not yet taken.

**Fix.** Both parts are in `sync/src/driver/salvage.rs`.

- The second digest for a peer also covers the leaves of its first reply. It then sends only those that the first digest hid.
- Once the leaves of all peers together have filled a hole, one of the peers that added any is drawn. It is asked alone for the next holes,
  for as long as that fills them. If it does not, all peers are asked as before. A hole of several chunks always goes to all peers, since a
  further try could outlast the attempt.

We did not ask the peers in turn, each with a digest of all that the others had sent. A liar could then send the true leaves and a false
one. The honest peers would have nothing to add, and would be left out of the smaller groups that are tried next.

**Cost.** The protocol is the same. The second request is longer by 2.3 bytes for each leaf of the first reply. A small hole that needs the
leaves of several peers can take two more round trips, and one peer's leaves then come twice.

**The rerun.** These are the shares of the bound that the worst joiner of each run fetched, in short runs of the debug build on a busy
machine. The state alone is about 0.93 of the bound in the first scenario, and 0.90 in the second.

| Scenario | Before, with the run that failed | After |
|---|---|---|
| `only-complete-node-jumps` | 0.944 to 1.043 in 7 runs | 0.932 to 0.937 in 10 runs |
| `short-history` | 0.919 to 1.116 in 7 runs | 0.901 to 0.926 in 14 runs |

**Tests.** `a_salvage_does_not_fetch_an_account_twice_from_one_peer` and `a_salvage_does_not_fetch_an_account_from_every_peer_that_holds_it`
are in `crates/sync/tests/sim/sparse.rs`. Without the fix they fetch 1.95 and 5.86 times the accounts.

**What is left.** A hole of several chunks, and the first small hole of each run of them, still come once from each peer that holds them. A
salvage can also still [run beside the fill](bug-salvage-beside-the-fill.md#what-is-left).
