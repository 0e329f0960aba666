# `safe-to-stop` overlooked that another validator needed the leaver's lease

**A validator now reports a link only while the peer answers its questions, so the gate stays shut beside a liar that shuns one other validator.** Before, it passed after 15 blocks, and the stop halted the chain (KI70).

**How it showed.** An independent tester (a model) [ran one of four with `--misbehave starve`](../recovery/bugs-a-tester-found-in-refounding.md#still-open). Five blocks became final without the leaver, and none after its stop.

**Cause.** We had guessed at certificates or blocks that the leaver passed on. One run with the debug log showed otherwise: the shunned validator refused each vote as `Fenced`.
It signs only with leases from f + 1 others, which keeps a key from running twice. The liar gave it none, so the leaver's was one of its last two, and [a rehearsal](bug-margin-counts-a-liar.md) withholds no lease.

The gate already had a rule for this: it stays shut while two of those who stay lack a link. But a link counted as long as its connection was open, and the liar kept that alive.

| Option | Why not, or why |
|---|---|
| Withhold leases in a rehearsal too | Any caller could then stop another validator's signing for seconds |
| Let a validator sign with fewer leases | That is what keeps two processes from signing against each other |
| **Count a link only while its lease is young** | Built. No message changes. A lease counts for one more round of renewals than it lasts, since a large set renews them in turn: 4.1 s among four, and 7 s among 300 |

The liar and the validator that it shuns can still be stopped, since a gate leaves out its own links.

**What stays.** A gate compares at most 15 validators' reports, so in a larger set it may not have the shunned one's. Validators of `728ee5cb` report open connections as before.
And a liar that answers until the gate has passed is KI11.

**Test.** `a_stop_that_the_gate_allows_beside_a_liar_that_shuns_a_third_does_not_halt_the_chain` was the expected failure. It now also accepts a gate that is still shut for that reason after 20 blocks.
