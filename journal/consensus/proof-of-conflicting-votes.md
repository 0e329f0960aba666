# Proof of conflicting votes

**A node verifies two votes of one validator that contradict each other, and keeps them in its home.**

The engine reports such pairs, and the adapter dropped them, as an independent tester (a model) read at `728ee5cb`.

- **The engine has verified neither vote** when it reports them. They came on the signer's own link, so they show a fault, but prove nothing to a third party until they are checked. A check takes two pairings, so it
  runs off the engine's thread, and once in 5 s for each validator.
- **The format** is that of the API's `vote` events, which the protocol's page already says how to verify. The engine's own encoding would tie the files to its release.
- **In the home, and not in `data/`,** since a fork is followed by wipes. Four files of each kind for each validator bound what liars can write.

## What it does not catch

Only a node that gets both votes has proof. A liar that tells each node one thing leaves none: the first test used such a one (`conflicting_votes`), and no node had proof after two minutes. The test now uses `double_votes`. And the engine releases a view's votes once that has a certificate (`track_historical_votes` is off; its cost was not measured).
After a fork the two certificates name those who signed both, but a node that sees them keeps only their digests. Keeping both certificates is the next step.
