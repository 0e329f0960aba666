# A name stuck to the machine that it had left

**A connection looks its name up again every 15 s, and ends if the address is gone or the wrong node answers.**

**How it showed.** An independent tester (a model) followed the runbook's failover, and restarted the old primary as a standby before the record
changed (H2). The others went on calling the old machine. With one more validator stopped, they refused all queries.

**Cause.** A name was resolved once for each connection, and polls kept that from ever being idle.

**Fix.** `Sockets::moved` ends the connection. So does a refusal that shows another chain, another version or this very node, since
a proxy can move without any change of address.

**Undone.** We also dialled anew when a validator's address answered without its key. A second independent tester (a model) showed that
an idle standby does that for ever, so every long reply of it was cut, and a follower on a thin link never got its blocks.
So a proxy that moves to another node of the same chain, and keeps its old connections, went unnoticed until [a later fix](bug-a-moved-proxy-went-unnoticed.md).

**Cost.** One lookup for each named connection every 15 s. A name whose answers rotate among more addresses than one answer holds is dialled anew more often.

**Tests.** `a_busy_connection_follows_its_name_though_the_old_machine_still_answers` and `a_busy_connection_to_the_wrong_node_is_not_kept`.
