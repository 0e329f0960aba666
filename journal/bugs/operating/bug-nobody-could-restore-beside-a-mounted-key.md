# No user could restore a home whose key was a mounted secret

**If root owned `node.key` and lent it to the node's group, `db restore` on a new disk refused both that user and root.** Such a key no longer names the node's user.

**How it showed.** An independent tester (a model) gave the key the mode 0440, which the node accepts.

**Cause.** On a disk where no node has run, the commands took the key's owner for the node's user.

**Fix.** A key that root lends to a group is passed over.

**Tests.** `a_key_that_root_lends_to_a_group_does_not_make_root_the_nodes_user`. Only the tester's script changes users.
