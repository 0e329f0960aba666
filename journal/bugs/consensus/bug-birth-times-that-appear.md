# A kernel that began to show birth times made every disk count as lost

**After a clean restart on such a kernel, four of four disks passed for copies, and the chain was still halted after 60 s.** A stamp now holds if either its birth time or its generation fits.

**How it showed.** An independent reviewer (a model) compared the code with what Linux documents, and hid birth times for one run with a preloaded `statx`. NFS and FUSE have gained them in later kernels.

**Cause.** [The stamp of each vote](bug-stamps-without-birth-times.md) took its length from the birth time if there was one, and otherwise from the generation. It did not record which.

**Options.** The reviewer proposed to go by the generation wherever there is one. We rejected that unbuilt, for two reasons. `728ee5cb` would take every such stamp for a copy, so a rollback would halt the chain.
And a generation can vanish too, since the default filter of some container engines forbids `name_to_handle_at`.

**Fix.** Stamps are written as before.

- If birth times have appeared, the generation's length is accepted too. A copy then passes this one stamp by chance twice in 4,093 times, and not once.
- If they have vanished, the stamp of the last vote shows nothing for one start. The lack of a file `origin-inode-*` tells that the last start saw birth times, also in data of `728ee5cb`.
- Each start names its stamp's generation, also where birth times show. So that stamp holds whichever the next kernel has, even after a `chmod`.

Another kernel means a reboot, so the disk [is in doubt](../../consensus/mark-in-memory.md) at that start anyway. But an operator can vouch for a disk in doubt, and cannot for a copy.

**What the fix broke.** Each start now asks for a file's handle where it has no generation. The simulator lacked that call, so every seed failed until it learnt to refuse it.

**Test.** `birth_times_that_appear_or_vanish_are_no_copy` fails on `728ee5cb`. With the fix, the reviewer's script counted none of four disks as lost.
