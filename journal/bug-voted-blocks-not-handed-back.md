# Validators whose archives had been stuck could not go on after a restart

**The chain halted for good, and no node served some 40 final blocks, although three validators had them all.** Consensus now gets the
voted blocks above the tip back before every engine starts, and not only after damage.

**How it showed.** The file of blocks turned read-only on three validators of four, which went on voting. After half a minute the fourth lost
its disk, and the three were restarted with the file writable. Their tips stayed at 3, in four of six runs.

**Who found it.** A tester who broke single files of running nodes, on `c9fa989`.

**The cause.** A tip moves in memory even if its write fails. Consensus leaps to it, and deletes the blocks below from its store. After the restart
the engine still had the newest certificate, but not the blocks down to the tip, so it delivered none. They were all in
[`data/chain/voted`](bug-voted-blocks-deleted.md), which was read only if the store had been [set aside](bug-damaged-blocks-cost-the-votes.md).

**The fix,** in `consensus/src/engine/epochs.rs`, removes that condition. A block that the store has already is passed over. No rule of signing changes.

**The cost.** Before each engine starts, the node reads its voted blocks above the tip. Those are at most a few, except in a long halt.

**The test** is `validators_whose_archives_were_stuck_go_on_from_their_voted_blocks` in `crates/consensus`. With the fix, the tester's case went
on within 6 s in both of two runs.
