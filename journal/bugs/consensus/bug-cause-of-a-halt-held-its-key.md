# A process that had halted the chain kept its twin out

**A process on the mesh took every halt for the fault of others.** It now counts as stuck if it cannot sign while enough others can.

**How it showed.** A review of [the last fix](bug-stuck-process-held-its-key.md) found it. We showed it with one validator of four down, and a primary whose disk held up its votes.

**Cause.** The exception for halts asked only for one connection. And a process whose vote hung on the disk still passed for signing, since that is judged by blocks and proposals, and none came.

**Fix.** From 8 s into a halt, the exception ends if this key would complete a quorum of signers, by the node's own links or by the reports of most validators.
A vote that has waited for the disk for 5 s makes its validator one that is not signing, in the margin too.

**Cost.** The twin takes over about half a minute into the halt. If the others do not say that they are signing, the operator must still stop the primary.

**Test.** `a_process_whose_hung_disk_has_halted_the_chain_gives_way_to_its_twin` fails without the fix.
