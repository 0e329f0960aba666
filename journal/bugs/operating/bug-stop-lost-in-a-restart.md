# A node that restarted itself could miss a request to stop

**A SIGTERM or Ctrl-C was forgotten if it came just before the process replaced itself.** The node then ran on, until its
supervisor killed it. It now exits instead.

**How it showed.** A tester suspected it. We damaged a file of a running validator's votes, and raised SIGTERM from within
its call to `execvp`. The validator started again and ran on.

**The cause.** The handler only noted the signal in memory, which the new process does not inherit. The hook for the engine's
panics never looked at that note. The node's other restarts looked at it, but some time before they replaced the process.

**The fix.** Both now call `exit_on_stop_request` first. It exits if a signal has come, and makes the handler itself exit
from then on. The next start does the work for which the restart was meant. What is left is the time that the handler needs
for its first few instructions, if it runs on another thread just as the kernel replaces the process.

**The cost.** One more dependency, `signal-hook`, since Tokio cannot act within a handler.

**The test.** `a_request_to_stop_is_not_lost_in_a_restart` in `crates/cli`.
