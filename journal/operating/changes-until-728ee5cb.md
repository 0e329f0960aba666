# Fixes until `728ee5cb`

This is the changelog's list of fixes as it stood at `728ee5cb`, which it no longer carries. [The list before it](changes-until-07caa5fc.md) ends at `07caa5fc`.
Some lines name commands that have since been removed, such as `--abandon-above`.

- A backlog or an overload kept joiners off duty. Leaders now hold blocks back for them, once they are upgraded.
- On thin links, leaders sent more than their links carried, and views failed.
- A copy of a validator's pass counted for ever. One validator could pin 680 MB by QUIC, and send datagrams without limit.
- 256 addresses could take all of a node's places for polls.
- Calls stayed with the old node when a validator's proxy moved and kept its connections.
- Replacing machines in turn by `/health/ready` could erase old blocks from every disk.
- `safe-to-wipe` counted second addresses, blocks that were about to be dropped, unread rot and false claims as copies, and overlooked the node's unproven blocks.
- One address could use up what a node allows for junk, for queries and for adoption, and so stop another's payments or queries.
- Behind a proxy, one client's stalled uploads stopped all others. A client that read a large block slowly was cut off.
- A sender's next nonce was refused while its later ones filled the mempool.
- A node that caught up during a halt called the last block new.
- Behind a balancer, a paused node timed out TypeScript's calls, and cut-off ones could get every submission, or every request for a block.
- After `--abandon-above`, the libraries never settled a payment that the new chain had paid below its `unusedAt`.
- After two kills, `send --resume ID` could give an equal payment's receipt. It now asks for the ticket.
- The runbook's check of the history passed on a folder of backups. It is now `kestrel wait --for history`.
- A joiner's vote does not wait for stalled peers if its own disk has the paths. In `kestrel-trie`, `get` finds the keys of a bundle.
- A leader loses no turn to a late block at an epoch's end, or to transfers that are final already. A validator whose port drops calls gets its links in seconds.
- A node says so if validators' genesis has another `protocol` or `block_limit`, and exits if a quorum's has. It also warns if UDP is blocked.
- A long halt ends when a slow disk recovers or withheld votes come. A validator returns to one sooner, and liars add fewer views to it.
- A chain goes on by itself if its last block is a handover, and validators have a checkpoint of the set after it.
- `kestrel validator` counted cut-off validators and standbys as signers, and `safe-to-stop` ignored a final change of the set and broken links between other validators. Each could halt the chain.
- `quorum_margin` was slow to miss a closed port in a large set, and two liars could falsify a follower's.
- On Kubernetes, an update could halt the chain, the recipe for a disk kept the old one, and clients had no pod during a halt.
- With an account fee, a sound backup could fail to restore, and sound pieces to roll. Existing backups need no change.
- Pieces that lay on more disks than a working set has were never put together.
- A folder in `backups` gave no headers or handovers, stalled clients while it hung, made a block `gone` after a read error, and had its certificates served unchecked.
- A file of another chain's blocks counted as the history. If a node has had one, delete its `data/index` while it is stopped.
- Sound blocks below the highest 256 gaps of a peer were never fetched.
- A returning node could fill its disk with old blocks, and then not start.
- A lost file or a slow disk hid sound pieces from peers, and a line of payments could make a roll many times as long.
- `db set-aside` and `db reset` took the operator's own files in the folders of `data/`, and each start deleted those in `data/index`.
- `db verify` did not save the end of the state's log, or unsealed cells, if only the page cache still had them.
- `/health/ready` counted other validators' unread rot as copies. A validator that is still filling now waits for them to read their disks, which takes minutes for a large state.
- Two operators could pass `safe-to-stop` or `safe-to-wipe` at once. A node that has passed now counts as gone for 30 s, even if it crashes and restarts.
- `safe-to-stop` never passed on a follower during a halt, nor `safe-to-wipe` on a validator whose old blocks followers keep. Name those under `keepers`.
- `kestrel wait --api A,B` looked only at A, and passed `safe-to-stop` while a final change waited.
- A change of the validators and a `safe-to-stop` could both pass, and halt the chain. They now take turns, so a change may wait 45 s.
- `db backup` on a home of `385e602` did not say that the node must be upgraded first.
- `db backup` left out the newest blocks if their slots had become zeros, and succeeded although the blocks ended far below the state.
- `kestrel validator` counted on a newcomer that the validators could not reach, or whose clock was hours off, and so halted the chain.
- A standby counted itself in `complete_validators`, which is now null there. A blank one waited 20 s before it fetched the history.
- A start that ran out of threads could abort, and a client that sent a huge body could not read its refusal.
- A safety violation was forgotten if `data/chain` refused its mark or was lost. After read errors at a start, a node could take a tip from below its checkpoint.
- A node ended if its disk refused new files for a moment, and refused a retired set's blocks for minutes after each start.
- `db verify` reported "0 files" for a missing log, and left a seal in a home of `385e602` that later passed for damage. A snapshot of an abandoned history was blamed on the build.
- A node believed its damaged `checkpoint.json`, served a file of blocks from another fork, and forgot a safety violation whose mark the disk refused.
- Zeros in a large file of the state or the votes could hide its rest, and a file that had grown by junk was read whole.
- A damaged `genesis.json`, `readers`, seal or highest block stopped a backup or a restore, and `db snapshot` needed hard links and took the operator's files.
- A `data/` that could not be listed ended every start, and a lost folder behind a link was made anew on the wrong disk.
- A passing lack of descriptors ended a validator, a stop for an error could hang, and quotas gave no warning.
- `kestrel wait` and `validator promote` believed any node on the home's port. The status now has `mesh_key`.
- A node with `lost_blocks` was never `durable`.
- One cell that was lost everywhere could keep all other accounts from being rebuilt.
- `history_blocks` freed nothing on an incomplete node's full disk, even beside complete validators.
- A bad sector at the end of the state's log ended the node.
- With an account fee, a piece could not be rolled over more than about 28 blocks of `385e602`.
- On a file system without direct reads, a check for rot destroyed the cached copy that could have mended it.
- A peer that dripped state could end a roll halfway, and the next began only after ten times as long.
- A node whose roll had just made it complete could jump over the one block that it lacked, and so became incomplete again.
- A fast fill or a roll could run the disk full, and a fill that waited for room asked for a restore.
- A peer that only claimed to have pieces could inflate a slow joiner's memory.
- With the fill off, one rotten byte could make a node delete the blocks that its copy of the state needed.
- A folder of another chain or of an abandoned fork in `backups` hid the state in the sound ones.
- A backup could stop advancing in silence: during a halt, after a wipe of its node, over a bad sector, or without its disk. It now fails while it is behind
  its node, and `--follow` ends after ten such minutes, so run that as a service that restarts.
