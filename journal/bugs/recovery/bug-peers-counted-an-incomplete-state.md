# Peers counted a state that its holder did not call complete

**A validator told the mesh that it was complete while its own status said otherwise.** Both now go by `State::is_complete`.

**How it showed.** A review of the code found it. A test then showed a node counting as a copy although no block named its root.

**Cause.** The mesh got `Store::is_complete`, which says only that no hole is known. The status also demands a state that is read, synced, not suspect and named by a final block.

**Fix.** The mesh, the census, the service `kept` and the first vote share the stricter definition. The cost: in a large set, such a node also passes up its turns to lead, as one that fills does.

**Test.** `a_state_that_its_holder_does_not_call_complete_is_no_copy_to_its_peers` fails on the earlier build. A first try, with a store that was still opening, passed there.
