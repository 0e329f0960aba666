# SIGHUP ended a node for good

**It died without a line, and systemd takes that for a clean end.** A node now logs the signal and goes on.

**How it showed.** A review compared the code and the unit with systemd's manual.

**Cause.** Nothing caught the signal, and the unit restarted only after failures.

**Fix.** SIGHUP is a clean stop if the log goes to a terminal, since closing that must leave no node behind. Otherwise it does nothing. `devnet` and `db backup --follow` do the same.
The unit has `Restart=always`, which also covers a SIGTERM from another program. That was not run under systemd.

**Test.** `a_node_without_a_terminal_outlives_a_hangup` fails without the fix.