- The recipes that renamed `data/` could delete live data if a folder in it was a mount point or a link. In scripts, use `kestrel db set-aside`
  and `put-back` instead. `init --accounts-file` now works with such a `data/state`.
- After `--abandon-above`, a follower could be stranded by its checkpoint. Every other node must drop that. A follower, standby or validator that was missed answered from the abandoned blocks, and now refuses.
- `db backup` called a block with a false certificate sound, and did not mend it.
- A restore could drop the handovers or all blocks below a damaged one, and could leave data without its mark. After one that was cut short, the next could delete a disk that had been mounted since.
- `db verify` called half a restore sound, and an archive without its newest file or its handovers. It now fails on a used home whose state is a much newer snapshot too.
- A stray quotation mark could drop a row of a payroll, a list of addresses or a genesis. Such a file is now refused with its line.
  So is one in which a comma may have cut an amount, as `1,500` to 1. `--addresses-file` reads any table that `--csv` does.
- A path that passed QUIC's handshake but not a block, or that dropped the mesh's large packets, all but halted the chain.
- Nodes kept calling the machine that a name had left, a standby never called its primary, and nobody fetched from a standby.
- `init --key --host` could advertise the wrong port, and `join` could make a home with no live peer.
- A wiped node, and a command that was given a home, could believe validators that the home knew to be retired.
- A wrong clock, a handover's timestamp or one use of `acceptExpired` could change the date of a checkpoint.
- A running node's copy, a backup of hard links, old data that was moved back, a failed `stat` or a log of votes without its end could pass for a good disk.
  To begin the same chain again in a home, now remove `trust/` along with `data/`.
- A killed `kestrel send` could pay twice beside a waiting command, and its errors could pass off another payment as its own or call a paid payroll unsent.
  It now prints a `ticket` line, which `--resume` takes like the id, also after later payments. Programs should resume by the ticket, which no equal payment shares.
