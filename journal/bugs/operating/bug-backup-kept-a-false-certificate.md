# A backup vouched for a block that its restore refused

**`db backup` said `every block` of a folder with a false certificate, and never mended it.**
Each pass now verifies the certificates of the blocks that it reads again.

**How it showed.** An independent tester (a model) gave one block another's certificate, with a checksum that fitted (a part of B15).

**Cause.** A certificate was verified when it was copied, and afterwards only by its checksum.

**Fix.** The block is written again without its certificate, and is then taken anew from the node. Deleting it would have been simpler, but the node may have dropped it.

**Cost.** One check of a certificate for each block that a pass reads, which was not measured. A folder without the handovers from genesis cannot check those of later sets.

**Test.** `a_false_certificate_in_the_folder_is_mended_although_its_checksum_fits`.
