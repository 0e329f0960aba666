# Rot in an empty slot passed for a block

> **Replaced.** See [header-file](../../chain/header-file.md).

**A slot of the archive in which only one byte is set now counts as empty.** Before, one rotten bit above the tip made
`kestrel db verify` report hundreds of missing blocks that had never existed.

**How it showed.** At height 31, with a bit flipped in the slot of height 900, the command said that 869 blocks were missing and that
block 900 was damaged. The start that it advised mended nothing, on three nodes of three. Every block was served right.

**Who found it.** A tester who checked the promises, on `d659a5b`.

**The cause.** Any slot that was not all zeros counted as a block until its record had been read, and the highest one gave the newest
height. No peer has a block above the tip, so nothing overwrote the slot until the chain got there.

**The fix.** A real slot has an offset, a length and a checksum, so a slot with only one byte that is not zero is read as empty. Wider
damage is still reported as a damaged block, since it cannot be told from one. A first fix overlooked any one field, and a second
tester found that this hid a newest block of whose slot only the checksum was left. No format changes.

**The cost.** A slot that has lost all its bytes but one counts as wiped. If it is that of a file's last record, it passes for a
write that a crash cut short, as a slot of zeros does.

**The test** is `a_rotten_byte_in_an_empty_slot_is_no_block_and_one_in_a_full_slot_hides_none`, in `crates/chain/src/archive/tests.rs`.

**What remains.** With two or more rotten bytes in an empty slot, the report is as false as before, as a third tester saw on `5671afa`. The expected
failure is `two_rotten_bytes_in_an_empty_slot_are_no_block_either`.
