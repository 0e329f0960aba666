# journal/bugs/chain

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [256 addresses took all places for polls](bug-256-addresses-took-all-places-for-polls.md). A caller that finds every place taken now stands in line for a later poll.
- [One use of `acceptExpired` made a retired set trusted for another period](bug-accepting-once-lasted-a-period.md). The waiver is kept apart from the date, and is never saved.
- [A bad sector in the archive was never repaired, and could end every start](bug-bad-sector-in-the-archive.md). Only a wrong checksum made a block count as missing, but a failing disk returns an error and no wrong bytes.
- [A set's last block was archived before its handover](bug-block-archived-before-its-handover.md). A few seconds of failed syncs at a change of the set, and then a restart, halted the chain for good with no disk lost.
- [Blocks dropped at the opening: no bug](bug-blocks-dropped-at-the-opening.md). A review of the code suspected that a restart deletes blocks that proofs still need.
- [A checkpoint was believed without a checksum](bug-checkpoint-believed-without-a-checksum.md). If a node's own checkpoint was damaged in both of its files, the one without a checksum was believed.
- [A handover dated a century ahead made a checkpoint that never expired](bug-checkpoint-dated-ahead.md). Every timestamp is bounded where it enters `Trust`, and a checkpoint that is dated far ahead is refused.
- [A command with `--home` believed founders that the home knew to be retired](bug-command-believed-retired-founders.md). Commands choose their trust by the same function as the node, and read its saved handovers too.
- [A damaged `undecided` was read as no mark](bug-damaged-mark-of-an-undecided-block.md). A validator whose file `chain/undecided` had rotted forgot that it had voted for its set's last block.
- [Blocks were deleted for a bucket from which none could be served](bug-deleted-for-a-bucket-that-served-nothing.md). A server that ignores `Range` passed the check before a deletion, but gave no block to a client or to a new archive.
- [One failed write left a follower with a hole that it did not report](bug-failed-write-of-a-block.md). A block whose write had failed counted as held while it was in memory, and then left the memory unnoticed.
- [A file of another fork overruled the headers](bug-file-of-a-fork-overruled-the-headers.md). A node whose newest file of blocks came from an abandoned fork served those blocks until a peer exposed them.
- [The first node locked the others out of a shared folder](bug-first-node-closed-a-shared-archive.md). Under the unit's umask, the first node made the chain's subfolder private, and nodes with other user numbers could not use the archive.
- [Full archives gave peers no old block](bug-full-archives-gave-peers-nothing.md). While its archives refused writes, a node offered its peers none of their blocks, and a follower advised declaring them lost.
- [On a full disk, `history_blocks` no longer freed room](bug-full-disk-kept-old-blocks.md). The fix for missed blocks moved the deletion of old blocks behind the store's first write, which ends a start on a full disk.
- [A full disk could prove no old block, and so deleted none](bug-full-disk-proved-no-old-block.md). True headers that find no room now stay in memory until there is some, so a node compares its old blocks with the archives and deletes them.
- [In a halt, the newest blocks never reached the archives](bug-halt-left-blocks-unarchived.md). Up to 48 final blocks stayed out of the archives for as long as the chain stood still.
- [Headers were not read from the archives](bug-headers-were-not-read-from-archives.md). If every node lost a file of headers, blocks that two archives had were refused, and no node was ready.
- [A hidden final block made old answers pass for current ones](bug-hidden-finality.md). A validator vouches for its tip only if no block above it can be final on its own vote, whether this process cast that vote or an earlier one.
- [A stranger served history without its certificates](bug-history-without-certificates.md). A peer could pass on the true old blocks and leave out their certificates.
- [A hole in a new archive passed for its usual lag](bug-hole-passed-for-lag.md). The runbook's sign that a new archive is full showed although a block was only in the old one.
- [An incomplete node could not free its full disk](bug-incomplete-node-on-a-full-disk.md). `history_blocks` freed nothing on such a node, so it exited at each start.
- [After a power cut, the index of transfers came back late](bug-index-after-a-power-cut.md). The files of the index were never synced, so a power cut could take many of them, and making them again took longer than the 5 s that are promised.
- [An earlier chain's index hid final transfers](bug-index-of-another-chain-believed.md). A node gave 404 for a final transfer, and `searched` covered its block.
- [On busy cores, a restarted node was slow to find its transfers again](bug-index-on-busy-cores.md). After a start, the first 128 blocks that the index lacks are indexed at the priority of answers.
- [A keeper on an archive's server counted as a second place](bug-keeper-on-an-archives-server.md). With a keeper and a bucket on one machine, every validator was ready while old blocks were on that machine alone.
- [A height whose state was kept was called `gone`](bug-kept-height-called-gone.md). Its proof needs a certificate, which went with the block when `history_blocks` was below `retain_blocks`.
- [Anyone could sign for the address of all zeros](bug-keys-of-small-order.md). One fixed signature holds for each of 14 addresses, so a stranger could spend from them, or govern as one.
- [Five strangers stopped a follower's download of old blocks](bug-liars-in-turn.md). Five followers that sent junk in turn kept a follower from ever asking a validator for old blocks.
- [The log showed a secret that S3 had quoted](bug-log-quoted-an-s3-secret.md). With the two halves of the credentials swapped, the log had most of the secret.
- [A statement waited for ever for blocks that were declared lost](bug-lost-blocks-held-up-statements.md). A ready index never gave the default statement of an older account with under 50 payments since the lost blocks.
- [A lost folder took the mark of a safety violation with it](bug-lost-folder-took-the-mark.md). A node that set aside a `data/` or `data/chain` that it could not list started again, although it had stopped over a violation.
- [A missing folder of blocks cleared the mark of a safety violation](bug-missing-folder-took-the-mark.md). A node that had stopped over a violation started again if `data/chain` was gone or empty, as when its disk is not mounted.
- [A node from a checkpoint said that there were no earlier handovers](bug-no-earlier-handovers.md). It answered with an empty list, so a client with an older checkpoint could verify none of its answers and called it a liar.
- [A node answered as current after a suspension](bug-old-answer-after-suspension.md). Its lease was counted on a clock that stops with the machine.
- [A retired set's blocks were refused after each start](bug-old-blocks-refused-after-a-start.md). They were a 503 until the walk through the headers reached them, which takes 5 to 7 minutes for a year.
- [One flipped bit hid that the blocks were another chain's](bug-one-bit-hid-another-chain.md). A start looked only at the first header, and passed if that was unreadable.
- [One unreadable object ended an archive](bug-one-object-ended-an-archive.md). If a server answered one object with an error, nobody wrote it again, the archive counted as down for good, and no node deleted anything more.
- [One server under two names counted as two archives](bug-one-server-counted-twice.md). Nodes deleted their blocks beside two buckets of one server, if one entry named it `localhost` and the other `127.0.0.1`.
- [Two seconds of read errors hid every block of the newest file](bug-outage-emptied-the-archive.md). A write that met a read error copied the file's readable blocks to a new file, and in an outage there were none.
- [An object without its lost blocks passed for whole](bug-partial-object-passed-for-whole.md). After `lost_blocks`, nodes wrote the object at the border without those blocks, under the usual name.
- [A slow fetch of the past handovers started again from nothing](bug-past-handovers-start-again.md). A node that starts from a checkpoint threw away the earlier handovers that it had verified, every 30 s and whenever a call failed.
- [`history_blocks` deleted blocks that a power cut made the state need again](bug-pruned-before-the-state-was-synced.md). A node kept the blocks above its state as written, and not as synced.
- [Read errors at a start gave a tip below the checkpoint](bug-read-errors-gave-a-tip-below-the-checkpoint.md). Once its disk worked again, a node took its newest block for the tip, although only a retired set had signed it.
- [A change that was final was reported as refused](bug-refused-change-was-final.md). The command took `invalid_change` as proof that no node had the change.
- [A refused mark let the next start serve a forgery](bug-refused-mark-of-a-violation.md). If the disk refused the mark of a safety violation, the node exited, and whatever restarted it had it serve the false blocks again.
- [`history_blocks` never deleted a replaced file of blocks](bug-replaced-files-never-pruned.md). A file of 1,024 blocks that had a bad sector stayed on the disk for ever, however short the history was.
- [A reply that ended in junk made unwritten blocks count as held](bug-reply-that-ends-in-junk.md). The good blocks of a reply were kept in memory before its last record was checked.
- [An empty subfolder or a reset cleared the mark of a safety violation](bug-reset-or-subfolder-took-the-mark.md). A node that had lost `data/chain` started again if an empty `voted/` was left there, or if `db reset` had set its state aside.
- [An old balance passed for recent on the poll of a retired set](bug-retired-sets-poll.md). Validators that were cut off at their set's last block still attested that nothing came after it.
- [A rollback of all nodes hid the neighbours of lost blocks](bug-rollback-hid-partial-objects.md). `d595354a` passes over an archive's partial objects, so after all nodes had gone back to it at once, none gave the twelve blocks beside a declared loss.
- [Rot in an old block was never noticed](bug-rot-in-old-blocks.md). Nothing read an old block again, so a damaged one was lost with the other copy while every check passed.
- [The runbook let the last copy of a block be removed](bug-runbook-removes-last-block.md). The runbook took a node that serves block 1 to hold the whole history, and its recipe for a new disk did not ask about history at all.
- [An archive that never answered was presumed full for ever](bug-silent-archive-presumed-full.md). A node whose archives were away from its start never fetched old blocks, although its peers had them.
- [Whoever carried a candidate's file could take the seat](bug-stolen-seat.md). Anyone could put its own vote key under a real node's name, and no command showed it.
- [A stop passed for clean after a sync that hung](bug-stop-after-a-hung-sync.md). A stop waits for every write of the archive that is under way.
- [A stop passed for clean though the archive had refused a block](bug-stop-hid-a-refused-block.md). A node that is asked to stop exits with 1 if its archive has refused a block that it had shown as final, and still lacks it.
- [Subvolumes of a node's own disk counted as two archives](bug-subvolumes-counted-as-disks.md). On btrfs, two mount points whose disks were not mounted passed for two independent archives, and the node deleted its blocks.
- [A file with 65,536 governors aborted the command](bug-too-many-governors-aborted.md). A list that was read from JSON could be too long for its encoding, whose length has 16 bits.
- [A wiped node ignored its checkpoint, and believed retired founders](bug-wiped-node-ignored-its-checkpoint.md). The latest validator set that a home knows always wins, whatever the dates are.
- [A wrong clock overwrote the date of a node's own checkpoint](bug-wrong-clock-redated-the-checkpoint.md). The date never goes back, and goes forward only as far as the blocks or the time since the start agree.

## Replaced

- [One lost block cut off all older history](bug-below-a-lost-block.md). Replaced by header-file.
- [A follower was current on abandoned blocks](bug-follower-current-on-abandoned-blocks.md). A follower that missed `--abandon-above` said `ready`, and answered from the abandoned history.
- [A node with the fill off kept forged handovers](bug-forged-handovers-with-the-fill-off.md). Every node now compares its handovers with those of its peers, whether or not its state is complete.
- [Three ways round the checks of a forged history](bug-forgery-past-the-checks.md). Replaced by header-file.
- [A node that had stopped over a forgery served it again at each start](bug-forgery-served-at-each-start.md). A node that finds a safety violation now marks its disk, and exits with 3 at every start until the operator deletes the mark.
- [The history took the room that the state needed](bug-history-took-the-room-of-the-state.md). While its state is incomplete, a node now fetches old blocks only until half of the free room is gone.
- [A validator or standby was current on abandoned blocks](bug-member-current-on-abandoned-blocks.md). The check that stops a follower left out nodes whose key is in the set, and tips that had just moved.
- [A complete validator waited for blocks that had been dropped](bug-missed-blocks-dropped.md). A validator whose replay fails now jumps once others are further on, and it fetches the blocks that its state needs whatever `history_blocks` says.
- [A node fetched no old blocks while nobody supplied the state](bug-no-history-while-the-state-is-lost.md). A node whose fill has gained nothing for 20 s now fetches and checks its history, and stops as soon as the fill moves again.
- [A node answers from an old height after a pause that no clock shows](bug-old-answer-after-a-hidden-pause.md). Open.
- [A follower that was paused was current on an abandoned block](bug-paused-follower-current-on-an-abandoned-block.md). A follower that was paused or cut off during `--abandon-above`, and came back as the new chain stood at its own height, answered from its abandoned block.
- [Rot in an empty slot passed for a block](bug-rot-in-an-empty-slot.md). A slot of the archive in which only one byte is set now counts as empty.
- [Three things that retired keys can still do](bug-what-retired-keys-can-still-do.md). Replaced by header-file.
