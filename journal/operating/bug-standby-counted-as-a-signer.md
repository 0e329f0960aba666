# `validator add` counted a standby as a signer

**Adding a node that ran with `--standby` halted a chain that had one validator down.** The census now says that a node is a standby.

**How it showed.** An independent tester (a model) did just that. Three of five signed, and the chain stood at the epoch's last block.

**Cause.** A newcomer had only to be in touch and to listen on the mesh, which a standby does.

**Fix.** Its report has `standby`, and the check leaves it out. A standby on an earlier build does not say so, and still counts.

**Test.** `a_newcomer_that_the_chain_will_need_may_neither_be_a_standby_nor_stop`.
