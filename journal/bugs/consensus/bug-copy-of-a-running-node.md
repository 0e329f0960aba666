# A running validator's copy, put back in place, forked the chain

**A backup of a running node had the same stamp as its data, so copying it back changed nothing that a start looks at.**
Each vote now replaces one more stamp.

**How it showed.** An independent tester (a model) copied three running validators of four, killed all, and put the copies back as
`rsync -a --delete` would (K5). They made a second final block at a height. [We had listed the case](../../consensus/restored-data.md) as unnoticed, though the promise has no such exception.

**Cause.** Only a start replaced the stamps.

**Fix.** Before a vote is written, a new file is renamed to `consensus/origin-running`. Its length is its own birth time modulo 4,093, plus one. A copy
brings an old length to another birth time, whether it replaces the file or writes into it. We only reasoned about the other options:

| Option | Why not |
|---|---|
| Stamp anew by a timer, at each epoch, or at a stop | One forgotten `finalize` is enough for a fork |
| New names, as at a start | They vanish under a running copy, which then has none. To count that as a copy takes two syncs in a row, or a power cut would look the same |
| The time in the contents | A start during an outage of reads would be blank for good, and `rsync` skips a file of the same size and second |

**Cost.** A file is made and renamed for each vote, which was not timed. There is no further sync: on a file system that does not commit the renaming with the log,
a power cut can bring back the stamp that a copy has. One copy in 4,093 has the right length by chance, for each validator alone. Without birth times this stamp shows nothing.

**Test.** In `copies_of_running_validators_that_are_put_back_in_place_do_not_take_the_chain_back`, the three went on voting without the fix.
