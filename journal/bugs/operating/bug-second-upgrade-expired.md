# After a rollback and a second upgrade, a node called its own state expired

The node preferred a copy of its checkpoint that the earlier build does not renew. It now takes the newer of the two.

**How it showed.** A validator was upgraded from `59d6e77`, rolled back for longer than the trusting period, and upgraded
again. It had been voting a second before, and exited at every start.

**Who found it.** A tester of the operator's tools, on `13e0537`.

**The cause.** [The copy with a checksum](bug-damaged-small-files.md) was believed whenever it was sound.

**The fix.** Damage can also make the plain file look newer, so the node must know who wrote it. This build ends that
file with a line break, and the earlier one does not. A file without one counts if it is the newer.

**The cost** is one byte, which the earlier build ignores.

**The test** is `a_checkpoint_that_the_earlier_release_renewed_after_a_rollback_counts`, which failed without the fix.
