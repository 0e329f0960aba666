# Running it as an operator would

- **Decision.** We ran the systemd unit, the alerts and the runbook for real, and fixed what they told the operator. The
  unit now restarts for ever, except after a safety violation. A nearly full disk gives a warning, and a full one ends
  the node with one clear line.
- **Main figure.** Every recipe worked as written. But 100 s into a halt of the chain, the status page still said that
  all was well.
- **Status.** Current. [Some parts have never been tried](#not-done).

## The problem

We had written the unit, the alerts, the dashboard and the runbook, and checked their syntax and their names. Nobody had
run them together, or looked at a node while something was wrong.

We used six containers on one machine. Each had its own systemd 252 as process 1, its own address and host name, and the
default ports. The chain had three million accounts and a few payments. One link was limited to 30 Mbit/s, so that a
join took 35 to 42 s. Prometheus scraped five of the nodes, with the rules in `deploy/`. We watched in Chromium and in
an 80-column terminal.

We typed the runbook's commands to:

- install, found a chain, and start a node with and without a checkpoint;
- add a validator, with the governors together and apart, remove one, and move one to other ports;
- replace a disk, restore an old copy of one, and recover from `SIGKILL`;
- restart a halted chain with one disk wiped.

All of them worked as written. The unit's sandbox was in force, and a stop took 30 to 48 ms. The problems were in what
the operator is *told*.

| What we saw | Why | Now |
|---|---|---|
| 100 s into a halt, the page said "In step with the chain" over 60 green votes, `status` said "0 behind", and the log said nothing | All was measured against the newest known block, and never against the clock | The status has `block_age_ms`. Both say so from 10 s on, and the log warns once after 30 s |
| A halt paged once for the chain and once more for each running validator, with advice to check its port | No validator votes without a quorum | The second alert yields to the first |
| Prometheus saw two resets of `peer_bytes{purpose="blocks"}` in one join | It is what is left of the sockets' total, so it holds half-received replies and then falls. `rate` takes that for a restart | The counter keeps its highest value |
| After a full disk or a bad config, systemd gave up, and refused the runbook's `systemctl start` until `reset-failed` | Ten starts in a minute were the limit | No limit. After 30 s with a full disk, a validator was voting within 8 s of space being freed, unaided |
| Read, not seen: a node that stops on `SAFETY VIOLATION` would be restarted a second later, forget it, and answer | It exited with 1, like any failure | It exits with 3, which the unit does not restart. We tried that with a script in the node's place |
| A clean stop logged `ERROR mailbox closed` | The engine's actors end in no order | The engine is not heard after the signal |
| `db stats` said "partial, about 100.0% held". A follower had an empty chart of votes. On a phone the peers' table was cut off | | Mended |

**Giving up, or trying for ever.** A limit on restarts keeps the reason for a failure at the end of the log, which is
why we had one. But it turns a fault of twelve seconds into an outage that lasts until somebody wakes up. Meanwhile the
validator uses up one of the faults that the chain can tolerate. The price of having no limit is a few lines of log
every two seconds.

`systemd-analyze security` rates the unit's exposure at 1.4, down from 1.7. Most of what is left is that a node uses the
network.

In a fresh clone of `2568741` with no terminal, `cargo xtask demo` built for 5 min 25 s on four jobs of a busy machine.
It then ran for half a minute, and exited with 0.

## A full disk

The history grows by 37 GB a day at 3,000 transfers a second, and nothing warned of that. On a full disk, a validator
ended with the consensus engine's panic `WriteFailed`, and a follower logged a warning every second for ever.

| Option | Assessment |
|---|---|
| Keep a reserve: stop below some free bytes, and refuse to start | Not built. A node that cannot start cannot prune, so smaller settings would be no way out. And the count of free bytes knows nothing of quotas or of root's reserve, so it could stop a node that is able to write |
| Stay up and wait for room | Not open to a validator: the engine panics, and we do not fork it |
| **Warn by the count, and stop only on a write that fails** | Chosen. It cannot end a node that would have gone on |

The node checks the free space every 5 s. Below 10 GB, or a tenth of a smaller disk, the log, the status, the page and
an alert say so. The engine's panic does not name its cause, so our panic hook tries to write 4 MiB. If there is no room
for that, the process exits with code 1 and one line of our own. An error of the store ends it in the same way. The task
that panicked never continues, so this does not change what is signed.

We had not foreseen three things:

- **Lowering `history_blocks` did not free a full disk.** Old files were deleted only after a block had been written,
  and a full disk refuses that write. They are now deleted at the start too. We found this by reading, and a test of the
  `chain` crate covers it.
- Our first version tried the write at its first check. So it ended a node with 3 MB free within milliseconds of each
  start, before the node could prune. It now waits for the second check. A validator whose state had filled its disk was
  started again with 1 MB free, and with `retain_blocks` cut from 120 to 5. After 5 s it had 261 MB free.
- If the log is on the same disk, reporting the error would itself have panicked. We found this by reading, and did not
  see it happen.

We tried this on one busy machine, with four validators, a follower, 500,000 accounts and 1,500 transfers a second. One
validator and the follower each had a tmpfs, which we filled and emptied again and again. A loop restarted them after
2 s, as systemd would.

| Build | Exits, each with our line | Panics | The lab checked, and found nothing wrong in |
|---|---|---|---|
| The first version, 900 MB each | 39 | 0 | 126 blocks, 12,087 answers, 331 votes |
| With the second look, 400 MB each | 14 | 0 | 193 blocks, 22,194 answers, 756 votes |

In the second run, the two nodes were voting or answering 1.4 and 1.7 s after we had made room. On a third occasion it
took 15 s until they also had room to spare, because their own state had filled the disk, as in the case above.
Afterwards `db verify` found no damage, and gave the same root as a node that had never stopped. The scenario
`faults/full-disk` passed the independent checker. The test `cli/tests/cli/full_disk.rs` does the same to a validator
and a follower, on a tmpfs in a user namespace. Where users may not create one, it reports that it was skipped.

## Followed again

We followed the runbook again on a default build of `6db9a3e`, with five processes on loopback, a million accounts and
one payment. A script ran its commands, with `kestrel run` and signals in place of `systemctl`. The times are of one
run.

| Recipe | Result |
|---|---|
| Found a chain; start a node from a checkpoint | Worked. The newcomer answered after 0.2 s |
| Add a validator with the governors apart; remove one; move one | Worked, each at the next epoch |
| Replace a disk; restore an old one; recover from `SIGKILL` | Voting after 0.4, 0.4 and 0.9 s |
| Restart a halted chain: three of four down, one of them wiped | Two more blocks after 2.7 s, and the payment was there |
| `SIGTERM`, nine times | Exit code 0, in 15 to 29 ms |
| `status --watch` in 80 columns, health, `db stats`, `db verify`, `--log-json`, bash completions | As documented |
| Data in another format; a peer of another chain | One clear line each |
| The logs | No warning but for the halt and that peer |

We made three more checks on builds of the same hour. A fake peer that refused our protocol version caused one clear
warning, and the node refused a request of version 2. In Chromium the page was right, but the README's picture had a
column that the page no longer has. The new picture is of a join with 10 million accounts, 1,000 transfers a second, and
delayed links. And nothing showed how many other validators a node is connected to, which is the first question when it
does not vote. The status, a panel and an alert now show it.

## Not done

- **The dashboard has never been seen in Grafana**, which Debian does not package. Every one of its queries has given a
  series from a real Prometheus.
- Six alerts have fired on real nodes: down, halted, not voting, restarting, below a quorum and disk low. The other six
  have fired only in `promtool`'s tests.
- The unit has not changed, and was not run under systemd again. Its filter of system calls lists the one that is new,
  `statfs`.
- The only real file system that we filled is tmpfs. Quotas are untried, and the free bytes do not show them, so they
  give no warning.
- We did not follow the runbook's last resort, removing `data/chain/blank`, this time.
