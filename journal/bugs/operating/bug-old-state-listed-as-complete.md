# `validator list --ask` called an old state complete

**If the node that it asks is out of touch, the command now compares each state with the highest that any validator reports**, and says that no data should be deleted on its word.

**How it showed.** In a test, one validator was at height 0 and another at height 100, without a quorum. Asked through the first, the list did not call it `behind`. Operators wipe disks on the word `complete`.

**Who found it.** A tester, by reading the code.

**The cause.** The command took the height of the node for that of the chain, also when the node had refused to vouch for it.

**The fix** is in `crates/cli/src/validator/list.rs`. If every validator that answers is old, nothing in reach shows that, and hence the warning.

**The cost.** While the node is out of touch, one lying validator can make the others look `behind`.

**The test** is `an_old_state_is_listed_as_behind_though_the_node_that_is_asked_is_as_old` in `crates/cli`. It failed without the fix.
