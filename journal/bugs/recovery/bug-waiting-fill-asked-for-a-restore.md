# A fill that waited for room asked for a restore

**Beside three complete peers, a node with a nearly full disk said that no reachable disk had the state.** A node without room now neither rolls nor counts the time.

**How it showed.** An independent tester (a model) left a joiner waiting for room (S5). After 325 s its status had 16 entries in `to_restore`.

**Cause.** Complete peers give no pieces, so each roll found the keys lacking. After five minutes of next to no progress that is reported whatever peers show, so that a
liar cannot hide a loss. The repair did not know that the node had stopped the fill itself.

**Fix.** The repair reads [the fill's allowance](bug-fill-ran-the-disk-full.md). While that is used up, no roll begins, a running one ends, and the clock of the standstill starts anew.

**Cost.** A real loss is reported only once there is room again.

**Test.** `a_node_without_room_neither_rolls_nor_asks_for_a_restore`.
