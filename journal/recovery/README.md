# journal/recovery

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [Attacking changes of the set, upgrades and recovery](attacking-upgrades-and-recovery.md). A hostile review broke a promise in four ways, and found three smaller defects.
- [Checking the new recovery from outside](checking-the-new-recovery.md). The changed fault tests were read apart from their writing, and a release build was run under faults.
- [Who paid the fee for a new account is derived, and not stored](deriving-account-fees.md). A roll works out from the recipients' accounts which transfers made them.
- [Mending after a short outage](mending.md). A node that was away jumps: it takes the newest root without executing the missed blocks.
- [One chain id, one history](one-chain-id-one-history.md). To go back to a backup founds a new chain, with a new id, and `--abandon-above` is gone.
- [One way to recover: dated pieces, rolled forward](one-way-to-recover.md). A hole that no peer can fill is rebuilt from the newest dated pieces on any disk, plus the later blocks.
- [A listing says where to fetch, and only a reading lets a copy go](only-a-reading-lets-go.md). Each node dates what it loses.
- [A gate passes only on positive evidence](positive-evidence.md). `/health/ready` and `kestrel wait` count a copy only if its holder has said so itself, lately, of data that it has verified, synced and is set to keep.
- [Recovery in the node: no restart, no census, no mark](recovery-in-the-node.md). The node leaves holes, jumps and the keeping of blocks to one repair.
- [Replacing machines is safe by default](replacing-machines.md). A blank validator holds its first vote while the state is scarce, and `/health/ready` fails while a node lacks something scarce that it can get.
- [Seals: dating the state where it lies](seals.md). Each range of the state has a seal: a small file with a height, the path from that height's root, and each cell's hash and place.
- [Showing that nothing is lost](showing-that-nothing-is-lost.md). The five reproductions of lost data, eleven rolling replacements and the upgrade all passed.
- [Three ways to catch up, on real processes](three-ways-back.md). A node that was away still jumps to the newest root and compares the hashes of its cells with a peer's.
- [A join takes as long with sealed pieces as without](timing-the-new-recovery.md). A blank validator was on duty after 1.9 s at the test size, and after 1.8 to 2.3 s at the real size, as it was at `385e602`.
