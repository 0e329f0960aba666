# A standby that had once signed passed for a good disk

**Its votes ended at the last failover, and it vouched for them as the key's newest.** A standby's votes now count as lost, and so do those of a process that stands aside for a twin that signs.

**How it showed.** An independent tester (a model) failed three validators of four over and back, cut the standbys off, and promoted them again. They made a second final block at a height.
Standbys that had never signed refused.

**Cause.** Only memory said that another process was voting.

**Fix.** The process marks its votes as [restored](../../consensus/restored-data.md), and stays idle until that is on the disk. Marking at every retreat was rejected: a mistaken second start during a halt would have made the only good disk blank.

**Cost.** If a quorum is restarted with `--standby` and promoted, the chain waits as after lost disks, even if no twin has signed.

**What is left.** A primary that was down or cut off for all the time that its twin signed cannot know. It is an old disk, and should come back as a standby.

**Test.** In `standbys_that_have_once_signed_do_not_take_the_chain_back`, the three went on voting without the fix.
A review later suspected that a twin which had only stood aside still passed. It does not: `the_disk_of_a_twin_that_has_stood_aside_counts_as_lost` passed unchanged.
