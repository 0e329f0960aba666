# A node never went back to an anchor that its peers could complete

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

The [trial before a rewind](bug-rewind-to-a-rotten-anchor.md) refused for good an anchor of which one disk could confirm
too little. Accounts then stayed lost although the disks together had them all. A failed trial now only puts the rewind
off.

**Who found it.** A tester of the state, who attacked `334b249`.

**How it showed.** Two of seven validators jumped and fetched a part of the state, and then the other five lost theirs.
On each of the two, 12% of the log from before the jump had rotted, at different places. Both refused their anchors and
stayed incomplete, in four runs of four, and a restart did not help. After a rewind that was forced by hand, all seven
were whole in 6 s.

**The cause.** The trial counts what this disk can confirm alone. A few lost frames leave most parts of the crown
unconfirmed, though nearly all leaves are right. [Pooling](bug-ranges-that-no-disk-could-confirm.md) repairs that, but
only at the head, and so only after the rewind.

**The fix.** `Store::anchor` again reports what the anchor held at the jump, so the node asks again once the repair has
stood still for another `repair_patience_s`. The store remembers that the anchor failed, and that second request names no
least share. Nothing is lost for good by this, since the newer state is kept in `rewound-HEIGHT`.

**The cost.** Such a node is whole one patience and one restart later than with no trial. The finding is not stored, so a
restart in between begins both waits again. A node whose anchor nobody can complete goes back too, and has to [undo
that](bug-rewind-to-a-rotten-anchor.md#undoing-a-rewind).

**The test** is `rot_puts_a_rewind_off_only_once`, which the planted bug `rot-forbids-a-rewind` fails. In two reruns
of the first case, all seven validators were whole after 51 s and 57 s, with a patience of 10 s.
