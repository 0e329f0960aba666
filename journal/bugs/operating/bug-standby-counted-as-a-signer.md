# `validator add` counted a standby as a signer

**Adding a node that ran with `--standby` halted a chain that had one validator down.** The check now leaves a standby out.

**How it showed.** An independent tester (a model) did just that. Three of five signed, and the chain stood at the epoch's last block.

**Cause.** A newcomer had only to be in touch and to listen on the mesh, which a standby does.

**Fix.** The command also calls `participation` on a node that is not signing, which a standby answers with nothing.
The first fix was a new field in the census. A second tester halted the chain again with a standby on `441817a2`, which does not send it.

**Test.** `a_newcomer_that_the_chain_will_need_may_neither_be_a_standby_nor_stop`.
