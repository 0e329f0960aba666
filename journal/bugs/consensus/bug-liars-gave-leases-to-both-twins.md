# A liar could give tenure to two processes

**Tenure lasted on f + 1 leases and began with a quorum, so the two groups needed only one validator in common.** A process that knows of a twin now needs 2f leases. Two that have never heard of each other are still exposed.

**How it showed.** [The model check](../../consensus/one-key-twice.md#what-is-left) showed it when tenure was built. It was not run on real processes.

**Cause.** A liar can answer both. Of n - 1 others, a quorum has n - f - 1, so it shares k - f with a holder of k leases.

**Fix.** With k = 2f they share f, which bears f - 1 liars. That is all that [A3](../../../docs/promises.md#what-all-promises-assume) allows, since the key counts among the f itself.
A process expects a twin for the rest of its life once it has seen its note, or has been a standby. Below seven validators nothing changes.

**No rule bears f liars.** Split the honest others into two groups of f, and let the liars answer both processes. Each then sees just what it would see alone with f validators down, when it must sign.

**Cost.** With exactly a quorum up, such a process stops signing while any one of its links is broken, and the chain halts. Sets of four always did that.
That is why others keep f + 1: with 201 of 300 up, any of 20,100 links would halt the chain, with no twin anywhere.

**Tests.** `fewer_than_f_liars_cannot_give_tenure_to_a_primary_and_its_standby` tries every split among seven.
`a_liar_cannot_give_tenure_to_two_processes_that_have_never_heard_of_each_other` is the same under the old threshold, and is expected to fail.
