# A scenario waited for the fill of a node that was mended without it

**`power-cut-and-rot` timed out because the lab took bytes of the fill as the only sign of a repair.** The nodes were right. The wait now
also ends for a node that has said since its start that it has holes, and is complete again.

**How it showed.** `wait repaired=true` ran out after 180 s. Two of the four nodes had warned of a damaged file, held nothing of the
state for three seconds, rolled all 200,032 accounts forward, and were complete and durable. Their fills had fetched 0 bytes.

**Who found it.** The test suite, on `ff1869b5`.

**The cause.** Here every node jumps at its start, so none has a present state to serve, and each rolls pieces forward. A fill gets only what
a peer has rolled first, so the quickest nodes may get nothing. [The wait](bug-audit-before-the-damage-was-met.md) counted on that race.

**A wrong guess.** We suspected that the paths of the coming blocks' leaves, which `0391996f` began to store, had mended the holes. The roll
had. And `fae65c84`, which is older, comes as close: in four runs the least that a node's fill fetched was 1,194, 1,418, 105 and 3,006 bytes,
of a state of 15 MB. We saw no run of it with 0.

**The fix.** A node has *lacked state* if, since its process started, its fill has fetched something, or a status has shown an open store with less
than the whole state. Fetched bytes only ever stood for that. They still count, since a few holes can come and go between two statuses. The node
must then be complete, as before. The scenario, its limits, its seed and its closing audit are unchanged, and no other has this wait.

**The test.** The scenario itself. All runs were on a shared machine whose host took part of its cores.

| Run | Result |
|---|---|
| The record of the failure | Each node has 18 to 20 statuses with holes after the restart, and none before |
| Six runs, two networks at a time | All pass, with four audits each. In none did a fill stay at 0 bytes |
| One with a lab that ignores the fill's bytes | It passes |
| Two without the flips, and with 15 s for the wait | Both time out in the wait, as they must |
| Three at once, beside a fourth network and a compiler, on eight cores at a load of over 300 | **All three fail before this wait:** a node is not complete in 40 s |

The first run without flips was that fourth network. It also reported answers at a height with no final block. That block was final, but the
run had ended before the lab read it.
