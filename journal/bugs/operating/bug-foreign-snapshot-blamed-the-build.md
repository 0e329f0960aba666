# A snapshot of an abandoned history was blamed on the build

**The node ended with "final block 2 is invalid here", and advised checking its build.** It now says that the state is not this chain's, and names `db reset`.

**How it showed.** It was among the leads of independent testers (models). Our first test passed without any fix, probably since the node got the block to compare with during its start. With the peers started later, it showed.

**Cause.** The state was compared with its block only at the start, and only if the node had that block.

**Fix.** If a block fails on a state that none has confirmed, the node fetches the block at the state's height and compares. It still ends, since only the operator may give up a state.

**Test.** `a_snapshot_of_a_fork_is_blamed_and_not_the_build` fails without the fix.
