# Statements, the operators' port and an upgrade, on real processes

No page, stream or total had a wrong row or sum, and no spare request paid twice. But `--month` could choose the wrong blocks, and `send --all` could take another payment for its own. Both are mended.

An independent tester (a model) ran networks of four validators and up to two followers, at 200 to 1,500 transfers a second on four cores of a busy machine, with builds up to `94f8f2c9`.
A ledger in Python, fed from whole blocks, judged each row, fee and balance.

## What broke

Each has a test that failed before its fix. The three faults of `--all` share one.

| Fault | Cause | Fix |
|---|---|---|
| Beside one leader with `false_stamp`, 10 of 160 answers of `/v1/heights` for one time were 14 to 80 blocks late. A month would be empty, or run to today | The search began at the newest block, which has no later neighbours, so its median was its own timestamp | It begins five blocks lower. Then 0 of 160 were wrong, with the same six false blocks |
| `--month 2999-12` listed 13 to 30 of today's payments, when a proxy delayed one request | Both ends were asked at once, and each was "the next block" | The answer says whether its block `exists`. Asking the end first was not enough, since a balancer's nodes can be a block apart |
| `--month --stale` failed for the month in which a chain had halted | Only a current node could say that a time has no block yet | `/v1/heights` takes `stale` |
| Behind a balancer with one pruned node, 4 of 6 statements of the command failed or were cut short | Rust believed the first `gone` | It asks again, as for blocks |
| `send --all --once FILE` succeeded and swept nothing, if the file held a smaller payment | It took the file's amount | Exit code 2 |
| Under a path that another payment had had, a second try without the file swept again | Payments of one path are told apart by their amounts | A sweep needs a path of its own |
| `--all --total 5` paid 79 | The parser drops a requirement that conflicts with a given flag | Refused |
| With `operators` added to the config, the wait that precedes the restart never ended. `kestrel status` failed at a full API | Each asked only one port | Both ask the operators' port, and then the API |
| A request with `wait_ms` got spares while the node held it as asked | The wait did not count | It counts |

## What held

- **Pages:** 746,000 rows from both ends and through upstreams, while the two indexing followers were killed, paused, wiped and pruned, over 400 blocks so that files were joined. Index files were flipped, cut, zeroed, copied and deleted, and a file of blocks was damaged.
  An upstream of another chain, and a ring of upstreams, gave refusals or a later upstream's right rows.
- **Sums:** `db total` was the supply less the fees after kills and clean stops. The posted stream had every transfer, for all addresses and for 100,000. Five sweeps, each killed up to three times, paid once each.
- **Spares:** with replies lost, first requests late, and any request slow, both clients paid once and said so. So did a payroll of 200 rows.
- **Protocol 3:** a signed bundle and bare notes were rejected, and a release refused the switch.
- **Operators:** probes and gates answered while clients held every connection. A wiped follower found the chain with a dead `peers`, and with a `known-peers` that was noise or a folder. Only the lying validator was named in `evidence/`.
  With `memory_mb = 8` and a million accounts a node kept 24 versions, with right balances, and called older ones `gone`.
- **Upgrade:** five nodes of `728ee5cb` went forward and back one at a time under load. All 48,310 transfers became final, no two blocks were over 1.1 s apart by their timestamps, and that build's command worked at each step.
  It cannot read a `config.toml` with `[index]` or `operators`, so it needs `--api` beside such a home.
- Homes that `728ee5cb testnet` has made and never started give no block under the new build, even all four. `validator begin` and `trust_disk` each end that, as the changelog says.

## Left

- A sweep under `sub/a.json` is not refused after one under `a.json`, as an equal `--amount` is. It sweeps what has come in since.
- Not run: statements across a refounding, a full disk under the index, and the signatures in `evidence/` against a second implementation.
