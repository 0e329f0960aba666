# A chain test could not bind the port that it held

**Chain tests failed with "address already in use" just after closing their placeholder.** They now wait until the port is free.

**How it showed.** CI failed twice on a busy machine, each time in another test.

**A wrong guess.** The test keeps its port by one accepted connection, which could have been another node's, and reset. It now keeps its own, but the second failure came after that.

**Cause,** not proven. A child process that another test is starting has a copy of every listener until it calls `exec`.

**Fix.** The node's start tries again for up to 30 s. No test forces the race.
