# Attacking `d595354a` again, and then its fixes

**Three independent testers (models) found 18 more bugs in `d595354a`. Four more then found 17 in and around the fixes, among them two forks and two ways to lose data.** At least five of those 17 came with a fix.
Every find ran on unchanged builds as separate processes, and passed with its trigger left out. The machine was shared, at a load of 200 to 1,100 on 32 cores, so no time here is a measurement.

Each bug that was fixed has [an entry](../bugs/README.md). This page keeps the causes of those that were not, as their finders read them, and the leads.

## Open

| Bug | How to show it | Cause |
|---|---|---|
| One bad sector in a backup's block | The block lies between the heights of the backup's pieces. Of 1.5 million accounts, `genesis --continue` kept 75% at the top and 25% at the height that it advised | Pieces are renewed one by one, and a height needs all blocks between them (`store/backup.rs`, `cli/db/last_state.rs`) |
| A hung read of an old block | Two clients ask for it, on a FUSE folder that holds the read. Each client that hangs up leaks a thread, and after about 510 lookups hang too | Two writers serve all blocks, with no time limit (`node/http/blocks.rs`) |
| A hung `data/index` | The blocks' disk reached 95% with no warning | One loop measures all disks (`node/monitor/disk.rs`), and lookups share one turn (`chain/index.rs`) |
| A read-only `data/index` | The node is ready, and gives no statements | The index holds 64 blocks in memory, and its failure is no part of readiness |
| A former primary is added again | Fail over, remove the key, lose the successor, and add the old machine while one validator is down | A census carries no terms (`node/census.rs`) |
| Newcomers that have stood by halt the chain for good | Three of four new keys have homes that once ran with `--standby`, and restart after the handover. Found by a second reader of the changed tests (a model) | [A promotion now waits until its key is in office](../bugs/consensus/bug-two-homes-of-a-pending-key.md), and no gate asks whether a candidate needs one |
| `init --if-missing --accounts-file` is killed near its end | Every later run fails | The state is moved in before `config.toml`, and `adopt_state` refuses it then |
| All nodes roll back at once beside `lost_blocks` | 12 archived blocks were not served | `d595354a` reads only the names of whole objects. Giving partial ones such a name was [the bug](../bugs/chain/bug-partial-object-passed-for-whole.md) |
| `d595354a` rewrites a file of anchors | One run of it, for any account | It drops the field `printed_to`, and an entry without that counts as printed up to its height |
| An old payroll with quotation marks in a reference | Run it again after the upgrade | The file is now read rightly, and so differs from the saved run (`cli/send/names.rs`) |

## What held

- Nine runs of random changes of the set on `d595354a`, with 290 changes and 48 promotions, and one of 12 minutes that drew that build or the fixed one at each start. None forked or halted for good. Three of the nine, and the mixed one, stopped early at their own check of health.
- The Rust library through two switches of the protocol under faults, with 92,696 checks, and four runs of the record's checkers. One lookup missed its 5 s on starved cores, and 443 checks of one run failed where the faults had made the indexing node a validator. Neither was traced.
- 454 single damages to a backup, and `db` commands under 340 kills and 276 shortages of room.

## Leads, from reading unless said

- A power cut just after `db backup` emptied its file of headers (seen). `db refound` rewrites a `config.toml` of mode 600 as 644 (seen).
- Three keys that return on new disks, and are down from their change to the handover, may count as lost with no command to end the halt.
- A `promote --resume` that has timed out may stay armed, and take effect later.
- Rebooted validators that have retired stay in doubt, so three that are added again may wait for `vouch`.
- An archive that always fails a client's read may keep a new node unready, since peers are not asked for what it lists. One on the node's own state disk may count as independent.
- A restored node with old blocks that nothing proves may never become ready.
- With 16,384 parked rows, eviction may drop their cancels. A failed `send` under `sudo` leaves a folder of payments that root owns.
- A payment of 1 to oneself through `--signer` is a cancel to some copies only. `pay` may sign a sealed proposal anew after a refounding.

## What the testers' scripts need now

Four fixes changed a step, so scripts for `d595354a` need it too.

| Step | Scripts that |
|---|---|
| `validator begin` in each founder's home | Run `init --accounts-file` or `db refound BACKUP` with a backup |
| `send --carry-over`, after the plain command has exited with 4 | Pay again after a refounding |
| `send --new-folder` | Use `--name` from a second folder of one key. Without it they can pass on exit code 4 |
| `validator promote --resume` in place of `--force` | End the halt of standbys whose flag was left on |

## What we got wrong

**A whole run of the tests beside eight builds and several testers' networks told us nothing about its network tests.** Syncs took 10 s, and 25 tests on networks failed before we stopped it. Those whose messages we read had timed out. Three other failures were real: a sync too many for each vote, import cycles, and a race in an archive's status.