- `send` could pay a part of a saved payroll without the funds for all, forget an outcome on a full disk, or call an abandoned payment final (see `--accept-abandoned`). Copies of a key with one `--record` did not take turns.
- After `--abandon-above`, `send` believed the key's record, and could so pay a `--once` file and its copy both.
- A paid transfer could later be called `dropped`, a final change of the set refused, and a funded payment unfunded.
- The clients could stall or fail behind a load balancer, beside one node that was slow or full, or with a wrong clock. One reply or change file could abort them.
- One payment whose block was dropped left others open whose blocks are kept.
- A failover could sign conflicting votes after a cut in one direction, and a former primary passed for a good disk. A promotion now takes about 6 s.
- A process that could not sign kept its twin from signing, and a passing read error could halt the chain.
- A node answered from an old height after its machine had been suspended.
- Two processes with one key could both sign after a peer's restart, a suspension or a reset of connections, and a standby's primary beside one liar. A halted chain now waits until a validator that it needs has run for 5.25 s, or 12.1 s among 300.
- A failover could not end a halt in which another validator had restarted, or which a primary's hung disk had caused. If the restarted validator runs `441817a2`, still point the primary's name at the standby.
- `quorum_margin` counted validators that could sign only timeouts, and `kestrel validator` ignored broken links.
- Without birth times, as on NFS, `chown -R` made a disk count as lost. A failed sync of copied data was only a warning, and a damaged `chain/undecided` was ignored.
- A home passed for a good disk, or a newcomer's, with another validator's key in it. A new `node.key` now counts as a lost disk until it has voted.
- A snapshot of `data/`, or an old disk of votes, went unnoticed beside a current home, also after a start on an empty disk, or if it lacked only the last votes. If `data/` has a disk of its own, each vote now waits for a sync of the home's disk too, and the warning `slow_home` says if that is slow.
- With `history_blocks` below `retain_blocks`, a kept height was called `gone` if a proof was asked for.
- A file that damage had lengthened aborted every start, and an upgraded follower kept the old format's number.
- SIGHUP ended a node, and a stop could hang for good. A stop now gives up after 28 s, with exit code 1.
- Copied backups, wiped validators that passed for newcomers, damaged votes or a fast clock could fork the chain.
- Rot, read errors, power cuts or a liar could lose accounts and final blocks that the disks together still had.
- On a full disk, `history_blocks` could delete blocks that an incomplete node needed to recover its state.
- Nodes could give old answers as current, and retired keys could forge a deposit, a balance or a receipt.
- A copy of a `--once` file could pay twice with another record of the key. An earlier release's file that lost its nonce is now refused if an equal payment followed.
- A locked folder, or a payment whose block no node gave, could hold up `send` for good.
- The TypeScript client timed itself out under many calls at once, also behind the shipped nginx. Chromium kept a `gone` for ever.
- The exchange's program missed deposits to addresses that it had not loaded. Copy it anew.
- Payrolls and genesis files refused amounts such as `750.00` and `1 500`.
- `send` and both libraries could settle a payment by an abandoned block, and `transfer` and watches took one beside a good node. A paid `--once` file could fail beside a node that was down or cut off.
- Behind a balancer, `send --once` could call an abandoned payment final, and old blocks could stay unverified. A long list failed beside a node that was down.
- The exchange's program credited a deposit twice after `--abandon-above`. Payrolls paid `1,500` as 1 beside a column of signs or dates.
- A sender's next nonce evicted accepted transfers from a full mempool. A payment by an earlier release made `send` forget its tickets.
- A payment could not be settled from a later checkpoint once its own set had expired, nor at all by the two libraries.
- `transfer --home` and `balance --stale --home` failed on a chain that had halted on a set's last block.
- Behind a balancer, clients and `join` could keep asking a cut-off node for handovers. Several TypeScript clients at one address flooded a proxy.
- `watch` and `kestrel transfer` could not read blocks from before their checkpoint. `send` now exits with 2 for an address that anyone can spend from.
- Clients stalled on dripped handovers, on slow links, and on lists that outlast their height or come from an incomplete node. They blamed honest nodes for wrong clocks.
- Behind a balancer, clients could give up the good connection and keep a bad one, and a command ended if its first request failed.
- A node that had missed blocks called final transfers `pending` or `parked`. It now refuses.
- An address's reads could hold up its batches, and one address could take all fetches for queries.
- Some clients shared one part of the limits behind the shipped nginx. Install `deploy/nginx.conf` anew.
- `kestrel send` could pay twice, or report equal payments as paid when only one was.
- A crash at a change of the set, a long halt, a key's rotation or a thin link could halt the chain for good.
- One stranger could crash a validator, stop a fill, or keep a sender out of every block.
- A slow name server, a blocked log or a path that drops large packets could keep a node off duty.
- A node that ended while it dialled a peer could abort, and so give the wrong exit code.
- A node that mended its state from damaged peers fetched the same changes several times.
- A fill that outgrew its disk stopped the node at once.
- `send` took a hidden block for abandoned, and after `--abandon-above` could call unpaid rows paid, or pay twice. After an abandonment it now waits for up to 120 blocks, unless it has `--accept-abandoned`. The Rust client's `Verified` has a new field, `block`.
- Payrolls paid `12,50 EUR` as 12 and `$1,500` as 500. `send` could not lock a key on NFS.
- One faulty validator could slow the chain by asking for random paths, and any peer could have forged batches checked without end.
- Under protocol 1, nodes parked a valid payment to an empty account if its sender did not hold the account fee.
- Under protocol 1, validators voted for a block that spent from a key of small order.
- A faulty leader could make a joiner fetch the paths of a full block of junk in every turn, and on after its view had failed. It could also have that junk relayed to all without proposing it.
- As a fill reached its speed, it could overflow the link and make a vote late.
- Over twelve near peers that sent right data late could make every vote of a joiner late. One that only said it was busy could have a slow joiner list all that it lacks.
- After a jump over one block whose paths came late, a node counted nothing as held until it had compared all with a peer.

