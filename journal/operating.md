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

`cargo xtask demo`, in a fresh clone of `2568741` with no terminal, built for 5 min 25 s on four jobs of a busy machine, ran
for half a minute, and exited with 0.

## A full disk

**Problem.** The history grows by 37 GB a day, and nothing told of it. A validator then ended in the engine's panic,
`WriteFailed`, and a follower logged a warning every second for ever.

| Option | |
|---|---|
| Keep a reserve: stop below some free bytes, and refuse to start | Not built. A node that cannot start cannot prune, so smaller settings would be no way out. And the count of free bytes knows nothing of quotas or of root's reserve, so it could stop a node that is able to write |
| Stay up and wait for room | Not open to a validator: the engine panics, and we do not fork it |
| **Warn by the count, and stop only on a write that fails** | Chosen. It cannot end a node that would have gone on |

The node looks every 5 s. Below 10 GB, or a tenth of a smaller disk, the log, the status, the page and an alert say so. The
engine's panic does not name its cause, so the panic hook tries a write of 4 MiB. If that finds no room, the process exits
with 1 and one line of ours. The store's own error ends it the same way. The task that panicked never goes on, so what is
signed is as before.

What we had not foreseen:

- **`history_blocks` was no way out.** Old files were deleted only after a block had been written, which is what a full disk
  refuses. They are now deleted at the start too. Found by reading; a test of the chain holds it.
- Our first version tried the write at its first look, and so ended a node with 3 MB free within milliseconds of each start,
  before it could prune. It now waits for the second look. A validator whose state had filled its disk, started again with 1 MB
  free and `retain_blocks` cut from 120 to 5, then had 261 MB free after 5 s.
- Read, not seen: where the log is on the same disk, reporting the error would itself have panicked.

Tried on one busy machine, with four validators, a follower, 500,000 accounts and 1,500 transfers a second. One validator
and the follower each had a tmpfs, which we filled and emptied again and again, and a loop restarted them after 2 s as systemd would.

| Build | Exits, each with our line | Panics | The lab checked, and found nothing wrong in |
|---|---|---|---|
| The first version, 900 MB each | 39 | 0 | 126 blocks, 12,087 answers, 331 votes |
| With the second look, 400 MB each | 14 | 0 | 193 blocks, 22,194 answers, 756 votes |

In the second run both were voting or answering 1.4 and 1.7 s after room was made. A third time it took 15 s until they
also had room to spare, because their own state had filled the disk: that is the case above. Afterwards `db verify` was sound, with the
root of a node that had never stopped. `faults/full-disk` passed the independent checker. `cli/tests/cli/full_disk.rs` does the
same to a validator and a follower, on a tmpfs in a user namespace. It says that it skipped where users may not make one.

## Followed again

On `6db9a3e`, a default build: five processes on loopback, a million accounts and one payment. A script ran the
runbook's commands, with `kestrel run` and signals in the place of `systemctl`. The times are of one run.

| Recipe | |
|---|---|
| Found a chain; start a node from a checkpoint | Worked. The newcomer answered after 0.2 s |
| Add a validator with the governors apart; remove one; move one | Worked, each at the next epoch |
| Replace a disk; restore an old one; recover from `SIGKILL` | Voting after 0.4, 0.4 and 0.9 s |
| Restart a halted chain: three of four down, one of them wiped | Two more blocks after 2.7 s, and the payment was there |
| `SIGTERM`, nine times | Exit code 0, in 15 to 29 ms |
| `status --watch` in 80 columns, health, `db stats`, `db verify`, `--log-json`, bash completions | As documented |
| Data in another format; a peer of another chain | One clear line each |
| The logs | No warning but for the halt and that peer |

Apart from that script, on builds of the same hour: a stand-in peer that refused our wire version got one clear warning, and the node
refused a request of version 2. In Chromium the page was right, but the README's picture had a column that the page has lost.
The new one is of a join with 10 million accounts, 1,000 transfers a second, and delayed links. Nothing told how many validators a node
reaches on the mesh, which is the first question when it does not vote; the status, a panel and an alert now do.

## Not done

- **The dashboard has never been seen in Grafana**, which Debian does not package. Every one of its queries has given a series
  from a real Prometheus.
- Six alerts have fired on real nodes: down, halted, not voting, restarting, below a quorum and disk low. The other six have fired
  only in `promtool`'s tests.
- The unit has not changed, and was not run under systemd again. Its filter of system calls lists the one that is new, `statfs`.
- The only real file system that we filled is tmpfs. Quotas are untried, and the free bytes do not show them, so they give no warning.
- We did not follow the runbook's last resort, removing `data/chain/blank`, this time.
