# Every change and fix from 0.1.0 to `07caa5fc`

The long form of the changelog, with the steps that only users of the unreleased builds before `385e602` needed.

## Added

- [Failover](../../docs/runbook.md#keep-a-standby), with `kestrel run --standby` and `kestrel validator promote`. Of two nodes with one key only one signs, and both
  say so in the log, as `key_in_use_elsewhere` in the status, and with the alert `KestrelKeyInUseTwice`. They used to sign against each other in silence.
- `kestrel join` makes a home from a node's URL and one trusted digest. A node keeps a copy of its checkpoint in `trust/`, beside `data/`, so it
  rejoins unaided after a wipe on a chain that is older than its trusting period. A newcomer's status has `votes_from_height`.
- `--version`, the status, the metrics and every request between nodes carry the release and its protocols. A mismatch
  is one line in the log of each side.
- `kestrel validator switch` moves a chain to the next protocol, at an epoch that the governors approve and only with
  the signed word of a quorum of validators.
- `kestrel validator replace` rotates a validator's key, and `kestrel validator governors` replaces the governors.
- Every node knows who is signing: `quorum_margin` and `missing_validators` in the status, and the same on the page, in
  `validator list`, the metrics, the alerts and the log.
- `complete_validators` in the status and the metrics, with the alert `KestrelFewCompleteValidators`. A node whose state
  nobody supplies says `state_unavailable`, and is not ready. The runbook says how to bring back a lost state.
- `kestrel wait`, for scripts. `durable` in the status, and `/health/durable`. The alerts `KestrelHistoryScarce` and
  `KestrelHistoryLost`.
- A manifest for Kubernetes, with `init --if-missing`, `--listen-api`, and keys from a mounted secret.
- A trusting period, set in genesis. Nodes and clients refuse a genesis or a checkpoint that is older.
- Fees, set in genesis, for each transfer and for each new account. Both are burned.
- A stream of the final payments to and from given addresses: `GET /v1/payments`, `kestrel watch`, and `watch` in both
  clients.
- The command and the Rust client speak HTTPS. Both clients take several nodes, and go on to the next when one lies or
  fails.
- The stages of each recent vote, in the events, the metrics and the page.
- A node warns of a host that will make it late. `deploy/` has the settings, and files for containers.
- `kestrel-trie`, `kestrel-store` and `kestrel-sync` can be packaged and used on their own, and the TypeScript client
  can be packed.
- `cargo xtask scenarios` runs every scenario that fits the machine.

## Changed

- The folders of `data/` may be on several disks: each is watched for room, and `init` and `db reset` work on mount points and links. The default for
  `memory_mb` heeds `MemoryHigh`, and a lack of threads is no longer blamed on the disk.
- `init` has a founder listen on the ports that the genesis names. **If a router forwards those to 9001 and 9002, add `--base-port 9000`.**
- `send` takes its key through a pipe, if it is given `--record`.
- A node notices that its `data/` is a copy, and a validator then counts as having lost its disk until it votes. Three of four that were restored
  with `cp -a` used to fork the chain. **Copy validators to new disks one at a time.** `touch data/restored` declares an image of a disk.
- Wiped validators no longer pass for the newcomers of a new set, which could fork the chain. **A new chain needs f + 1 founders that have loaded
  the accounts,** unless `testnet` made it. With fewer it used to start once all were up. A home with a new key now has a small `data/`
  from the start, so move that to another disk before you link to it.
- With `--account-fee`, `kestrel genesis` and `kestrel testnet` refuse accounts with a balance of 0, since a recovery could not tell who
  has paid that fee. **Give each a balance of 1.** On a running chain that has such accounts, pay each once.
- A validator keeps its votes in [one mirrored log](../../docs/consensus.md#damaged-files), and makes about a third as many syncs. A restart
  no longer waits for other programs' writes, and a clock that is set back no longer restarts consensus. The first start takes over the old
  files of votes and moves `data/` to format 3. **Earlier builds then refuse it.**
- The state is kept as dated pieces, and a node [rolls them forward](../../ARCHITECTURE.md#a-hole-that-no-peer-can-fill) with
  the blocks when no peer has what it lacks. That replaces rewinds, kept states and pooling. What no disk has is named by
  `to_restore` in the status, and by the alert `KestrelRestoreNeeded`. `repair_patience_s` in the config is ignored, and
  `kestrel testnet` has lost the flag for it. **From a build without pieces, such as `385e602`, upgrade a node while it
  is complete, or while others are.** Its first start seals the state. A state in the middle of a rewind is refused
  untouched: run the earlier build until the folder that the error names has gone.
- The coming leaders send hints of their keys, so that all validators read or fetch a block's paths before it exists. A
  block holds up to 40,000 transfers.
- A node is current only on the word of a quorum. On a halted chain it answers only queries that accept a stale answer.
- A node answers from a final block before its state is written, and takes a block's paths from peers when its own disk
  is slow.
- Each validator tells the coming leaders how large a block it can vote on in time. In a set of over 20, a validator
  does not lead until it holds the whole state.
- Queries for accounts can go over HTTP/2.
- With the fill on, [`/health/ready`](../../docs/api.md#health) also waits for a validator's first vote, and for scarce state and
  history. A load balancer that wants only to know whether a node answers should read `ready` in `/v1/status`.
- A blank validator [holds its first vote](../../docs/promises.md#when-a-first-vote-waits) while the state is scarce.
- `kestrel db reset` refuses unless f + 1 validators hold the whole state. Add `--force` to scripts that run it on a stopped chain.
- The margin and the copies leave out a validator whose state port cannot be called.
- A node drops lines of its log rather than wait for whoever reads it.
- The fill has no fixed rate, and a node that was away for a short time mends only what changed.
- `kestrel validator add`, `remove`, `move` and `submit` ask every validator first, and refuse a change that would leave
  no quorum unless given `--force`.
- `kestrel genesis` sets a trusting period of 14 days unless given `--trusting-period off`, and so gives the same file
  twice only with `--founded`.
- A follower listens on its mesh port, so that governors can try it.
- The state is stored in cells, which needs a reset of a state in the earlier layout.
- A governor's approval names the validators that it changes.
- A candidate's file carries its mesh key's signature. **Make earlier candidate files again**, and also the files of
  changes that add a validator and are not yet submitted.
- `kestrel balance` fails unless its block is dated within 30 s of the clock, or `--stale` is given. Its JSON has the
  `timestamp`. It also checks a poll of the validators, from the new route `GET /v1/poll`, so **upgrade the nodes that it
  asks first**. The clients do the same in `recent_account` and `recentAccount`.
- `kestrel validator` checks such a poll too, before it sends a change or prints a checkpoint. **On a halted chain,
  `validator checkpoint` needs `--stale`.** The Rust client does the same in `recent_block`.
- `deploy/nginx.conf` buffers every reply but the streams. **Install it again.**
- Blocks grow more slowly behind a backlog, which so takes longer to drain. **Set `assured_load`** for a load of over
  2,000 transfers a second. Behind a backlog, a node looks at only 4,096 more of its clients' transfers a second.
- The mesh asks for BBR itself, and `deploy/90-kestrel.conf` turns on the probing of a path's MTU. **Install it again.**
- The mesh and the state port listen on IPv6 as well as IPv4 by default. **Check that your firewall covers both.** A home whose
  `config.toml` names `0.0.0.0` keeps that.
- A key of small order cannot be a governor or a mesh key, and the command and both clients refuse to pay one.
  `kestrel genesis` refuses an accounts file that gives one money.
- `KESTREL_CHECKPOINT` names a checkpoint for every command that verifies. The files of `kestrel send` hold the
  payment's validator set, and earlier builds cannot read them.
- `history_blocks_left` in the status is null until it is known, and 0 only once every block has been written or read
  since the start. A node reads its blocks again twice a day, and `kestrel db verify` reads them too. While it is null,
  the metric `kestrel_backfill_remaining_bytes` is absent.
- Every node keeps every header, in `data/chain/*.headers-v1`, also with `history_blocks`. That takes 10 GB a year. It serves a retired
  set's block only if headers link that to the newest set, or to one of the new `pinned_blocks`. It stops with 3 if they contradict a
  block that it holds, and replaces handovers that they contradict. The first start makes those files from the blocks. **If every node
  has lost a block of a retired set,** [pin the one below it](../../docs/disasters.md#when-no-peer-has-a-block).
- Both clients take a retired set's block, and so a receipt or a deposit in it, only if headers link it to the newest set. They
  get those from the new `GET /v1/headers/HEIGHT`, so upgrade the nodes first.
- Old blocks are fetched as fast as the link and the votes allow, and no longer at 4 MB a second.
- A node whose disk refuses final blocks shows `voting: false`, and exits with 1 after 30 s of that.
- A node that has exited with 3 does so at every start, until the operator [deletes its
  mark](../../docs/disasters.md#after-a-safety-violation) in `data/chain`. Earlier builds ignore the mark.
- Metrics follow the conventions of Prometheus, so take the dashboard and the alerts from `deploy/` again. After
  `kestrel_`: `block_time_seconds` is now `last_block_timestamp_seconds`, `http_request_seconds` is
  `http_request_duration_seconds`, `vote_delay_seconds` is `vote_latency_seconds`, `lag_blocks` is `state_lag_blocks`,
  and `state_held_ratio` is `state_sync_progress_ratio`.

## Fixed

- On a thin link a node asked again for replies that were still arriving. A joiner could stay behind for good, and a chain could stay
  halted if an open block took over a second to download.
- A slow name server, or a path that drops large packets, kept a node from joining.
These are the most serious defects. Some were in code that is new since 0.1.0. [The journal](../README.md) has the
others.

- A fast clock could make stale nodes believe that they were current, and so fork the chain. One leader could halt the
  chain with a timestamp.
- A crash at the first block of a chain or of a new set could make sound validators count as having lost their disks,
  and halt the chain for good.
- Validators that had lost only their files of handovers counted as having lost their disks, and could halt the chain for good.
- Rotating a key could move the validator to a mesh address where nothing listened, and enough such rotations halted the chain. `replace` now refuses that.
- `kestrel db verify`, `db snapshot` and the scrub missed rot in the state that the page cache hid. They now find it, and save the cached copy if the disk gives back what it writes.
- Opening the state, or meeting one bad sector, dropped whole files from the page cache, which could have their last good copy.
- A power cut could take a state, blocks or a checkpoint that had just been copied into a follower's home. A node now syncs them at its start.
- The TypeScript client ignored the trusting period for an answer at height 0.
- A file of old blocks that could not be deleted ended every start.
- A restored backup lost its mark of a blank disk if its state went back to that of genesis.
- A node fetched no old blocks while nobody supplied the state. It now does so once its fill has stood still for 20 s, until half of the free room is gone.
- `kestrel validator list --ask` called an old state `complete` if the node that it asked was as old.
- An error showed the first digits of a key file that was given in place of JSON.
- A stop exited with 0 though the archive had refused a final block. It now exits with 1, and first waits for any sync that hangs.
- A restart after the handovers had failed to sync at a change of the set could halt the chain for good.
- If most validators could not write their archives for half a minute and then restarted, the chain could halt for good.
- A validator that had lost votes did not count as having lost its disk, if it crashed before a later block was synced.
- Read errors that passed made a node give up its whole state. A failed sync of the state was forgotten at the next
  start, and lost accounts at the next reboot.
- A node whose snapshot was newer than its blocks said `complete` before it could answer.
- Wiped validators could take the chain back to a change of the set, as if they were newcomers. And the runbook called an old backup
  as safe as an empty disk. **[Mark a backup as blank](../../docs/disasters.md#restore-a-backup).**
- `kestrel db` left files of root in a node's state. **Run it as the node's user.**
- The runbook let a retired machine go while it had the only copy of its set's last block.
- Behind `deploy/nginx.conf`, one client could crowd out the others. Install the new file, and with it
  `deploy/nginx-stream.conf`, **which needs nginx's stream module**.
- A validator that was given a checkpoint above its blocks counted as having lost its disk, which could keep a chain halted.
- So did a founder that restarted after its archive had failed for all of a chain's first 65 blocks or more.
- Behind a firewall, greetings to many validators could keep a follower from its only peer for a minute.
- `send --once` forgot that another command had proven its payment, once the block was dropped.
- The recipe for an upgrade did not wait until a node had read its state, and those for backups copied a symbolic link.
- `validator add` could leave under f + 1 complete validators without `--force`.
- The runbook had `data.old` swapped back in unmarked, which could fork the chain. **[Use the new recipe](../../docs/disasters.md#go-back-to-the-old-data).**
- A Rust client believed validators that its own watch had seen retire. Both clients could fall back on an old answer of such validators.
- Both clients gave up on a payment that had waited for longer than the nodes' history, and showed a password that was in a URL.
- Three nodes that hung kept the TypeScript client from sending a payment, or reading an account, a block or the changes of the set.
- A full disk was sometimes reported as another failure of consensus.
- A validator whose disk was slow for several epochs could end with a panic.
- A customer named `constructor` stopped the program in `docs/exchange.md`. Copy it again.
- Earlier builds of 0.2.0 refused the files of `kestrel send`. `--once FILE` now also writes `FILE.kestrel-notes`.
- One bad sector could take a node off duty, and a read error turned io_uring off.
- `kestrel validator` could print `final` for a change that never happened, used only one of its nodes, and could print
  a checkpoint of a retired set, or one with which a halted chain could not be restarted.
- `kestrel validator` could report a final change as failed, and one node could block it with a false pending change.
- `kestrel send` could pay twice after two kills. Both clients could sign a payment on a replayed old answer, printed a
  node's control characters, and could not get a large block over a slow link.
- `kestrel send` could say that nothing was sent, and leave the payment for the next run. A warning on a full disk aborted
  a command. The `final` event after a jump now has the field `skipped`.
- A very short `history_blocks` could delete blocks that the state needed again after a power cut.
- A failed sync under `data/consensus` ended the node with a crash, and not with an error.
- The TypeScript client hung on a reply that stopped in the middle, gave up a receipt on one node's word, and misread a
  nonce that was no `bigint`.
- A passing error, such as too many open files, made a validator set its votes aside. On two of four, that forked the chain.
- Both clients could give a balance from below a block that their `watch` had given, or leave their only healthy node unasked.
- `db snapshot` reported success for a partial state, and `send --once` could pay twice through a symbolic link.
- A node that began from a checkpoint said that there were no earlier handovers. It now refuses until it has them.
- A few seconds of read errors could hide the newest file of blocks, or mark a sound disk as blank and so halt the chain.
- Rot or passing read errors on every validator could lose accounts that their disks and the blocks together still had.
  A file of the state that could not be read or opened ended every start.
- On an idle chain, a node never replaced a file of the state in which it had found rot.
- A slow fetch of the handovers from before a checkpoint began anew every 30 s, `history_blocks` left `*.damaged1` files
  behind, and `validator checkpoint --stale` could print an old time.
- `kestrel db verify` called a state sound whose newest file was gone.
- With no complete peer in reach, a fill fetched the same parts again and again, and could leave others out for good.
- A node never freed the state that it started with, and its memory had no bound while its store opened.
- A node answered from a snapshot of another chain.
- Near liars could keep a joiner's download from an honest peer for ever.
- A joiner that restarted and skipped blocks three times lost state that it had verified.
- Both clients kept a balance, a least height or a time that retired keys had made up, after they had learnt of the retirement.
- The TypeScript client did not tell `onFault` of a node that hung while another answered, nor of a liar behind it.
- `kestrel genesis` accepted two validators with the same address.
- `kestrel init` could leave a founder's home without its accounts, after a power cut or a kill.
- `kestrel validator sign` destroyed the earlier approvals in its file if the disk was full. It now needs to write to that file's folder.
- `kestrel status` called a restored validator a follower, and the recipe for a new key then overwrote one that was in office.
- `kestrel db verify` reported blocks that had never existed, after one rotten byte in an empty slot of the archive.
- `send --once` could fail for good after a copy of the key took its nonce, if the nodes had dropped old blocks.
- One node with a gap in its history could keep `send --once` from proving a payment, and its key from paying. A node
  that gave junk for a block which the others had dropped could hold up the key too.
- Errors of `send --once` advised `--resume`, which could give the receipt of an equal payment. And the next `send` could
  pass over an unsettled payment whose file was gone.
- `kestrel watch` took a key file for a list of addresses, and errors about a key file advised correcting it.
- `send` did not say that its payment might yet be paid if it could not write to standard output.
- `send` believed retired keys although the payment or the key's record held the set that had replaced them.
- A retired validator set could forge a deposit or a balance at any height, in both clients.
- A retired validator set could have a payment made twice, by making up a transfer that took its nonce.
- A payment whose blocks every node had dropped kept its key from paying.
- Whoever carried a candidate's file could take its seat unseen.
- One damaged byte or bad sector in a small file of `data/` could end every start.
- A payment that was unsettled when the validators changed could block its key.
- Equal payments with one key could all report success while only one was paid.
- The last complete validator could give up its state by skipping blocks after a power cut. All validators could lose
  it together, after a power cut and a few damaged cells, beside one liar, or on forged reports.
- A complete validator never came back if the blocks that it had missed were dropped. Without a quorum, a joiner that
  restarted never became complete.
- A final block could be lost if a liar showed its voters only a later block.
- Voters could delete the only copies of a final block. A validator now also writes each block to `data/chain/voted/`
  before its vote, and keeps it until its archive has that height.
- A chain that had been halted for ten minutes did not start again, and a long halt used up a node's files, disk and
  memory. Views now [slow down](../../docs/consensus.md#a-long-halt) while nothing becomes final, and go on within seconds when
  a congested network clears.
- One client's junk delayed a node's other clients for as long as it was sent, and passed for a backlog. After the first
  wave, a node now [holds it back](../bugs/mempool/bug-junk-delays-other-clients.md), unless its address also sends many valid
  transfers.
- Sending the earlier of two parked transfers with one nonce again [made the later final](../bugs/mempool/bug-the-later-rival-won.md).
- A valid transfer could [stay parked](../bugs/mempool/bug-valid-transfers-stayed-parked.md): behind others with its nonce, after a
  jump, or after somebody else had made its recipient's account.
- After a restart on busy cores, a node could take over 5 s to find its transfers again.
- A liar that showed a final header and kept its block halted the chain, and so could a power cut at the end of an epoch.
- On an old chain, a joiner that restarted early did not vote for minutes.
- Members of a set that had ended could go on answering as current, if a liar hid its last block from them.
- Beside one liar and one crash, nodes gave answers of up to an epoch ago as current. They now refuse whenever a final
  block may be hidden from them, which includes the time from a restart of over a third until the next block.
- `kestrel validator` reported a change as final without verifying the block.
- One stranger could crash every validator by making it dial without end, or with idle connections if its limit on files
  was low. It could also stop the fill of every follower, shut others out of a port, and keep a busy sender out of every
  block.
- A follower that reached only other followers never passed its transfers on. It now hands them to a peer, by the new
  service `adopt`.
- Of two transfers with one nonce at one node, the later could replace the earlier.
- A peer that always said that it was busy could stop a joiner's download.
- Rot, a bad sector or a failed write left gaps in the block history that nothing reported or repaired, and one lost
  block cut off all older ones. Strangers could strip old blocks of their certificates, or stop their download.
- The runbook's recipes could remove the last copy of a block.
- `kestrel init` left half a home on a full disk. A node that restarted itself could miss a SIGTERM. The alert
  `KestrelFillStalled` did not fire under load.
- After a power cut and rot, a node could not work out a hole of over 1,024 accounts, one whose older accounts had
  different ages, or any but its first 1,024 holes.
- Before a chain's first block, a blank node did not become complete without a quorum. And the warning that too many
  validators have empty disks was never logged by nodes that had all restarted.
- An incomplete node that had missed one block, and could not execute it, counted nothing as held until it had compared its state again.
- A joiner fetched again from a complete peer the accounts that it had from incomplete ones.
- A folder under `data/` that could not be listed ended every start, or kept a validator from voting. It is now set aside.
- Two threads that repaired a damaged cell together could deadlock the store.
