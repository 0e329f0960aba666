# A folder that could not be listed ended every start

One damaged byte in the list of names of `data/chain`, `data/state` or `data/consensus` ended every start. The node now
renames such a folder to `NAME.damaged1`, and starts without it.

**How it showed.** It was suspected after [the fix for small files](bug-damaged-small-files.md). A developer confirmed it on
ext4, by changing one byte in the first block of each folder. No file in the folder could then be listed or made. With
`chain/voted` the node started, but it must write there before each vote.

**The cause.** Damage was expected only inside files. Every error of listing a folder was passed on as fatal.

**The fix.** A start first lists `chain`, `chain/voted`, `state`, `index`, `consensus` and the folders in that one
(`node/home/folders.rs`). If 20 tries in half a second all give an error that means lost bytes, and one more does after [a probe of
the disk](../consensus/bug-passing-error-cost-the-votes.md) has worked, it is set aside. A journal of votes is [written again from its
copy](../consensus/bug-wrong-bytes-in-the-votes.md), and the other folders of consensus go together. Nothing is deleted, since a check of the file
system may bring the files back.

**The attack on the first fix.** That one asked only whether the folder around it could be listed, which the cache
answers. A tester showed on ext4 that 2 s of read errors at a start then made every node set its sound folders aside.

**The attack on the second fix.** That one moved a folder out of `data/consensus`. A developer found on ext4 that this fails,
since such a move must change the damaged folder's entry for its parent. Every start then ended. The folder now stays
where it is, as `lost-NAME.damaged1`, and the preloaded library of the tests refuses such a move too.

**The cost.** Each start lists those folders once more. The node counts as one that has lost that part of its disk, and
the folder takes its room until an operator deletes it. If the trusting period of genesis is over, a node that has lost
`chain` needs a checkpoint, like a blank one. Damage to `data/` itself, or any that makes the renaming fail, still ends
the start, and needs a check of the file system. A folder that is lost while the node runs is set aside at its next start.

**The test** is `rot::a_folder_that_cannot_be_listed_is_set_aside_and_ends_no_start` in `crates/cli`. That of the
probe is `no_folder_is_set_aside_while_the_disk_is_away`.
