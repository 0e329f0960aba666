# Rot in an empty slot passed for a block

**A slot of the archive in which only one field is set now counts as empty.** Before, one rotten bit above the tip made
`kestrel db verify` report hundreds of missing blocks that had never existed.

**How it showed.** At height 31, with a bit flipped in the slot of height 900, the command said that 869 blocks were missing and that
block 900 was damaged. The start that it advised mended nothing, on three nodes of three. Every block was served right.

**Who found it.** A tester who checked the promises, on `d659a5b`.

**The cause.** Any slot that was not all zeros counted as a block until its record had been read, and the highest one gave the newest
height. No peer has a block above the tip, so nothing overwrote the slot until the chain got there.

**The fix.** A real slot has an offset, a length and a checksum, and one damaged byte leaves two of them. A slot with only one is read
as zeros. If it did belong to a record, it is found as a wiped slot is. Wider damage to a slot is still reported as damage, since it
cannot be told from a lost block. No format changes, and the fix has no cost.

**The test** is `a_rotten_byte_in_an_empty_slot_is_no_block_and_one_in_a_full_slot_hides_none`, in `crates/chain/src/archive/tests.rs`.
