# Bug: the simulator took a replaced block for one that was never synced

A vote's block may be gone from the disk, if it was synced and a final block of its height has been synced since.

Seed 91068 broke `synced-first`. A leader had synced its block, and then the sync of its vote took 3 s. Meanwhile the others
timed out and made a rival final. The leader archived that and deleted its own block, [as it should](../../../docs/consensus.md#voted-blocks).
Its vote then left, and the judge found no file with that header. The node was right and the judge was wrong.

To excuse every vote at a height that is final would hide a block that was never synced. So the judge asks for two things:
a deleted file whose synced bytes have the header, and the final block's header in bytes that a power cut would leave.
With that, the same build passed the seed with the same hash of all traffic, which shows that the block had been synced.
