# A refusal passed for proof that a block still stands

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**`send` now follows headers down from a current block to see whether a saved one stands, and takes no silence for a yes.**

**How it showed.** An independent tester (a model) abandoned a paid block, and then ran the payment's `send --once` through a wiped follower that had just started.
It printed `final`, and the receiver had nothing. So it did beside a good node and a follower that had kept the abandoned blocks. The same tester then had a file and its
copy both pay, 600 for 300, since the key's record vouched for nonces that had been abandoned.

**Cause.** The check asked whether any node had something against the saved digest. A 503 counted as nothing, and one unverified header that agreed ended the check.

**A wrong first idea** was to demand the verified block. But an abandoned block keeps its certificate, so a node that still has it can prove it final.

**Fix.** `client/lineage.rs` starts at the block of the sender's verified account, and follows parents down. No answer is an error for the payment's own command, and means that
no nonce is skipped for any other. After 2 s, a node that has shown the current header is believed if it agrees with the saved digest and no other denies it, since a year's headers are 10 GB. A denial is always followed to its end.
An equal payment that its command never reported is checked so too, before it is called paid.

**What remains.** A liar can vouch for an abandoned block if no honest node is asked too. A file of an earlier release has no digest, and is believed once its block is dropped.

**Cost.** Up to 2 s of reading headers for a command whose key last paid hours ago.

**Tests.** Three in `cli/tests/cli/standing.rs`. One test in `payroll.rs` had a file without a digest beside a node that sends junk for blocks, which is now rightly in doubt, so its file has the digest.

**A regression.** Another tester (a model) found that a key's first payment after the upgrade then waited 30 s at a node without old blocks, for a check that it can do without. That check now asks once.
At such a node, an earlier release's paid `--once` file fails as "may or may not be paid". We kept that, since the node's refusal is the same as that of the follower above.
The first fix also took whole pages of 621 KB, up to eight, from all nodes at once. The same tester showed that a paid file then failed on 1 Mbit/s. Requests now begin with four headers, and double while they are quick.
