# A check left a seal in a home of `385e602`

> **Replaced.** A command that opens a state of format 2 now raises the format, which keeps `385e602` away. See [the mark in memory](../../consensus/mark-in-memory.md#what-went-with-it).

**That build later deleted the seal's run, and this one then reported a damaged file on a sound disk.** `db verify` and `db snapshot` now take their seals away again.

**How it showed.** The seal was among the leads of independent testers (models). We first took it for harmless: the old build ignored it, and after 20,000 payments both builds found the home sound.
After 160,000 the old build had merged, and `db verify` failed. Nothing was lost.

**Cause.** The commands run the store's maintenance, which seals whatever is unsealed. Only a node's start raised the format.

**Fix.** A home of format 2 that had no seal is left with none. Raising the format always would let a mere check lock the old build out.
It is raised only if the state had jumped, since the opening then turns the old anchor into seals, and the old build would delete the state that they keep.

**Cost.** A command that is killed can still leave a seal.

**Test.** `no_seal_stays_in_a_home_on_which_a_build_without_seals_may_run` fails without the fix.
