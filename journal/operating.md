# Running it as an operator would

**Problem.** The unit, the alerts, the dashboard and the runbook had been written, and checked for their syntax and their
names. Nobody had run them together, or looked at a node while something was wrong.

**How.** Six containers on one machine, each with its own systemd 252 as process 1, its own address and host name, and the
default ports. Three million accounts and a few payments. One link was capped at 30 Mbit/s, so that a join took 35 to 42 s.
Prometheus scraped five of them with the rules in `deploy/`. Chromium and an 80-column terminal watched.

We typed the runbook's commands: install, found a chain, start a node with and without a checkpoint, add a validator with
the governors together and apart, remove one, move one to other ports, replace a disk, restore an old copy of one, recover
from `SIGKILL`, and restart a halted chain with one disk wiped. All of them worked as written. The unit's sandbox was in
force, and a stop took 30 to 48 ms. What was wrong was what the operator is *told*.

| What we saw | Why | Now |
|---|---|---|
| 100 s into a halt, the page said "In step with the chain" over 60 green votes, `status` said "0 behind", and the log said nothing | All was measured against the newest known block, and never against the clock | The status has `block_age_ms`. Both say so from 10 s on, and the log warns once after 30 s |
| A halt paged once for the chain and once more for each running validator, with advice to check its port | No validator votes without a quorum | The second alert yields to the first |
| Prometheus saw two resets of `peer_bytes{purpose="blocks"}` in one join | It is what is left of the sockets' total, so it holds half-received replies and then falls. `rate` takes that for a restart | The counter keeps its highest value |
| After a full disk or a bad config, systemd gave up, and refused the runbook's `systemctl start` until `reset-failed` | Ten starts in a minute were the limit | No limit. After 30 s with a full disk, a validator was voting within 8 s of space being freed, unaided |
| Read, not seen: a node that stops on `SAFETY VIOLATION` would be restarted a second later, forget it, and answer | It exited with 1, like any failure | It exits with 3, which the unit does not restart. We tried that with a script in the node's place |
| A clean stop logged `ERROR mailbox closed` | The engine's actors end in no order | The engine is not heard after the signal |
| `db stats` said "partial, about 100.0% held". A follower had an empty chart of votes. On a phone the peers' table was cut off | | Mended |

**Giving up, or trying for ever.** A limit keeps the reason at the end of the log, which is why we had one. But it turns a
fault of twelve seconds into an outage that lasts until somebody wakes, and a validator that is down counts against f. The
price is a few lines of log every two seconds.

`systemd-analyze security` rates the unit 1.4, from 1.7. Most of what is left is that a node uses the network.

## Not done

- **The dashboard has never been seen in Grafana**, which Debian does not package. Its 18 queries ran against that Prometheus over
  the joins and the halt. 17 gave plausible series; the one for refusals was empty, as nothing was refused.
- Three alerts fired on real nodes: down, halted and not voting. The other six have fired only in `promtool`'s tests.
- A validator with a full disk ends in the engine's panic, `WriteFailed`, and not in a message of ours. The runbook names it.
- The node has no metric for free disk, though the history is what will fill one.

`cargo xtask demo`, in a fresh clone of `2568741` with no terminal, built for 5 min 25 s on four jobs of a busy machine, ran
for half a minute, and exited with 0.
