# One refused `open` cost a validator its votes, and two forked the chain

> **Replaced.** The design that this entry describes is gone, or most of it. See [The vote log](../../consensus/vote-log.md).

Replaced by [vote-log](../../consensus/vote-log.md).

The engine hides why it cannot open its files, and the node took every such failure for damage and set its sound vote
journal aside. Now only what a file holds, or a sector that stays unreadable, counts as damage.

**How it showed.** With one validator of four down, only one learnt that a block was final, and served it. All were
killed, and two were started once with too low a limit of open files. They set their files aside, nullified the view
that they had finalized, and made another block of that height. One `ENFILE` on each did the same.

**Who found it.** A tester of the core, on `13e0537`.

**The cause.** The panic `failed to initialize ... archive` names no cause. The only guard was that the disk could
still take a megabyte, which it can once an error has passed. The search for a bad sector had the same fault, since it
took one failed read for one. Damaged files count as a lost disk, and the promises allow only few of those at a time.
A passing error can strike many validators at once.

**The fix.** All of the engine's calls already pass through `consensus/files.rs`, which now remembers whether one failed
for another reason than the file's contents. If so the process just ends, and its next start reads the same files. A
sector is bad only if the same place fails 21 reads in half a second, both before and after a *probe* of the disk.
A probe writes a new file, drops it from the cache and reads it back, and then reads one of the node's oldest files.

**The attack on the first fix.** That read the new file from the cache. On ext4 over a device that failed its reads for
1.5 s, a second tester still forked the chain. The preloaded library of our tests had failed cached reads too.
A third forked it with a model of a device that has a write cache, which is why the probe now reads old bytes too.

**The cost.** A start with a bad sector takes a second longer. No format changes.

**The tests** are in `crates/cli/tests/cli/passing_errors.rs`. Each failed without its part of the fix.
