# A full disk left half a home

**`kestrel init` left an empty `config.toml` behind, and a second run said to start that node.** A failed `init` now
removes the files that it made, so that the same command works once there is room.

**How it showed.** A tester reported it. With no room at all, the test below found an empty `node.key` left in the same way.

**The cause.** The files were written one after another under their final names, and a home counts as made once they exist.

**The fix.** The files of a home, and a key file of `kestrel keygen`, are removed if they cannot be written whole. The
checkpoint is written aside first. No key is lost, since the key is either a copy or new and not yet shown. `init` now also
syncs the settings, the genesis and the checkpoint, and not only the key.

**The cost.** A few more syncs. An `init` that is killed cannot clean up: remove its folder and run it again.

**The test.** `an_init_that_a_full_disk_cuts_short_can_be_run_again` in `crates/cli` gives the disk one more page for each try.
