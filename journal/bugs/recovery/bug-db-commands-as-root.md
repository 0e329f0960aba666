# `kestrel db` left files of root in a node's state

`kestrel db` now refuses to run as any user but the node's own.

**How it showed.** Root ran `kestrel db verify` on a stopped node, which left an empty file of root in the state. Linux lets no
other user link such a file. So when a rewind was due, the node exited each time with "Operation not permitted". Over a bad
sector, the command also made the folder `unread-sectors`.

**Who found it.** A tester of the runbook.

**The cause.** These commands open the store as a node does, which finishes what a crash left. `verify` also records the damage
that it finds, so it must [keep the state](bug-passing-errors-taken-for-bad-sectors.md) first.

**The fix.** Before they open anything, they compare their user with the owner of `data/lock`, or else of `node.key`. The runbook already
said to run them as that user. Files that root has left earlier need `chown -R`. `kestrel run` makes no such check.

**The cost.** A script that ran them as root must change.

**The test** is `root_leaves_no_file_in_the_state_of_another_user` in `crates/cli`. Only root can run it.
