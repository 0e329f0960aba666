# A wait passed on another node's word

**`kestrel wait --home H` believed whichever node had H's API port, so a recipe could go on to delete data while its node was down.** It now compares that node's chain and key with the home's.

**How it showed.** An independent tester (a model) had a practice chain take the port during "Restore a backup".

**Cause.** Only the address was taken from the home. `kestrel validator promote` did the same, and could say "this node now signs" of another.

**Fix.** The status has `mesh_key`, and both commands check it and the chain id. Trying the home's lock was rejected, since that could make a starting node find its folder in use.

**Cost.** One more field. Only the chain is compared for a node of an earlier release, or if the user may not read `node.key`. Two homes with one key and one port are not told apart.

**Test.** `a_wait_takes_no_other_node_at_the_address_of_its_home_for_its_own` fails without the fix.
