# A crash ended a node's turn at the gate

**A validator that crashed after `safe-to-stop`, and was restarted at once, forgot its turn, so a second one of four passed too.** The turn is now noted on the disk, until a clean stop.

**How it showed.** An independent tester (a model) halted a chain so in 2 runs of 2. The second wait passed 11 to 12 s into the first node's 30 s. Without the crash it was refused.

**Cause.** [The turn](bug-two-operators-passed-a-gate.md) was only in memory. We had taken every restart for the operator's own stop.

**Fix.** From the start of its notice, a node keeps an empty file `data/chain/turn-to-stop-TIME`, or `turn-to-wipe-TIME`, which a start reads. A node that is told to stop removes it.
A task writes it, at most once a second, so no gate waits for the disk and a stranger who asks all the time causes few writes. The note can be a request behind the last grant.
The other node's notice of 10 s covers that. A failed write is a warning.

| Option | Why not. None was built |
|---|---|
| Each start claims a turn | It would add 30 s to each step of a rolling restart |
| Each start after a crash does | Any crash would shut the others' gates, and a new disk looks the same |
| The peers remember the turn | They cannot tell a crash from a stop without a new message |
| Write the note in the request, and refuse leave without it | The node that most needs stopping, one with a bad disk, would never pass |

**Cost.** An operator who stops nodes with `kill -9` waits for the rest of each turn, up to 30 s more. So do the others after a crash during a notice. The note goes by the wall clock.
If that jumps back, the turn lasts for 30 s from the start. If it jumps ahead, the turn is shorter.

**Tests.** `a_turn_outlasts_a_crash_and_ends_with_a_stop` fails without the fix, and so does the tester's script (`checker/reproductions/crash_ends_a_turn.py` at `728ee5cb`). `chain/src/turn/note.rs` tests the clocks and the refused writes.
Our first test took one refusal for proof, which the old build gave too, from a claim of before the crash.
On real processes, each gate of a rolling restart took 10 to 11 s, and one after `kill -9` 40 s. With `chattr +i` on the folder, the gate passed and the node ran on.

## A disk that refuses the note

If `data/chain` refused or delayed every write from the notice to the crash, the turn was still forgotten, and that is just the node that an operator wants to stop. So each grant is now also a mark on a tmpfs,
made before the answer and at most once a second. It outlives the process, and needs no disk. `a_turn_that_the_disk_never_took_outlasts_a_crash` was the expected failure.

A turn can still be lost if such a disk's machine also reboots, and its validator signs again within the 30 s. Neither place then has anything.
