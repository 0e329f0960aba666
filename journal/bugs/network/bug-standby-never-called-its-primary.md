# A standby fetched nothing from its primary

**A node greets its own advertised address if that is a validator's, and uses it if another process answers.**

**How it showed.** An independent tester (a model) set up a standby by the runbook, beside a primary that alone had the state (H6). It had 5% after two minutes.

**Cause.** The standby advertises the primary's address, and took that for itself without asking.

**Fix.** The greeting decides, by the process's random name. Treating the address as any other would be simpler, but a validator that cannot
reach its own public address would then wait for itself as for a dead peer. So it counts as the node's own until another answers.

**Cost.** Each validator greets itself every 15 s.

**Test.** `a_standby_calls_the_primary_whose_address_it_advertises`.
