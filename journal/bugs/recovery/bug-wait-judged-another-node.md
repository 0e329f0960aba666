# With an encrypted key, a wait judged another node

**`kestrel wait --for durable` passed for an empty home whose node was down, and the runbook's next line deletes the old data.** The command now knows its node by the name in the data if it cannot read the key.

**Who found it.** An independent tester (a model), in 3 runs of 3.

**How it showed.** Another home's node had taken the API's port.

**Cause.** The comparison of keys was skipped if the key's file was encrypted, or closed to the user.

**Fix.** Each start leaves an empty file in `data/chain` that is named after the public key. Without the key, the wait and `validator promote` require that file for the key in the status. Asking for the passphrase would have stopped every script.

**What is left.** A standby on the same machine and port has the same key, and is not told apart.

**Test.** `a_wait_knows_the_node_of_its_home_also_if_the_key_is_encrypted`.
