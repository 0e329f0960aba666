# A reboot ended a turn that the disk had refused to note

**Two validators of four passed `safe-to-stop` within one turn, and the chain halted.** Leave is now granted only while `data/chain` or `trust/` has the note of the turn.

**Who found it.** An independent tester (a model), in 2 runs of 2. [The earlier fix](bug-crash-ended-a-turn.md) had left it open.

**How it showed.** `data/chain` took no new file. The gate passed, and the machine rebooted. A second gate passed 12 and 13 s into the first one's 30 s.

**Cause.** A refused note only warned, and the other copy was in memory.

**Fix.** Each of the two folders is written by a task of its own, and a note reaches 5 s ahead, so no request waits for a disk. If neither takes it, the gate says so.

| Option | Why not. Neither was built |
|---|---|
| Each start after a reboot claims a turn | Every new pod would shut the others' gates for 30 s, and hold up changes of the set |
| Require the note in `data/chain` alone | The node with a bad disk, which most needs stopping, would never pass |

**Cost.** A turn that a crash interrupts lasts up to 5 s longer. A node none of whose folders takes an empty file passes neither gate.

**Test.** `a_grant_waits_until_one_of_the_folders_has_its_note`.
