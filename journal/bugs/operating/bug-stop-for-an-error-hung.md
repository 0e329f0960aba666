# A stop for the node's own error could hang

**A node that stopped for an error waited for its disk without limit, so nothing restarted it.** It now gives up after 25 s, and exits with that error.

**How it showed.** [The limit for stops](bug-stop-that-never-ends.md) had named it as a cost.

**Cause.** That limit ran from a signal. The trial write that looks for a full disk afterwards had none either.

**Fix.** Both now have one. It costs nothing on a sound disk.

**A wrong guess.** Our first test hung a sync of the archive, and passed without the fix, because the state's error ended the stop before it waited for that.

**Test.** `a_stop_for_the_nodes_own_error_gives_up_on_a_sync_that_hangs` fails without the fix.
