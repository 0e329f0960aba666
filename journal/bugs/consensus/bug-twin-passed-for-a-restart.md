# A second process passed for a restart

**A young process was answered at once if the last connection with its key had been reset.** It now also needs the *seat* of the lease's holder: the same home and port, on the same boot of the same machine.

**How it showed.** The work on [leases](bug-one-way-cut-between-twins.md) left it open. If a cut resets connections at the peers' ends alone, and a twin starts without `--standby`, both have leases. It was not run on real processes.

**Cause.** A reset was taken to show that a process had ended. We had thought that the only cure was to make every restart wait for 5 s.

**Fix.** Two processes cannot run in one home on one port. So a process names its seat in half of the 64 bits that were its random name, and a peer makes any other seat wait for the lease to end.

**Cost.** A validator that comes back on another machine, in a new home or after a reboot waits until 5.25 s after its last question, or 12.1 s among 300. A restart in place does not wait, with or without its data.

**Test.** One row of `only_its_holder_and_a_restart_are_answered_while_a_lease_runs`.
