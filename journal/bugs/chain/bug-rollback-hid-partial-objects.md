# A rollback of all nodes hid the neighbours of lost blocks

**`d595354a` passes over an archive's partial objects, so after all nodes had gone back to it at once, none gave the twelve blocks beside a declared loss.** This is not fixed. The objects stay in the archives.

**How it showed.** An independent tester (a model) declared four blocks lost, replaced every disk, and rolled all nodes back, in 2 runs of 2. The probed node stayed unready and proposed `lost_blocks` for those too.
Rolling back one node at a time did no harm, in one run of the tester and one more that waited for each `/health/ready`.

**Cause.** [A partial object has a name of its own](bug-partial-object-passed-for-whole.md), which that build does not know.

**Why it stays** (*reasoned*). That build reads only whole names, and counts each for 16 blocks. A second copy under the whole name would bring back the loss that the new name has ended, and a paused node could put it over a whole object.

**What changed.** The runbook had said that a release writes nothing that the one before cannot read. It and the changelog now name this exception, and the step: go back one node at a time.