## All steps of an upgrade from a build before `728ee5cb`

- Upgrade a node while it is complete, or while others are. Its first start seals the state, makes the files of headers,
  and moves `data/` to format 3, which earlier builds refuse. A state in the middle of a rewind is refused untouched:
  run the earlier build until the folder that the error names has gone.
- `verify_block`, `verify_account` and their like in TypeScript refuse a set that their `Trust` knows to be retired. Ask the client for such heights.
- Accepting an expired checkpoint no longer renews it, and an older `checkpoint` in the settings no longer overrules `trust/`.
- Open the mesh port and the state port for UDP too. Validators then [use QUIC](../../docs/network.md#quic-between-validators), which
  makes up lost packets from parity. Without that they stay on TCP.
- The mesh and the state port now listen on IPv6 too, so check that your firewall covers both. A `config.toml` that names `0.0.0.0` keeps that.
- [`/health/ready`](../../docs/api.md#health) also waits for a validator's first vote, and for scarce state and history, with the fill on or off.
  A load balancer that only wants to know whether a node answers should read `ready` in `/v1/status`.
- If a node's status shows `lost_blocks`, it will fail that route until you [declare them lost](../../docs/disasters.md#when-no-peer-has-a-block) or give it `history_blocks`.
- On Kubernetes, run `kubectl delete statefulset kestrel --cascade=orphan` before you apply the new file. Pods are now [updated by a recipe](../../docs/runbook.md#run-on-kubernetes).
- `kestrel db reset` refuses unless f + 1 validators hold the whole state. Add `--force` to scripts that run it on a stopped chain.
- A validator whose `data/` is a copy counts as having lost its disk until it votes, so copy validators to new disks one at a time.
- A home with a new key has a small `data/` from the start. Move that to another disk before you link to it.
- `init` has a founder listen on the ports that the genesis names. If a router forwards those to 9001 and 9002, add `--base-port 9000`.
- A new chain needs f + 1 founders that have loaded the accounts, unless `testnet` made it.
- With `--account-fee`, `genesis` and `testnet` refuse accounts with a balance of 0. Give each a balance of 1. On an older chain, the first payment
  to such an account costs that fee from protocol 2 on, so that a lost state can always be rebuilt, and its sender must hold the fee even before. Pay them before the switch, [apart from new accounts](../../docs/api.md#fees), or upgrade the payers' clients, whose `cost` leaves it out.
- If every node has lost a block of a retired set, [pin the one below it](../../docs/disasters.md#when-no-peer-has-a-block).
- `repair_patience_s` and `assured_load` in the config are ignored, and `kestrel testnet` has lost the flags for them.
- A backlog now fills blocks to the chain's limit, which is 40,000 on a chain that began with protocol 1. After the switch,
  [set it to suit the machines](../../docs/runbook.md#change-the-limit-on-blocks). Upgrade the clients before that.
- `kestrel-trie` has lost `reserve_after_update` (drop the call), `gather_to_update` (use `Paths::gather`) and
  `HashingBuilder::push`. For `HashingBuilder::join`, call `push_branch` before the children. `Forest::node` is now `Forest::tree`. In `kestrel-store`, `prove_without_reading(keys)` is now `prove_with(keys, Reads::None)`. In `kestrel-sync`, `suspend_fill(true)` is now `room().allow(0)`.
  `Queries::get` and `Syncer::sample` take who asks (pass `None`), and beyond the rate of cold keys the error is `OverShare`.
- After a change of the set on `385e602`, let the chain make blocks before you upgrade. Have the governors sign open changes again with this release.
- In scripts, replace the renaming of `data/` by [`kestrel db set-aside`](../../docs/runbook.md#replace-a-disk), and run `db backup --follow` as a service that restarts. To begin a chain again in a home, remove `trust/` along with `data/`.
- If a node has ever had a file of another chain's blocks, delete its `data/index` while it is stopped.
