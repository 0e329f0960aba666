# One damaged byte in a small file ended every start

**A flipped bit in `identity.json` or in a node's own checkpoint ended every start, and the error advised removing the
data.** Both now have a checksum, and a bad sector counts as damage like any other. A test damages every kind of file in
a real home.

**How it showed.** In the audit of `59d6e77`, a flip in the chain id made a node say that its folder held another chain's
data. A flip in the checkpoint made a node that had just been current refuse to start as expired, or say that its blocks
contradicted a checkpoint. Both errors told the operator to remove what may be the last copy of the state or the history.

**The cause.** Neither file had a checksum, so damage was taken for the truth. And an error of reading, which is how most
disks report a bad sector, ended the start for these files and others.

**The fix.**

- `identity.json` has a checksum. If that fails, or the file cannot be parsed or read, the node logs it and writes the file
  again. The state still names its own chain and format.
- The node's own checkpoint is written twice, once behind a CRC-32. That copy is read first.
- The mark `chain/undecided` counts as damaged if it cannot be read.
- When the consensus engine fails, the node reads the engine's files. If one cannot be read, they are set aside, as they
  already were after a wrong checksum.
- No error advises removing data. Those about another chain or format say to move the folder aside, and to keep it.

**The cost.** Two more syncs a minute, and one more small file. A validator whose mark or engine files are lost counts as
one that has lost them by any other damage. If both copies of the checkpoint are damaged, the one without a checksum
[was believed](../chain/bug-checkpoint-believed-without-a-checksum.md).

**The tests.** `rot::` in `crates/cli` runs a validator on a chain whose genesis has expired and whose set has changed. It
walks `data/`, and damages the first, the middle and the last byte of one file of each kind, by a flipped bit and by
`EIO`. After each start the validator must vote and be complete. Tests in `crates/node/src/home/data.rs` and
`crates/chain/src/trusting.rs` damage every byte of the two files.
