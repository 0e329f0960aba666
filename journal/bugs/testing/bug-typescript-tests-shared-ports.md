# Two networks of the TypeScript tests could take the same ports

**Three files of tests run side by side, and each drew one of 60 runs of ports, which its nodes took only seconds later.** By that count,
two of them met in about one run of the suite in twenty. Each file now holds one more port as its claim on the run.

**How it showed.** 15 tests failed, most with "the node is on chain ...", since a node of another network answered on their ports. We did
not learn whether that network was of another file of tests, or of another program on that machine.

**Who found it.** A run of the suite on `de616d2`.

**The cost.** None. No test's assertions have changed.

**The test.** "two networks never get the same ports, though neither listens yet".
