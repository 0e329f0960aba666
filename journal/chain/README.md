# journal/chain

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [What a governor's approval binds to](approvals.md). A change of the validator set names the digest of the set that it applies to.
- [The block archive](archive.md). Final blocks are kept in one file for each 1,024 heights, with a table of positions at its start.
- [Old blocks go to two archives, and any block is fetched on demand](archives-off-the-disk.md). A node that is given an `archive` writes every block there, and deletes a file of its own only right after two independent places have given each of its blocks back.
- [Attacking freshness, the mesh's rates and the mempool's sample](attacking-freshness.md). After a start or a pause, a node needs signatures from a quorum of validators before it answers, where f + 1 had been enough.
- [Current without a clock](current-without-a-clock.md). A node may answer queries and begin to vote only while it is current: it has recent evidence that no newer block is final.
- [Finding the head, and knowing that it is current](finding-the-head.md). A starting node asks about 16 peers at once for the head, their newest certified block header, and for the changes of the validator set that lead to it from genesis.
- [Replacing every first validator](growth.md). A chain can outlive every validator of its genesis.
- [Every header is kept, and old blocks are believed only by hashes](header-file.md). Every node keeps every header, and believes a retired set's block only if headers link it to the newest set or to a pin.
- [Headers, and changes of the validator set](headers-and-set-changes.md). Every block header repeats all changes of the validator set that its epoch has accepted so far.
- [One value holds a block's rules, and an old block's may be unknown](one-rules-value.md). One function derives a block's protocol, fees and limit from a validator set, where nine lines in five crates derived the protocol.
- [Polls without seats](polls-without-seats.md). Each validator decides by a private lottery whether it checks the newest block on behalf of other nodes.
- [New chains begin with protocol 2, and their chain id does not say so](protocol-2.md). A genesis names its first protocol in a field that the chain id and the set's digest leave out.
- [Upgrading a chain without halting it](protocol-switch.md). Each release also speaks the protocol of the one before.
- [A quorum in every poll](quorum-polls.md). A node may answer queries only after a quorum of validators has confirmed that no newer block is final.
- [Replacing governors and validators' keys](replacing-keys.md). Replacing the governors, who approve changes of the validator set, is one numbered change, and so is replacing a validator's key (`cbc83d3`).
- [Finding a transfer after a restart](transfer-index.md). A node indexes the transfers of its newest 3,600 final blocks (`indexed_blocks`) in files that never change, at 8 bytes a transfer.
- [A trusting period](trusting-period.md). Nodes and clients refuse a validator set if it was last known to be in office longer ago than the trusting period.
- [An archive is known by what it lies on, and an object by its name](what-an-archive-is-and-has.md). Two archives are one copy if they share a resolved address, a file system, a disk or a pool.
