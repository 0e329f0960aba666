# Marks that stood still, and an image that its own term deposed

- **Decision.** A mark that may have stood still puts the disk in doubt, even with `trust_disk`. Each key has its own token. A disk in doubt is not deposed by a later term of its own home.
- **Main figure.** One fork ended, and four ways in which a validator needlessly stayed out or counted as lost. One fork stays, after a rollback.
- **Status.** Current.

An independent tester (a model) attacked [the mark in memory](../../consensus/mark-in-memory.md) and [terms](../../consensus/terms.md) with four real validators, in one run for each case and one for its control.

| Case | Before | Now |
|---|---|---|
| Three images from before the upgrade from `728ee5cb`, no reboot, `trust_disk` on | A fork. A disk without a token voided the mark, and the setting then trusted it | No vote in 25 s |
| All four ran once without their tmpfs, and then crashed and found their old marks | All counted as lost, and `vouch` could not end the halt | In doubt, and `vouch` ends it |
| One start with a wrong `node.key` | That key's token replaced the right one's, so the sound disk counted as lost | It costs nothing, as in `728ee5cb` |
| The same, in a home that had voted after a reboot | The start dropped the right key's own term, which then deposed the home | Each key keeps its own term |
| An image from before an earlier reboot, restored with a reboot | A standby, and a halt once another validator failed. `728ee5cb` voted after 5.8 s | It votes |
| An image from the last stop before a rollback to `728ee5cb`, restored for the next upgrade, no reboot | A fork | The same, unless the rollback deletes the mark |

## The choices

- **A token is the time.** A disk with an earlier token than the mark's is an old image, and one with a later token has been used elsewhere. Putting both in doubt would be simpler, but `vouch` could then pass a known image.
- **The tests of copies had been run without marks,** so that only the disk could tell. That hid the wrong key, and those two tests have their marks again. One of them then hung once on a busy machine, which led us to the dropped term: a founder that starts late has a term above zero.
- **Half of a term's draw names its home.** The vote after each reboot takes a new term, to depose the original of a clone, and so it deposed the home's own images too. Sparing every disk in doubt would also spare a former primary that has rebooted, which is the usual one.
  Going by the count of promotions alone would spare it after `--force`. The model check has a setup with such images.

## What stays

- **The rollback.** The old build leaves nothing outside the disk, so the image and the mark are exactly those of a sound restart. The runbook has the mark deleted.
- **A replaced home waits for `promote`,** even if its successor has died, and in a halt for `--force`. `728ee5cb` went on by itself. Taking the key back as a blank home would do so too, but beside one liar among four and one validator that is behind,
  it would sign against a successor that is only cut off. This is reasoned, and was not run.
  We looked again at a milder form: the home promotes itself, unforced, once a quorum has not seen its key for some time. That helps in no halt, which is where it is needed. And no timer tells a dead successor from one that restarts or is cut off.
  Each takeover makes a lost disk, since the home lacks the successor's votes. So crashes, of which any number are allowed, would turn into lost disks, which A2 bounds, with no operator to count them. KI69 stays.

Two drawn runs with three standbys, of 300 and 330 s, mixed failovers, pauses, one-way cuts, reboots, wipes and returning primaries. They met no fork, conflicting vote or wrong answer in 501 blocks and 10,946 answers.
