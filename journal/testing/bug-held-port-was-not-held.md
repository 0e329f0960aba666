# A port that a test held was given away

**A chain test failed with "address already in use", although it kept a connection at that port.** It now keeps its own connection, and no other.

**How it showed.** CI failed once on a busy machine, in a test of 49 validators.

**Cause,** by reading. Between closing its placeholder and starting the node, the test accepted one connection to keep the port. That could be an earlier node's, which had been reset and so held nothing.

**Fix.** It accepts until it has its own. No test forces the race, which needs the kernel to draw that very port.
