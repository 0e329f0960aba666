# One stranger's junk kept the room for adoption tiny for every peer

**For one fee an hour, a stranger could hold a follower that depends on a node to 64 transfers in each pass.** A peer now earns
room by transfers that become final, and in a test is back at 3,000 within eight passes.

**How it showed.** It was the known cost of [an earlier fix](bug-adopting-junk.md), which a review of the journal listed as a
broken promise. It was not run on real processes.

**Cause.** The penalty after junk is on all peers, since an attacker can change its address.

**Fix.** The penalty stays on all. Beside its part of the 64, a peer gets room for two transfers for each of its own that has
become final, which fades by an eighth with each block. A penalty on the guilty address alone was rejected unbuilt: each new
address could send a wave of 4,096.

**Cost.** During the penalty, whoever pays for valid transfers earns room that it can fill with junk.

**Test.** `a_strangers_junk_does_not_keep_the_room_tiny_for_a_peer_whose_transfers_become_final`. With the fix taken out,
each of its eight passes adopts 64.
