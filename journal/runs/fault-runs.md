# Fault runs, planted bugs and power cuts up to `385e602`

The last large batch of fault runs, at `2335ff0`, passed 108 of 114, and none had a wrong answer, a fork or a lost block. The last table names the test of each promise that no record shows, as of `07caa5fc`.

## Figures

The last large check was of **`2335ff0`**, and [the list of promises](verdicts.md#the-runs) has the smaller ones since.
**108 of its 114 fault runs passed, and the six failures have not been run again on the fixes.** Five broke `duty`
and one `true-margin`. No run had a wrong answer, a wrong or double vote, a fork, a lost block or lost state.
[Real power cuts](#power-cuts) and [the model check](#simulations-the-model-check-and-fuzzing) passed. The simulations
ran far fewer seeds than the 100,000 planned, and **the planted bugs were not run**. One later change, `b711685` in the
mempool, has had none of these checks.

Someone who wrote none of the node drew the seed and judged the records. Each run was made once, one at a time on each of
28 machines.

    cargo xtask faults --seed 9b224616 --random 50

| | |
|---|---|
| Drawn runs, and those that passed | 50, **45**. In 13 the chain switched its protocol. Of the five with 22 validators, three failed |
| Written scenarios, and those that passed | 64, **63** |
| Faults | 2,467 |
| State roots | 17,992 |
| Transfers | 17,802,612 |
| Answers, and those with proofs | 5,794,675, 283,843 |
| Votes, each with its signature | 323,704 |
| Share from incomplete nodes in the drawn runs | 37.1% of votes, and 24.7% of answers |
| Blocks in streams of payments | 176,266 |
| Audits | 930 |
| Returns to duty: median and slowest, where the limit is 10 s | 0.8 s, 7.3 s |
| The same, where it is 15 s | 2.1 s, **30.7 s** |

| Failed | Promise | What the record shows |
|---|---|---|
| `random-1` | `duty`, 16 times, with up to 18.8 s | Votes of about 1.2 s, in blocks of four times the usual size. The 23 nodes never got over three cores in all, and 30 to 40 of their threads were waiting for one |
| `random-12` | `duty`, 5 times, with up to 18.1 s | The same, with 60 to 80 threads waiting |
| `random-40` | `true-margin`, in 7 statuses | For moments one validator of 22 was counted as missing although it voted. Here too 23 nodes shared three cores, with about 80 threads waiting. [The cause](../bugs/network/bug-clock-ahead-for-a-moment.md) has since been fixed |
| `random-20` | `duty`, once, with 30.1 s | A vote of 1.84 s waited 1.2 s for the pieces of a block of four times the usual size, beside two leaders that flooded hints. The machine was short of cores, but the node's link of 50 Mbit/s may be the cause |
| `random-33` | `duty`, twice, with up to 16.8 s | Votes of 1.03 and 1.53 s on a block of nearly six times the usual size. The first waited 0.95 s for its pieces, on a link of 50 Mbit/s. **The machine was not short of cores** |
| `starved-joiner` | `duty`, once, with 30.7 s | A vote of 1.11 s, just after a backlog had raised blocks to 15 times the usual size. Its stages account for only 0.37 s. **The machine was not short of cores**, and the cause is not known |

Every one of the late votes that was read came while the chain worked off a backlog. An overloaded machine may explain the
first three failures, but they were not run again, and count as failures.

**Excuses.** No answer needed an excuse of `fresh` or `catch-up`. In 17 runs `duty` was not asked of some nodes for a while,
since nobody in their reach served the state. Each of those scenarios plans such a time. That was checked in the scenarios,
and not in the records, most of which were not kept.

### Simulations, the model check and fuzzing

These ran at `cc798b8`, whose code is that of `2335ff0`. Eight cores had about half an hour, which set the counts. The seeds
were new, and count up from 427,000,000 and from 428,000,000. Earlier passes, at `7834259`, `1ecb831` and `589b0c1`, began at
424, 425 and 426 million.

| | Seeds, all passed | In the earlier passes | How |
|---|--:|--:|---|
| The simulation of `sync` | 34,500 | 24,500 | `KESTREL_SEED` |
| The store's model, each seed under one of its seven mixes of faults | 630 | 804 | `STORE_SEEDS` |
| The store's interleavings, half of them on a ruined disk | 1,560 | about 2,100, with the hangs below | `STORE_SEEDS` |
| The store's races, on real threads | 2,040 | 3,070 | `STORE_SEEDS` |
| The simulation of polls, each seed under eight attacks | 136 | 144 | `SEEDS` |

[The model check](../consensus/model-check.md) visited 49.9 million states in its 13 searches, and found no violation. All 32
[fuzzing targets](fuzzing.md#the-last-check) ran, for 142 million inputs in all, and found nothing. Only three reached the usual 10 million.

The earlier passes had three failures:

- **A deadlock in the store**, in a trial of ten new seeds of the races. Two threads that repaired a damaged cell took two
  locks in opposite orders, which would have stopped a node for good. It was fixed in `f238263`.
- **A hang of the test of interleavings**, on about one seed in 50. Its one thread waited for a lock that it held itself.
  `8edcba0` leaves out only that step, and the change was reviewed independently.
- **Seed 426001563 of the interleavings did not end.** The test fed itself with the steps that it inserts whenever the
  store deletes a file, and the store was not at fault. [The test is mended](../bugs/testing/bug-interleavings-feed-themselves.md),
  and the seed passes.

### Large networks and large states

Each ran once, with a machine for each node. "Small" is 20 million accounts at 3,000 transfers a second, on one core.
"Computed" is 1.5 billion accounts at 15,000 transfers a second, on four hyperthreads, and the checker computes no roots
for it. **No judged run had a wrong answer, a wrong vote, a fork or a lost block. But 9 of these 15 broke `duty`**,
mostly because one late vote starts a node's count of 30 again.

| Commit | Validators and state | What happened | Verdict |
|---|---|---|---|
| `c2969bb` | 60, small | 9 join blank, among liars | Every promise was kept, with duty within 2.4 s |
| `2335ff0` | 16, small | One joins blank: `join` | Every promise was kept. The joiner was on duty in 1.7 s |
| `d9ba2e9` | 60, small | 8 come back after 120 s, and then blank | Every promise was kept, with duty within 3.2 s |
| `00ce4f1` | 60, small | `rough`, with crashes, wipes and pauses | **Broke `completes`**: the run ended while a slow machine held 46% and was still filling. The scenario now waits for that. The same node took 32 s from its own return to duty |
| `e1c66a1` | 60, small | `rough`, five seeds | **All five broke `duty`**: 18, 23, 24 and 36 s, and 78 s in a run that had lost two machines. From their own returns, nodes took up to 25, 33, 79, 49 and 141 s |
| `d9ba2e9` | 300, small | `each-300`: twice the load, a real power cut of 97, and their blank join | **Broke `duty`** 44 times, with up to 134 s. Four more machines were lost, so the quorum had little or no slack |
| `00ce4f1` | 16, computed | 5 join | **Broke `duty`**: one joiner took 15.6 s, for a vote of 1.06 s |
| `d9ba2e9` | 16, computed | The same | **Broke `duty`**: one full validator took 25 s, for a vote of 1.07 s |
| `e20df2d` | 21, computed | 6 join | Every promise was kept. The joiners were on duty within 2.2 s, and the slowest fill would have taken 16.5 minutes |
| `56d1162` | **300, computed** | 99 join: `herd-300-real-size` | **Broke `duty`** 124 times: 58 of the joiners, whose slowest took 182 s, 59 full validators during the join, and 7 at the chain's start. **Broke `completes`** twice: two fills moved, but at a pace that needs 2.3 and 4.2 hours. Every other promise was kept, over 4,387,428 transfers, 240,719 answers and 175,529 votes |
| `b784b26` | 7, with 15,000 transfers a second | The chain halts | Duty within 0.7 s. The run was stopped in its last audit |

The five runs of `rough`, that of 300 and that of the halt were stopped by hand or at a time limit. The checker reports
that as `recovers`, and then does not judge `completes`, or whether every transfer became final.

**Five more runs have no verdict.** The records of three at `c2969bb` were deleted by mistake, and the lab had failed
two of those. On a run with 250 million accounts and ten minutes away, the checker was killed, probably for lack of memory.
The verdict on `headroom` with 298 validators at `56d1162` was not collected. The lab failed that run, since 35,886
valid transfers were not final at its end, which would also break `transfers`.

## Does the checker catch anything?

[Its tests](../../checker/tests/test_planted.py) plant a fault against each promise in a made-up record with real
signatures and roots. Among them are a copied root, a vote before the sync, a missing account read as
zero, an answer from a block that is not final, a double vote after a wipe, pruning that takes a live
node, and a false `complete`. Each of those seven was also planted once in a copy of the real node.
Three were missed at first, and were caught only after the checks had been mended: [journal/testing/faults.md](../testing/faults.md), which also has the bugs that were found.
Of nine that a later audit planted in `db2b322`, four passed every test.

So the planted bugs are now kept, in [`mutants/`](../../mutants), with at least one for each named promise. `cargo xtask mutants` plants them in the real node
one at a time, and fails unless the one check that each names catches it. **At `54b5459` all 110 were caught**, 23 by the checker in a fault scenario and the rest by a test.
**At `59d6e77` there were 151, and an audit found that all were caught.** Of nine more that it planted, [five passed every test](../bugs/testing/bug-planted-bugs-unseen.md). Those added since have not been run together. Every promise added since has one, but for
that about HTTP/2. In the runs before `54b5459`, six were not caught, and their tests were mended. [The journal](../testing/planted-bugs.md) has those, and the survivors of `cargo-mutants`.

On `487d791`, whose defects were real, `joiner-jumps` broke `keeps-state` in 6 of 7 runs, and `power-cuts` in 6 of 6. A record of `power-cuts` also broke `fates`.

## Power cuts

`scenarios/power-loss.toml` is attached to 16 separate machines whose unsynced writes are dropped. It cuts a joiner as it fills, then everyone, then everyone again with five disks
removed for good, and reads every block back.

**At `2335ff0` it kept every promise**, in one run on one-core machines, with 20 million accounts, 3,000 transfers a second
and the seed `9b224616`. The record has 1,051,686 transfers, 112,035 answers, 11,246 votes and 2,893 blocks read again. The
slowest return to duty took 14.3 s, after the last cut, where the limit is 15 s. [Its earlier runs](checks-earlier.md#power-cuts) include several that failed.

## Promised, but not in a record

| Promise | Checked by |
|---|---|
| A synced block and a synced vote survive a real power cut | The lab's own cut undoes unsynced appends and changes of files' names, but no overwrite: see [power cuts](#power-cuts) for real ones. The store's and the archive's tests cut their files in more ways |
| A payment that reports success is paid, once. Of two equal payments at once, both are paid or one fails and says why. A saved payment can be sent again safely | `equal_sends_with_one_key_file_are_all_paid` and the tests beside it, and the tests of both clients. The load uses neither `kestrel send` nor receipts |
| An address with a wrong character, text given as binary accounts, and an unknown query parameter are refused | `an_address_with_a_wrong_character_is_not_paid`, `text_is_not_taken_for_binary_accounts`, `every_route_refuses_an_unknown_query_parameter` |
| An approval does not apply after another change than the governors expected | `an_approval_does_not_apply_after_another_change_than_the_governors_expected`. No scenario has two changes with one serial |
| Beyond `indexed_blocks`, a reply lists the heights that were searched | `the_window_survives_a_restart_and_can_shrink_and_grow`. No run is as long as the window, and `fates` asks only for transfers that are final |
| A request for state is paid for as it is served. A few peers that send right data late do not make a joiner's votes late, if its link has room to ask others too. [Many such peers, or a few on a full link, can](../joining/luring-peers.md#what-remains) | The simulation of `sync`, and the limits of the scenarios in [`attacks/`](../../scenarios/attacks) |
| Every queue, request and reply is bounded ([api.md](../../docs/api.md#limits), [network.md](../../docs/network.md), [sync.md](../../docs/sync.md)) | Each crate's tests |
| A request that gets an error has changed nothing; of two transfers with one nonce the first stays | The API's and the mempool's tests. The load has no two transfers with one nonce |
| An event stream never drops an event | The API's tests. The checker relies on it |
| A node stops on two certificates that contradict each other | The chain's tests. It takes more than f liars |
| After every start a validator waits for a quorum's claims, and sits out one view. A timeout is withdrawn by a later signature, and a peer's newest claim counts | The tests of the fence's rule and guard. A record shows only a double vote or a halt that follows. [A model check](../consensus/model-check.md) runs the real fence, tally and freshness together |
| Damaged votes are taken from their copy, or else the validator counts as blank, and state and history are not touched | `a_validator_whose_files_are_damaged_starts_afresh`, and the tests of `vote_store`. `flipped-blocks` shows only the return to duty |
| A halt of any length takes few views and open files, and ends when a validator returns | The tests of `halts.rs` in consensus. No scenario is halted for long enough |
| The mesh admits a key only from its addition until its last epoch ends | `the_mesh_is_shut_to_a_key_before_it_is_added_and_after_it_is_removed` |
| Validators that start together find each other, and a dead connection is dropped | `duty` shows that a quorum does, and `elders` that the last links to older ones come in time. The tests of `dialing` and `keepalive`. No record lists the connections |
| A node warns before its disk is full, and does not stay up on a full one | `a_validator_warns_stops_and_votes_again_once_there_is_room`, its twin for a follower, and the tests of the alerts |
| `history_blocks` frees room at a start, even on a full disk | `keeping_fewer_blocks_frees_room_at_the_start_before_any_write`. No run is long enough for a file of 1,024 blocks |
| Nobody on the network can forge or read the mesh's messages | Nothing of ours: it rests on the engine's transport. The lab delays, drops and cuts, but alters no packet |
| No input causes a panic, and what a stranger can make a node hold is [bounded](../../SECURITY.md#bounds) | [Fuzzing](../../docs/fuzzing.md) of the decoders, and each crate's tests. No fault scenario floods a port; those in `attacks/` do |
| Strangers share one rate limit, and cannot make a validator's votes late. Whoever holds most of what has run out loses some, at all three ports | The tests of `limit` and `net`, and [`kestrel-lab attack`](attacks.md#under-attack), which keeps no record |
| A stranger with no funds cannot delay payments, and a transfer that is sent again keeps its place | The limits of `attacks/junk-*`, and the mempool's tests |
| Transfers that never apply take no more than one block of each leader, and no peer keeps another's transfer out of an honest leader's block | The limits of `attacks/junk-shrinks-blocks`, and the tests of the mempool's `pool` |
| A leader that sends no block, or a late one, shrinks no other block and slows no fill, unless four do so in a row | The limits of `attacks/leaders-*`, and the tests of `block_size` and `duty` |
| A leader's word alone makes a joiner fetch no more than twice the keys of a recent block, beside its hints | The limits of `attacks/leaders-junk`, and `a_joiner_fetches_for_an_oversized_block_only_once_a_quorum_has_voted_for_it` |
| A validator is read at a bounded rate, and one that cannot be dialed gets every link | The `mesh` tests of consensus, and [`kestrel-lab attack`](attacks.md#the-most-expensive-requests) |
| No collector, relay or leader can halt the chain, or have others execute on a parent that no quorum backs | The tests of [consensus](../consensus/second-reading.md). In a record `recovers` and `duty` show the first, with Byzantine validators in all three roles |
| No f validators, and no stranger with few addresses, keep honest nodes from being current | The limits of `attacks/polls-*`, and `honest_nodes_answer_and_a_wiped_validator_joins_under_every_attack`, a simulation. The drawn runs have late relays, but only small sets |
| Hints are trusted with nothing: false ones, none or too many cost only time, and each turn has a quota | The tests of `hints`, and `a_joiner_needs_no_true_hints_and_its_own_blocks_have_transfers`. In the drawn runs `own-root` and `duty` hold beside such leaders |
| A path that was read ahead under an older root is used only where its hash still holds | `gathering_is_merging_and_then_cutting`. `own-root` and `right-answer` show the outcome |
| A node answers from final blocks that it has not yet written. With too many of those it abstains and refuses, and says why | `a_joiner_votes_and_answers_ahead_of_its_disk_and_a_clean_stop_writes_the_rest` and the test beside it. `keeps-state` holds the status to what survives a power cut |
| A complete node whose disk is too slow asks peers, and stays on duty | The limits of `slow-reads`, and the simulation of `sync`. `duty` asks nothing while a disk is at fault |
| A complete node that was stopped for a minute is on duty within 3 s, and fetches only what changed | The limits of `outage`. `keeps-state` bounds the bytes |
| State that cannot be opened or read is missing for now. It is fetched again, and its file is deleted only once newer pieces have replaced it. An outage of the whole disk costs no data. A node whose state does not follow the chain says so | `a_sector_with_a_medium_error_is_fetched_again` and the tests beside it, `files_that_are_away_for_long_end_no_start_and_give_their_accounts_once_they_are_back`, `an_outage_of_the_whole_disk_costs_nothing_once_it_is_over`, and `an_unreadable_sector_of_the_log_costs_only_the_cells_that_it_named`. The lab injects no read error |
| The edits in memory stay within their share of `memory_mb`, also when merging lags | `memory_stays_bounded_although_nobody_calls_maintain` |
| A lookup in an old version has a bounded cost, on any traffic | `no_node_of_an_old_version_costs_over_127_hashes_although_every_cell_has_changed`, and the limits of `attacks/by-hash-crowded` |
| A witness is checked against the asker's own root and keys | `own-root` shows the outcome. The simulation of `sync` has the liars |
| A merge takes nothing that a kept version or a restart needs | The store's model, and `every_kept_version_survives_merges_and_power_cuts`. `keeps-state` would show it too |
| Any node of any kept version can be fetched by its position and hash | `any_node_of_every_kept_version_is_served_by_hash_while_files_are_merged`, on real processes under load, and the store's `any_node_of_a_kept_version_is_found_by_position_and_hash` |
| A restarting node votes and answers while its store opens, and loses nothing by it | The three tests in `crates/cli/tests/cli/opening.rs`, which hold up its reads of the state under load. In a scenario the state is small, and opens at once |
| A snapshot and its source go their own ways | `a_snapshot_shares_its_files_and_goes_its_own_way`, and on real processes `a_snapshot_shares_its_files_and_starts_another_node_complete` |
| A state of another format is refused and left as it is, and `db reset` keeps the blocks | `a_folder_of_another_format_is_refused_by_name_and_left_as_it_is` and the tests in `crates/cli/tests/cli/db.rs`, which imitate the old format's marks. Homes that `487d791` wrote were [tried by hand](../operating/upgrading.md) |
| Votes go before answers, storing and the fill | The limits of `join-queries` |
| A crowd gets 170 blocks' worth a second from all validators, at least 75 MB, and 12 from each core of a follower | The tests of `follower_limit`, and the limits of `followers`. `crowd` shows that fills still complete |
| While its peers are busy, the fill keeps its place | `a_sweep_that_nobody_serves_stays_at_the_beginning_of_its_part` |
| A node that finds a safety violation exits with 3, and a halted chain shows in `block_age_ms`, whatever its last block's timestamp | No record is checked for these. The second has `a_leaders_timestamp_neither_hides_a_halt_nor_feigns_one` |
| No work waits for whoever reads the log, and a validator that has frozen stops counting as signing | `a_validator_whose_log_is_not_read_votes_answers_and_stops`, and `a_claim_of_health_lapses_unless_it_is_renewed` |
| A validator whose state port cannot be called adds to neither the margin nor the copies | `a_validator_that_cannot_be_called_is_warned_and_left_out_of_the_margin_and_the_copies` |
| No log shows a secret, and a key file that others can read is refused | `no_log_shows_a_secret`, and the tests of a node's home |
| A client or a pinned node believes no set that it knows to be retired | The tests of the ledger, the chain and the API |
| A balance that the command prints without `--stale`, or that a client's `recent_account` returns, is recent whatever its block's timestamp | `a_block_that_a_faulty_leader_dated_ahead_does_not_pass_for_recent_when_its_time_comes` and the test after it, the ledger's tests in `poll`, and one in the TypeScript client |
| A subtree that is mended from old cells counts only once it has the trusted hash | `changes_count_only_if_they_rebuild_the_trusted_subtree`, and the store compares the hash again. `true-complete` and `right-answer` show the outcome |
| After a short burst, blocks grow no faster than the slowest validator can follow. A long backlog may take them to three times the usual load, and a halt does not shrink them. A validator that lies about its speed cannot lower the load that the chain has been carrying, but can delay twice the load by up to 30 blocks. [Both limits are missed](../../docs/promises.md#known-gaps). A validator that has restarted begins at its `assured_load`, by default 2,000 transfers, so after a restart of all the chain needs some blocks to carry its load | The tests of `block_size` and `flow_control`, and the limits of `halt-under-load`. `valid-blocks` holds only the largest size |
| Behind a backlog, transfers are served fairly and in bounded time | The limits of `backlog`, and the mempool's tests |
| The fill, merging, the search for damage and old blocks give way to votes and answers, and never stop for good | The tests of `work`. `duty` and `completes` show the outcome |
| A transfer that cannot pay its fees waits, and the chain id covers the fees | `fees_are_burned_and_what_cannot_pay_them_is_parked` and the tests beside it. In a record, only overdrafts cannot pay |
| A client's `watch` adds and hides no payment, and gets on while one of its nodes is honest. [The guide for an exchange](../../docs/exchange.md) credits each deposit once | `streams_outlive_a_liar_a_wiped_node_a_short_history_and_their_own_restart`, `commands_get_past_nodes_that_lie_fail_or_swallow_transfers`, and a test that follows the guide. `payments` judges only the nodes' streams |
| Neighbouring releases work together, and a build can be rolled back until the switch. A node that is too old says so and stops | `a_chain_is_upgraded_and_switched_as_the_runbook_says`, and the limits of `upgrade`. The drawn runs upgrade every node, and roll none back. Both builds come from one commit |
| A change of the set that would leave no live quorum is refused unless it is forced | `a_change_that_would_halt_the_chain_is_refused_unless_forced`. The lab forces its changes |
| A genesis or a checkpoint that is older than the trusting period is refused, and a node's own recent state never is | `old_trust_is_refused_until_it_is_renewed_and_recent_state_never_is`. Test networks have no such period |
| A node warns of a host that will make it late, for as long as that lasts | `a_node_names_what_is_wrong_with_its_host_for_as_long_as_that_lasts` and the tests beside it |
| No jump gives up a state for good. A node keeps the state from before it, and every block since, and goes back if nobody supplies the newer one | `teased-long` and `forged-census`, in which `completes` and `recovers` show the outcome, and the store's `a_jump_can_be_undone_whatever_crashes_or_fills_the_disk` |
| A command calls a change of the validators final only once it has verified the block that shows it. Retired governors get no change into a block | `a_node_that_swallows_a_change_cannot_pass_it_off_as_final`, and `governors_get_no_change_in_at_the_moment_of_their_replacement` |
| A node knows which old blocks it lacks or has lost, says so, and fetches them with their certificates. The runbook removes no last copy of one | The chain's tests in `repair` and `sources`, the archive's own, and the command's tests in `history` |
| A clean stop keeps every block that the node had shown as final. If the disk has refused one, the node exits with 1 | `a_clean_stop_keeps_a_block_that_was_shown_and_not_yet_written`, `a_stop_is_not_clean_if_the_archive_has_refused_a_final_block` and `a_stop_is_not_clean_after_a_sync_that_hung_and_then_failed`. `fates` shows the outcome |
| Repairing a damaged cell never blocks the store for good | `two_threads_may_turn_the_same_damaged_cell_into_a_hole`, and the store's test of races |
| A query over HTTP/2 gets the same answer as over HTTP/1.1 | `http2_gives_the_same_answers_to_more_queries_than_fit_at_once_and_serves_nothing_else`. A quarter of the drawn runs send their queries that way |
| The time left in the status is right within a fifth, once a tenth of a fill of the real size is done | `neither_a_slow_start_nor_short_pauses_spoil_the_time_left`, and the lab's limit `time_left_error`. A fill of half a minute is off by a third and more |
| Every vote reports the time of each of its stages | `the_stages_add_up_to_the_delay_also_when_one_comes_twice` |
| Duty in 5 s, 99% of votes on time, a block a second, herds that slow nobody | The limits of the other [scenarios](../../docs/lab.md#scenarios) |

## How `keeps-state` sees through a jump

A node that skips blocks *jumps* to the newest root. Its old state counts again only once it has been compared with that root, so
`fill` starts again from 0, and says nothing about what is on the disk. But what was lost must be fetched again. So the checker adds up the
`fill_bytes` of all the processes that ran on one disk, until it is complete. They may come to:

- 40 bytes for each account, unless the disk had been complete before;
- for each jump, 53 bytes for each account that the skipped blocks changed, and 0.5% of the state;
- and 1 MB.

The fill of a state of over 120 million accounts may outlast the run. Unless it has jumped, it may by then have fetched 40 bytes for each account that it says it holds, and 1% of the state.

Bytes are not counted if they came within 2 s of a crash of that node, or while any node lied, was paused, or had a bad link, disk or clock.
The bound for a jump has held on real processes since the mending was last corrected. Among 60 machines, the node that came nearest to it after 120 s away fetched 26.2 MB of 39.2. On one machine with
5 million accounts, nodes that were away for 30, 90 and 240 s fetched 7, 18 and 36 MB, which was at most 71% of their bounds. It has not been confirmed at 250 million accounts, where an earlier build broke it.
In `joiner-jumps` the bound is 43.5 MB, of which a node needs about 38. So a loss of under a sixth of the state can go unseen there.
