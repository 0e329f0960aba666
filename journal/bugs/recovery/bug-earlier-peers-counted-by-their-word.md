# Peers on `441817a2` counted by their word

> **Replaced.** That build is now [refused](../../operating/refusing-older-builds.md).

**During an upgrade, `safe-to-wipe` let the only keeper of the history go.** Such peers now count for no wipe.

**How it showed.** A review of the design found it. We ran one keeper beside three validators of that build with `history_blocks = 40`. The gate passed, we stopped the keeper, and at height 60 all three called block 1 `gone`.
With the fix the gate refused.

It also passed beside rot in all three states, in three runs of three. We had expected that to lose accounts, but it did not: with 400,000 accounts, those nodes met the rot by themselves in time.

**Cause.** That build can neither say for how long it keeps blocks, nor read its disk on request. [The rule of positive evidence](../../recovery/positive-evidence.md) made an exception for it.

**Fix.** The exception is gone, and with it the code that had such peers send their headers. Having them send the whole state was not built: it would show rot, and still not their setting.

**Cost.** The gate stays shut until f + 1 other validators are upgraded. A replaced validator is ready only once it is complete, until f + 2 others are. `safe-to-stop` passed on both builds as before, so an upgrade itself is not held up.

**Test.** `a_peer_that_cannot_read_its_disk_back_counts_for_no_wipe`.
