# An old disk error made a start take damage for a failing disk

> **Replaced.** The design that this entry describes is gone, or most of it. See [The vote log](../../consensus/vote-log.md).

Replaced by [vote-log](../../consensus/vote-log.md).

**A start of consensus now judges its store of blocks only by the calls that it has made itself.** Before, any failed call in the
life of the process made it end with an error, where it should have set a damaged store aside.

**How it showed.** `a_validator_whose_files_are_damaged_starts_afresh` failed once in a run of the whole suite on an overloaded machine, and
never alone. The damaged validator did not vote, and its log lacked the line that says that files were set aside.

**Who found it.** A run of the suite.

**The cause.** If the store cannot be read, a start asks whether a call to the disk has failed, since sound files must not be given up for
that. The answer came from one flag for the whole process, which is never cleared. The tests share a process, and each deletes its folder
while its validators are still stopping, so another test can set the flag. We infer that this happened: setting the flag on purpose gives the
same failure and the same log. A real node is affected only if it restarts consensus within the process after a failed call, and then finds
damage that nothing has reported. It would exit once, lose nothing, and set the store aside at its next start.

**The fix.** Each run of the engine has a flag of its own for this question, so it decides as a new process would. The hook for panics still
uses the flag of the process. The fix has no cost.

**The test.** `damaged_files_are_set_aside_though_a_disk_has_failed_earlier_in_the_process`, in `crates/consensus/tests/cluster`.
