# `vouch` ended a starting node, and needed its passphrase

**The command opened the whole home to see whether a node ran there.** It now takes only the lock, and a start waits for that.

**Who found it.** Two independent testers (models).

**How it showed.** Run just after a start, `kestrel validator vouch` took `data/lock` first, and the node exited with "in use".
With an encrypted key whose passphrase only systemd had, the command failed on every machine, and the chain stayed halted after a reboot.

**Cause.** Opening a home decrypts the key and then takes the lock. A request to a running node needs no key, and the mark of a stopped one only the public key.

**Fix.** The command tries the lock first. For a stopped node with an encrypted key, it takes the public key from the name beside the blocks. If that is another key's, the disk counts as lost anyway.
A start that finds no other node in the home waits up to 5 s for the lock, whichever command has it.

**Cost.** A start beside a long `db` command fails 5 s later.

**Tests.** `a_start_waits_for_a_command_that_has_the_lock` and `the_operators_word_needs_no_passphrase`.
