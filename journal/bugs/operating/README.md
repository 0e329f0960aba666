# journal/bugs/operating

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [A node aborted while it ended](bug-abort-at-exit.md). A node that ended while it dialled over QUIC could die of `SIGABRT` in place of giving its exit code.
- [A start that ran out of threads aborted](bug-abort-for-lack-of-threads.md). It ended with tokio's panic "Cannot drop a runtime", or with no message.
- [An addition passed while under f + 1 validators were complete](bug-addition-beside-few-copies.md). P34 has `kestrel validator` refuse any change that leaves so few, but it refused only a removal, or an addition that raises f.
- [An addition counted on a newcomer that the validators could not talk to](bug-addition-counted-an-unreachable-newcomer.md). With one of four down, `validator add` passed and the chain halted at the handover, since a firewall or a wrong clock kept the newcomer from signing.
- [An addition left too few complete validators](bug-addition-left-too-few-copies.md). `kestrel validator add` counted the complete validators only if one was leaving.
- [A backup of an earlier build's home gave advice that could not help](bug-backup-before-the-upgrade.md). `db backup` on a home of `385e602` said to wait for `durable`, and not that the node must be upgraded first.
- [A backup succeeded far below its node's height](bug-backup-ended-below-the-state.md). If the newest blocks were gone with their headers, `db backup` took the rest for all, and exited with 0.
- [A passing error made a backup forget that it lacked the state](bug-backup-forgot-its-retry.md). If its node was wiped while it copied the state, `db backup --follow` raised no height for up to an hour, in silence.
- [A backup hung in silence with its folder](bug-backup-hung-in-silence.md). If its folder stopped answering, `db backup --follow` neither ended nor warned.
- [A backup went on in an empty mount point](bug-backup-into-an-empty-mount-point.md). When its disk was unmounted, `db backup --follow` made the folder again, and raised `height-N` over no state.
- [A backup vouched for a block that its restore refused](bug-backup-kept-a-false-certificate.md). `db backup` said `every block` of a folder with a false certificate, and never mended it.
- [A node ran inside its backup](bug-backup-named-by-a-link.md). If `BACKUP` or `SNAPSHOT` was a symbolic link, such as `latest`, the runbook's `cp` copied the link.
- [A backup needed two files that hold none of its data](bug-backup-needed-its-small-files.md). Without its empty file `readers`, or with one bad byte in its `genesis.json`, a sound backup did not restore.
- [The backup of a node with archives was never mended](bug-backup-of-a-bounded-node-was-never-mended.md). A block that rotted in a backup stayed rotten if the node had left it to its archives.
- [A first backup succeeded although the node had lost all its blocks](bug-backup-of-a-node-without-blocks.md). With `data/chain` empty, as when its disk is not mounted, `db backup` to a new folder took the state of genesis, and exited with 0.
- [A backup passed for complete without the newest blocks](bug-backup-passed-for-complete.md). If a node had lost its newest blocks together with the end of its state, a backup of it succeeded without them and said nothing.
- [A backup counted its retries in blocks, so a halt stopped it for good](bug-backup-retried-by-blocks.md). `db backup --follow` could hold every block of a halted chain, and yet restore only an old height.
- [A backup counted as a copy when it was gone, or of another chain](bug-backup-that-counted-as-a-copy.md). A folder in `backups` is now offered to peers only while it is there, and only below the first block that differs from the node's proven headers.
- [A backup took blocks that it could not read for the end of the chain](bug-backup-took-unread-blocks-for-none.md). With one bad sector in the node's newest file of blocks, `db backup` copied nothing and exited with 0.
- [A bad sector in a seal gave no first backup](bug-bad-seal-gave-no-first-backup.md). A stopped node with one unreadable sector in a seal could not be backed up, although the seal's other half was sound.
- [One bad sector in the node's state ended a backup](bug-bad-sector-ended-a-backup.md). A read error in a piece ended `db backup`, although the folder's own pieces would have done.
- [A log that nobody read froze a validator](bug-blocked-log.md). One thread writes the log from a queue of 4 MiB, which drops and counts what does not fit.
- [Calling off a switch printed a false height](bug-called-off-switch-had-a-height.md). `kestrel validator switch` said "in effect from epoch 5000" of a change that called a switch off.
- [A change that only `441817a2` had signed could halt the chain](bug-change-without-a-notice.md). Its file has no notice, so no validator dialled its newcomer or shut its gate.
- [A check failed with "0 cells and 0 files are damaged"](bug-check-counted-no-damage.md). `db verify` said that if a log of the state was gone.
- [A chain that halted at a change of the set could not be restarted with a checkpoint](bug-checkpoint-at-a-handover.md). A checkpoint could name a set that had signed nothing, and a node that was given it never voted.
- [`validator remove` counted validators that were cut off](bug-cut-off-validators-counted.md). A removal passed its check and halted the chain.
- [One damaged record hid all later blocks without slots](bug-damaged-record-hid-later-blocks.md). If the newest slots were zeros and one of those records was damaged, `db backup` ended below it, and succeeded.
- [One damaged byte in a small file ended every start](bug-damaged-small-files.md). A flipped bit in `identity.json` or in a node's own checkpoint ended every start, and the error advised removing the data.
- [The documents contradicted each other](bug-documents-contradicted-each-other.md). A review of the manual listed 31 places where two statements could not both be true, and this is how each was settled.
- [`safe-to-stop` passed on an earlier release's validator while a change waited](bug-earlier-validator-stopped-before-a-change.md). In a half upgraded network, the gate passed although a key's rotation was final, and the chain halted at the handover.
- [The runbook's command for a checkpoint could keep a node from starting](bug-emptied-checkpoint.md). The runbook redirected `kestrel validator checkpoint` into `checkpoint.json`, which may be the node's own.
- [A failed restore left its blocks, and removed its mark](bug-failed-restore-lost-its-mark.md). If the disk of `data/chain` was away when a restore cleaned up, a validator later started on its blocks as if it had lost nothing.
- [`kestrel validator` called a change final that never happened](bug-false-final-change.md). The command printed `final` if the set looked as the change would have left it.
- [One node could block changes of the set by showing one as pending](bug-false-pending-change.md). `kestrel validator` numbered its change after those that its first node showed as pending.
- [A node that caught up during a halt called the last block new](bug-fetched-block-counted-as-new.md). Only the first block of a process was aged by its timestamp.
- [A change of the set that was final was reported as failed](bug-final-change-reported-as-failed.md). If no node confirmed that it had taken the change, `kestrel validator` ended without a look at the blocks.
- [A first backup of a node with one damaged block restored nothing](bug-first-backup-restored-nothing.md). The command rightly failed, but the folder did not even restore the sound blocks below the damage.
- [A follower never synced the name of its data folder](bug-folder-names-never-synced.md). A node that makes the folder of its state now syncs `data/` and its home.
- [A folder that could not be listed ended every start](bug-folder-that-cannot-be-listed.md). One damaged byte in the list of names of `data/chain`, `data/state` or `data/consensus` ended every start.
- [An upgraded follower kept the old format's number](bug-follower-kept-the-old-format.md). So `385e602` still ran on data that it misreads.
- [A follower's `safe-to-stop` failed during a halt](bug-follower-may-not-stop-in-a-halt.md). The wait ran to its timeout, and said that the node was not in touch.
- [A snapshot of an abandoned history was blamed on the build](bug-foreign-snapshot-blamed-the-build.md). The node ended with "final block 2 is invalid here", and advised checking its build.
- [Two founders could share an address](bug-founders-shared-an-address.md). `kestrel genesis` now refuses two candidates that name the same host and port.
- [Founders with another limit or protocol were never told](bug-founders-with-other-settings.md). Genesis files that differed only in `block_limit` or `protocol` had one chain id, and nothing said why their validators did not meet.
- [`safe-to-stop` overlooked that another validator needed the leaver's lease](bug-gate-overlooked-a-lease.md). A validator now reports a link only while the peer answers its questions, so the gate stays shut beside a liar that shuns one other validator.
- [`kestrel validator` used only one of its nodes](bug-governing-through-one-node.md). Changes, `list` and `checkpoint` went through whichever node answered first.
- [Half a restore passed for a whole state](bug-half-a-restore-called-sound.md). A killed restore could leave a sealed state without half of its accounts, which `db verify` called sound and `db snapshot` copied.
- [After half a restore, a command deleted another disk](bug-half-restore-deleted-another-disk.md). If an old disk was mounted after a restore had been cut short, `db set-aside` deleted its state and blocks.
- [The runbook's check of the history passed on a backup](bug-history-check-passed-on-a-backup.md). "See that the history is safe" passed on nodes that had dropped nearly every block.
- [`init --key --host` advertised a port on which it did not listen](bug-init-advertised-the-wrong-port.md). The founder's ports are now chosen before the advertised address is made.
- [A founder's home could lack its accounts](bug-init-cut-short.md). `kestrel init` now writes `config.toml` last, once the accounts are in place and synced.
- [`init --if-missing` deleted the only copy of a node key](bug-init-deleted-the-only-key.md). `init --if-missing --key` now builds the home around a key that it finds there, and never removes that key.
- [A full disk left half a home](bug-init-on-a-full-disk.md). `kestrel init` left an empty `config.toml` behind, and a second run said to start that node.
- [`join` made a home that never found the chain](bug-join-made-a-home-without-peers.md). `join` follows the handovers from its digest, and saves the addresses that the set has gained as peers.
- [An error showed the first digits of a key](bug-key-digits-in-an-error.md). A file that begins with 64 hex digits is now refused before it is parsed as JSON.
- [The Kubernetes recipe assumed what Kubernetes does not do](bug-kubernetes-recipe.md). An update could halt the chain, a disk's replacement kept the old disk, and a halt cut clients off.
- [A `data/` that could not be listed ended every start](bug-lost-data-folder-ended-every-start.md). The node now sets `data/` itself aside like any other lost folder, and joins with an empty disk.
- [A lost folder took the node off its disk](bug-lost-folder-left-its-disk.md). If `data/state` was a link to a folder that could not be listed, the node renamed the link, and filled the disk of its home.
- [One lost height cost a copy every block below it](bug-lost-height-cost-all-below.md). If a block and its header were both damaged, `db restore --force` and `db backup` left out all lower blocks.
- [`quorum_margin` could be wrong in three ways](bug-margin-could-be-wrong.md). It was slow to miss a closed port among 300, believed two liars on a follower, and could leave out a sound validator in a halt.
- [The margin counted validators that could sign only timeouts](bug-margin-counted-timeouts.md). While no block was proposed, a validator passed for signing however many views went by.
- [A validator rehearses its absence before it may stop](bug-margin-counts-a-liar.md). `safe-to-stop` now passes only once five blocks have become final without that validator, which withholds its `finalize` votes to show it.
- [The margin's alert ended when the margin got worse](bug-margins-alert-ended-below-zero.md). `KestrelNoQuorumMargin` now fires at 0 and below, unless the chain has halted.
- [Two slips in the settings put secrets into the log](bug-mistyped-settings-logged-their-secrets.md). An `upstream` without its brackets showed its password at each restart, and so did an S3 secret that stood under `credentials` in place of a file's name.
- [A node with declared losses was never durable](bug-never-durable-with-lost-blocks.md). With `lost_blocks`, `kestrel wait --for durable` never passed, so "Replace a disk" could not end.
- [No user could restore a home whose key was a mounted secret](bug-nobody-could-restore-beside-a-mounted-key.md). If root owned `node.key` and lent it to the node's group, `db restore` on a new disk refused both that user and root.
- [Another chain's backup showed as fresh](bug-old-chains-backup-showed-as-fresh.md). After a refounding, the old chain's backup showed as under a second old, while the new chain had none.
- [A whole state from long ago counted as a copy](bug-old-state-counted-as-a-copy.md). `validator remove` and `replace` counted every validator that said `complete`, at whatever height.
- [`validator list --ask` called an old state complete](bug-old-state-listed-as-complete.md). If the node that it asks is out of touch, the command now compares each state with the highest that any validator reports, and says that no data should be deleted on its word.
- [The operator's files in a node's folders were moved or deleted](bug-operators-files-taken.md). `db set-aside` and `db reset` took an operator's loose files along, so the recipes then deleted them.
- [A start during an outage dropped a linked disk for good](bug-outage-dropped-a-linked-disk.md). A node that started while a linked disk failed all reads gave that disk up, and did not use it again.
- [A panic when consensus found no file left](bug-panic-with-no-file-left.md). A node that cannot open the files that consensus needs to start now exits with 1, and says which limit to raise.
- [Quotas gave no warning](bug-quotas-gave-no-warning.md). Under a quota of its user or group, a node ran out of room with no warning, and its downloads were not rationed.
- [The recipe for a lost home named a file that a backup may lack](bug-recipe-named-a-missing-checkpoint.md). On a chain with its first set and no trusting period, a backup has no `checkpoint.json`, so the recipe's `init` failed.
- [One refused file ended a node](bug-refused-file-ended-a-node.md). If the disk gave an error of input or output for a new file of the state or the votes, the node exited.
- [A thread that the system refuses ends a node](bug-refused-thread-ends-a-node.md). A running node exits with 1, and names the limit, if it cannot start a thread.
- [`validator remove` passed beside a broken link](bug-removal-beside-a-broken-link.md). With two validators unable to reach each other, the command could remove one that their quorum needed.
- [A removal counted on a validator that had leave to stop](bug-removal-counted-a-leaver.md). With one of seven down, one operator passed `safe-to-stop` and another `validator remove`, and the chain halted at the handover.
- [The recipes that renamed `data/` could delete the live data](bug-renaming-data-deleted-it.md). With a mount point or a link in `data/`, "Replace a disk" and "Restore a backup" ended by deleting the files that the node used.
- [A reset on a full disk, and a snapshot in the wrong folder](bug-reset-on-a-full-disk.md). `kestrel db reset` now writes no file unless the format changes, and no other `db` command makes `data/state`.
- [No command could read the archives](bug-restore-could-not-read-archives.md). Nodes deleted blocks on the archives' word, but neither `db restore` nor `db backup` could get one back from there.
- [A restore took unreadable handovers for none](bug-restore-dropped-the-handovers.md). If a backup's two files of handovers could not be read, `db restore` succeeded without them, and the chain never went on.
- [A restore ignored `history_mb`](bug-restore-ignored-history-mb.md). `db restore` copied the whole history, so a node with archives could not be restored on its own disk.
- [A restore that was killed near its end could not be run again](bug-restore-killed-at-its-end.md). Killed as it removed its marks, `db restore` left a home that neither the node nor another restore would take.
- [A restored validator was called a follower](bug-restored-validator-called-follower.md). `kestrel status` now says `role follower` only if the node is ready, or validators have told it who is signing in the set that it knows.
- [The runbook let a machine go that had the only copy of a handover](bug-retired-with-the-only-handover.md). The runbook now keeps a leaving machine until the new set has built on the old set's last block.
- [A backup vouched for blocks that had rotted](bug-rot-in-old-backups.md). `db backup` said `every block` from the files' tables alone, and never mended a block below its oldest piece.
- [Rot in unused slots failed every backup](bug-rot-in-unused-slots-failed-backups.md). One rotten sector in the table of the newest file of blocks made each `db backup` exit with 1, though it had taken every block.
- [A key's rotation moved the validator's mesh address](bug-rotation-moved-the-mesh-address.md). `kestrel validator replace` now refuses to give a node a new key together with another mesh address, where nothing listens.
- [A rotten last block ended every restore](bug-rotten-last-block-ended-a-restore.md). If a backup's highest block was damaged, only `--abandon-above`, which forks the chain, could name a lower height.
- [`safe-to-stop` passed beside a broken link](bug-safe-to-stop-beside-a-broken-link.md). With two of four validators unable to reach each other, the gate let a third stop, and the chain halted.
- [`safe-to-stop` ignored a change of the set that was final](bug-safe-to-stop-ignored-a-change.md). The gate passed on a follower that the chain would need a few blocks later.
- [After a rollback and a second upgrade, a node called its own state expired](bug-second-upgrade-expired.md). The node preferred a copy of its checkpoint that the earlier build does not renew.
- [`db set-aside` took a backup along](bug-set-aside-took-a-backup.md). If `data/chain` was the root of a disk that also held a backup, "Replace a disk" deleted that backup.
- [A passing shortage of descriptors ended a validator](bug-shortage-of-descriptors.md). If the machine had no descriptor left for a few seconds, a validator exited, and until then its mesh's listener spun.
- [SIGHUP ended a node for good](bug-sighup-ended-a-node.md). It died without a line, and systemd takes that for a clean end.
- [A signature that could not be written destroyed the earlier ones](bug-sign-emptied-its-file.md). `kestrel validator sign` now writes a new file beside the change, syncs it, and renames it.
- [A snapshot that could not catch up counted as a copy](bug-snapshot-counted-as-a-copy.md). A validator whose state is over 30 blocks old no longer counts in `complete_validators`.
- [A snapshot needed hard links](bug-snapshot-needed-hard-links.md). `db snapshot` failed on a file system without hard links.
- [A snapshot took the operator's files](bug-snapshot-took-the-operators-files.md). `db snapshot` copied every loose file of `data/state`, a copy of `node.key` too.
- [`validator checkpoint --stale` could print an old time without a word](bug-stale-checkpoint-not-dated.md). If no node answered for an account within 2 s, the checkpoint kept the time that the command had started from, or took that of the set's first block.
- [Under load, a stalled fill raised no alert](bug-stalled-fill-raised-no-alert.md). `KestrelFillStalled` needed a share of the state that did not change at all for ten minutes.
- [A standby counted itself among the complete validators](bug-standby-counted-as-a-copy.md). With its primary down, a standby gave `complete_validators` as 4 where the validators gave 3.
- [`validator add` counted a standby as a signer](bug-standby-counted-as-a-signer.md). Adding a node that ran with `--standby` halted a chain that had one validator down.
- [A blank standby waited 20 s for votes that it never casts](bug-standby-waited-for-its-votes.md). It fetched no old headers or blocks meanwhile.
- [A starting validator was called a follower](bug-starting-validator-called-follower.md). `kestrel status` said `role follower` of a node that did not know the set yet.
- [A founder could not have its state on a disk of its own](bug-state-on-its-own-disk.md). If `data/state` was a link or a mount point, `init --accounts-file` failed after loading all accounts.
- [A status mixed the height before a jump with the fill after it](bug-status-of-two-heights.md). For the moment in which a jump was being written, the status gave the old height with a `fill` of 0.
- [A stop for the node's own error could hang](bug-stop-for-an-error-hung.md). A node that stopped for an error waited for its disk without limit, so nothing restarted it.
- [A node that restarted itself could miss a request to stop](bug-stop-lost-in-a-restart.md). A SIGTERM or Ctrl-C was forgotten if it came just before the process replaced itself.
- [A stop could hang for good](bug-stop-that-never-ends.md). It waited for a hung sync without limit.
- [The test of a swallowed change failed when a node was held up](bug-swallowed-change-test-race.md). Tests wait while a node refuses `/v1/validators`, and this test passes `--force`.
- [Unfinished requests from one address filled the proxy](bug-unfinished-requests-fill-the-proxy.md). Behind `deploy/nginx.conf`, one address could hold all of nginx's connections.
- [Behind the proxy, one client's unread blocks kept blocks from all others](bug-unread-blocks-behind-the-proxy.md). `deploy/nginx.conf` turned buffering off for every route.
- [Changes of the set counted on addresses that nobody had tried](bug-untried-addresses-halted-a-new-set.md). Validators now also dial the address of a move, and newcomers' probes of each other count.
- [An upgrade went on while the last node was still reading its state](bug-upgrade-outran-the-opening.md). The recipe waited only until the restarted validator voted.
- [`db verify` did not miss the newest files of blocks](bug-verify-missed-the-newest-files.md). Without its newest files of blocks and headers, an archive was called `sound` with `missing 0 blocks`.
- [`vouch` ended a starting node, and needed its passphrase](bug-vouch-opened-the-home.md). The command opened the whole home to see whether a node ran there.
- [`kestrel wait` could judge another node than the home's](bug-wait-judged-another-node.md). With `KESTREL_API` and `KESTREL_HOME` both set, a recipe waited for one node and wiped another.
- [A wait looked only at the first node of a list](bug-wait-looked-at-the-first-node.md). `kestrel wait --api A,B` passed while B was down.
- [A wait passed on another node's word](bug-wait-passed-on-another-node.md). `kestrel wait --home H` believed whichever node had H's API port, so a recipe could go on to delete data while its node was down.
- [One wait passed on more validators of an earlier release than could be spared](bug-wait-passed-on-too-many-old-nodes.md). `wait --for safe-to-stop --api A,B` judged a node of `441817a2` alone, so each counted on the other.
- [A warning that could not be printed aborted the command](bug-warning-on-a-full-disk.md). `kestrel watch` and `kestrel balance` aborted if their first node was down and their log was on a full disk.
- [Zeroed slots made a backup end too low](bug-zeroed-slots-shortened-a-backup.md). If the newest slots of both the blocks and the headers were zeros, `db backup` succeeded without those blocks.

## Replaced

- [The recipe for a declared fork stranded followers](bug-abandoned-checkpoint-stranded-followers.md). A follower that had lost its data kept the checkpoint of an abandoned set, and took every validator for a liar.
- [A check left a seal in a home of `385e602`](bug-check-left-a-seal.md). That build later deleted the seal's run, and this one then reported a damaged file on a sound disk.
- [A node with a snapshot said `complete`, and refused every query](bug-snapshot-complete-but-refusing.md). A node that has a state above height 0 and no block at all no longer says `complete` in its status.
