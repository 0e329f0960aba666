# Every change from 0.1.0 until `fae65c84`

The changelog has the upgrade steps and the main gains. This is its full list of additions and changes as it stood at `fae65c84`.

## The list

**Added.**

- [References, deadlines, splits, shared accounts, receipts and `cancel`](../../docs/payments.md), and statements that prove that no row is missing. [A Python client](../../clients/python) that verifies.
- [Archives](../../docs/runbook.md#archive-the-history) in folders or S3, with which a node bounds its history. An upgrade deletes nothing. Old blocks are fetched on demand, and a node says when its disk will be full.
- [Private networks and sentries](../../docs/runbook.md#keep-the-chain-private), [encrypted key files, and `--signer`](../../docs/runbook.md#guard-the-keys) for governors and payers.
- [Statements](../../docs/payments.md): `kestrel statement` and `/v1/accounts/A/payments`, from an index by account that a follower can keep. Also `db total`, `send --all`, `/v1/heights`,
  a transfer's `place`, `fee`, `waits_for` and `wait_ms`, and a stream of payments for up to 100,000 addresses.
- An operators' port, `/health/serving` for balancers, and a reserve of connections for probes. Metrics and alerts for final transfers, the oldest waiting one, backups and conflicting votes, whose proof is kept in `evidence/`.
- `cargo xtask deb` builds a Debian package, and every build shows its commit and features.
- A node remembers its peers across a restart, and the clients repeat a request that hangs.
- `kestrel-lab table` shows where a join's time went.
- [A new chain on a backup's state](../../docs/disasters.md#found-a-new-chain), after the loss of all disks or of too many keys, or after a fork. Damage in the last backup costs only the accounts that it hit.
  Payers run their commands again, and each payment is made once.
- [Named payments](../../docs/payments.md): `send --name` pays once from any folder, and in Rust `prepare_run` and `pay` do so from your own database.
- Restored images of disks, copies of new homes and primaries that return after a failover no longer fork the chain.
- Throughput comes back after an overload, a clean stop hands its waiting transfers on, and the clients hardly send a payment again while a node holds it.
- [Failover](../../docs/runbook.md#keep-a-standby), with `kestrel run --standby` and `kestrel validator promote`. Of two nodes with one key only one signs.
- `kestrel join` makes a home from a node's URL and one trusted digest. A wiped node rejoins an old chain unaided, from its checkpoint in `trust/`.
- [`kestrel db backup`](../../docs/runbook.md#back-up) of a running node, which also mends rot in its folder, `kestrel db restore`, and the setting `backups`, with which a node serves such a folder.
- `kestrel wait`, for scripts, and `/health/durable`.
- `kestrel validator switch`, `replace` and `governors` change the protocol, a validator's key and the governors.
- The status, the metrics and the alerts say who is signing, how many copies of the state and the history exist, what must be restored, why a vote was late, and what is wrong with the host.
- Fees and a trusting period, both set in genesis.
- Streams of payments: `GET /v1/payments`, `kestrel watch`, and `watch` in both clients.
- [Many balances at one height](../../docs/api.md#many-accounts): `POST /v1/accounts`, `kestrel balance --addresses-file` and `--height`, and `accounts` in both clients.
- An error of the TypeScript client's `send` has `mayBePaid`.
- Proof that an answer is recent: `GET /v1/poll`, which `kestrel balance` checks unless given `--stale`.
- The command and both clients speak HTTPS, take several nodes, and go on to the next when one lies or fails. Queries can go over HTTP/2.
- `send --csv FILE --once RUN` pays [a payroll](../../docs/payments.md#a-payroll), each row once. The Rust client has `prepare_all` and `send_all`, and the TypeScript client `prepareAll` and `sendAll`.
- CSV files may have semicolons or tabs, capitalized headers, titles, other columns and UTF-16.
- `send` takes its key through a pipe, if it is given `--record`.
- Files for containers and Kubernetes in `deploy/`, with `init --if-missing` and `--listen-api`.
- `kestrel-trie`, `kestrel-store`, `kestrel-sync` and the TypeScript client can be packaged on their own.
- [A simulator](../../docs/simulator.md) of whole networks, and `kestrel-lab model`, which [models 300 validators](../../docs/lab.md#a-model-of-a-large-set) on one machine.

**Changed.**

- A transfer is [forwarded against the leader's credit](../../docs/network.md#the-service-mempool), once or twice as a rule, also behind a backlog, and without waiting for earlier calls. One client's junk no longer delays another address.
  `max_transfers` is 600,000 by default.
- A joiner votes on full blocks without slowing the chain. It logs the paths that it has verified instead of storing them at once, skips the blocks that it is too late for, and votes from a parent's certified root.
- Full validators that are near each other share the reading of a block's accounts. A joiner divides its requests by what each server delivers. Without AVX-512, signatures take half the time.
- A failover takes about 6 s in a set of any size, and under protocol 3 a restart holds a halted chain for 5.25 s. A validator whose vote was late serves no fill for a while.
- The size of blocks follows [the quorum's pace](../../docs/consensus.md#the-quorums-pace), and no validator can ask for smaller ones. An incomplete validator also rests in a set of up to 20, while its vote is not needed.
- The fill is sent as it is stored, which takes less CPU at both ends, and far peers are asked for as much as their paths hold.
- The state is stored in cells and kept as dated pieces, which a node [rolls forward](../../ARCHITECTURE.md#a-hole-that-no-peer-can-fill) when no peer has what it lacks.
- A block costs the state layer [less CPU time and memory](../state/block-cost.md), also without AVX-512, and is gathered and hashed on all cores.
- A blank validator [holds its first vote](../../docs/promises.md#when-a-first-vote-waits) while the state is scarce.
- Votes are in [one mirrored log](../../docs/consensus.md#damaged-files), which takes about a third as many syncs.
- Every node keeps every header, which takes 10 GB a year. Nodes and clients believe a retired set's block only if headers link it to the newest set or to a pin.
- Leaders [stream their blocks](../../docs/consensus.md#slices), so validators read and execute beside them. Crashed leaders are skipped sooner. The stage `hints` of a vote is now the wait for those reads.
- A block holds up to a limit that genesis sets with `--block-limit`, by default 32,000, and that `kestrel validator block-limit` changes.
- A node is current only on the word of a quorum. On a halted chain it answers only queries that accept a stale answer.
- The fill and the fetching of old blocks have no fixed rate, and a node that was briefly away fetches only what changed, ahead of the blocks that it skipped.
- A change of the set that would leave no quorum is refused unless it is given `--force`.
- A node that has exited with 3 does so at every start, until [its mark is deleted](../../docs/disasters.md#after-a-safety-violation).
- The folders of `data/` may be on several disks, and the default for `memory_mb` heeds `MemoryHigh`.

The journal lists [the fixes until `728ee5cb`](changes-until-728ee5cb.md).
