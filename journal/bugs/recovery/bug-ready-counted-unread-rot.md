# `/health/ready` counted unread rot as a copy

**A replaced validator was ready on the word of peers whose states had rotted unnoticed, so the next wipe could take the last sound copy.**
It is now ready only once it holds everything itself, or f + 2 other validators have read what it lacks back from their disks.

**How it showed.** [The rule for gates](../../recovery/positive-evidence.md) had left it open. In the test below, two of four validators have the same rotten sectors. A third is wiped, and the fourth as soon as that is ready.
Without the fix, the fourth then stayed at 99% of the state for the three minutes that we waited.

**Cause.** Only `safe-to-wipe` asked for readings.

**Fix.** The route asks for them too, and `kestrel wait --for voting` asks the route (`chain/copies/reliance.rs`). To keep the readings rare:

- They begin only 3 s after somebody has asked a node that is otherwise ready, so a join that nobody probes causes none.
- Only the part that is lacking is read, the state or the archive.
- Once the route has passed, that process never asks again. A block that it misses later is no sign of a replacement.
- Followers and standbys do not ask, since no validator counts their copies. Nor does a node with its fill off, which would rely on one reading for ever.

**Cost.** A validator that is probed during its fill is ready only after the shorter of its fill and its peers' reading. By calculation that is minutes at the real size, where it was seconds. It votes and answers as soon as before.
The readings compete with that fill for the peers' disks. We measured neither. `complete` in a node's own status still speaks only of the damage that it has met.

**Test.** `a_replaced_validator_is_ready_only_after_the_others_have_found_and_mended_their_rot`.
