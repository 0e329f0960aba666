# `validator remove` passed beside a broken link

**With two validators unable to reach each other, the command could remove one that their quorum needed.** Every change of the set now leaves one end of each such link out of its count.

**How it showed.** A review of [the same fix of `safe-to-stop`](bug-safe-to-stop-beside-a-broken-link.md) found it.

**Cause.** The command asked each validator only whether it signs. Both ends did, with the help of the one that was to go.

**Fix.** It also asks each for its links, and applies the gate's rule to those that would remain. That costs one more call to each validator. One that has only just started reports no links, so the command waits some seconds for it.

**Test.** `a_removal_is_refused_if_it_would_leave_a_quorum_with_a_broken_link` fails without the fix.
