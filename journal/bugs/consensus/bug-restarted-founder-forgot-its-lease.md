# A founder that restarted before the first block gave a second lease

**Every process that found a chain without a block took itself to [owe no lease](bug-restarted-peer-forgot-its-lease.md).** Only the first process of a disk does now.

**Who found it.** It was the known remainder of that fix. On real nodes, a founder began to sign on the word of one that was under 5 s old, and whose earlier process had been answering.
The model check already shows that such a peer lets twins conflict.

**Cause.** The exception spares a new chain a wait of 5 s. It went by the chain, though the question is whether this validator has run before.

**Fix.** Consensus marks a round on the disk before it answers anybody, so a start that finds none is the first. We did not drop the exception, which would delay every new chain.
A founder that is wiped as it restarts still passes for new, and counts as one of the liars.

**Cost.** A first block that needs a restarted founder waits until that is 5.25 s old.

**Test.** `no_founder_begins_to_sign_on_the_word_of_one_that_has_just_restarted` fails without the fix.
