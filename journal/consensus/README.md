# journal/consensus

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [Knowing that a leader has crashed](absent-leaders.md). Kestrel, and not the engine, decides that a leader is absent: by a closed connection, by 4.5 s of silence, or by a roll call after a view has timed out.
- [A quorum that has forgotten is no evidence](blank-disks.md). A validator that has lost its disk says so when it reports the newest block.
- [One limit on blocks, set by the governors](block-limit.md). A block ends when its time is up, or at a limit that genesis sets and the governors change.
- [Spreading a leader's work](busy-leader.md). A coming leader reads its transfers whenever it is idle, and sends those that its parent cannot spoil before it has executed that parent.
- [Votes to collectors, blocks through relays](collectors.md). In a set of over 20 validators, each vote goes to three collectors, who send the certificate to everyone.
- [Consensus, laid out by job](consensus-layout.md). `consensus` has one folder for each job, and each imports only those below it.
- [Never signing twice after an empty or an old disk](double-signing.md). Every start of a validator assumes that an earlier process cast votes of which the disk knows nothing.
- [More than 65,535 transfers a second](early-blocks.md). On a chain whose limit is 65,535, a block that is full is proposed as soon as it is sealed, from 0.5 s after its parent.
- [Epochs, and following the tip](epochs.md). Consensus watches one input, the node's tip, which is the newest final block that it has verified.
- [The next leader is fed earlier, and does not begin earlier](feeding-the-next-leader.md). Behind a backlog a leader is sent one half of the senders a view before its turn, and the leader before it takes that half last.
- [Four gaps that we could not close](four-gaps-without-a-fix.md). Snapshots with memory, a pause that no clock shows, a violation that no disk records, and chains that once abandoned blocks all stay known issues.
- [A leader's turn behind a backlog](leaders-turn.md). The mempool notes a final block in parts, so a leader goes on choosing meanwhile.
- [What a leader sends, and is sent, on a thin link](leaders-window.md). A leader's window begins at twice the others' blocks.
- [Leases last 4 s in any set](leases-of-one-length.md). A validator renews its leases in rotation, as many each second as tenure needs, and counts on each for 4 s.
- [A mark in memory, and a chain that waits after a reboot](mark-in-memory.md). A validator also notes its votes on a tmpfs, which no image of a disk has.
- [A model check of the signing rule](model-check.md). The rules for when a restarted node may sign and answer are one crate without I/O, `crates/safety`.
- [Telling a newcomer from a wiped validator](newcomers.md). A validator that knows that it has lost no vote is not blank.
- [One key in two processes, and failover](one-key-twice.md). A process signs only while it holds so many of its key's connections that no other can have a quorum.
- [One block a second](pacing.md). Each validator keeps its own schedule of one block a second, from when it first saw each height.
- [Proof of conflicting votes](proof-of-conflicting-votes.md). A node verifies two votes of one validator that contradict each other, and keeps them in its home.
- [Blocks follow the quorum's pace, and nobody's word](quorums-pace.md). A block's size falls by a tenth after each proposal that took the quorum over 0.85 s, and rises after each other.
- [An incomplete validator rests in a small set too](resting-in-a-small-set.md). In a set of up to 20, an incomplete validator lets its turns go while 2f others are complete and signing, and a quorum signs without it.
- [A node notices that its data is a copy](restored-data.md). Each start records the birth time of a new file beside the blocks, and of one beside the votes.
- [A second reading of the relays, the early review and the store's deltas](second-reading.md). A reviewer who had written none of it read the code of collectors and relays, witnesses by name, the first store's deltas and the rate limits.
- [What is chosen at once goes in several slices](several-slices-at-once.md). In a set of over 60, a leader cuts a slice whose relays would each have to send over 12.5 MB, as far as it has slices to spare.
- [One guard for every signature](signing-guard.md). The rule for signing sits where the key is.
- [A slower validator still votes](slow-votes.md). A validator that is slower than the quorum still casts its vote.
- [Streaming the block](streaming.md). The leader sends its transfers in signed slices while it builds, and validators read and execute beside it.
- [Terms: a home that was replaced does not sign again](terms.md). Each home signs under a term.
- [What each of 300 validators does for a block of 15,000 transfers](three-hundred-at-full-load.md). We worked out what each of 300 validators sends and computes for a block of 15,000 transfers.
- [Timestamps, and a review that always ends](timestamps.md). A validator's clock may delay its first vote on a block, but nothing after that.
- [Our own runtime for the engine, and votes in one mirrored log](vote-log.md). The node implements commonware's runtime traits itself.
- [Every vote says where its time went](vote-stages.md). From its first sight until the vote, a proposal is in exactly one stage at a time, such as waiting for pieces or hashing.
- [What a disk vouches for](what-a-disk-vouches-for.md). A disk vouches for its key in a validator set only if its node was there when that set began, or has voted in it since.
- [Votes widen by steps](widening-votes.md). A vote that gets no certificate goes to 3, 10, 30, 90 and so on, after 0, 0.5, 1.25, 2.75 and 5.75 s.

## Replaced

- [One rule for a block's size](block-size-rule.md). Each of the last four proposals suggests a size: its own size, scaled by how soon it arrived, was executed and was notarized.
- [How large a block to propose](block-size.md). A leader limits its block to what it can execute in good time, leaves out the parent block's transfers, and halves the limit whenever the chain stalls.
- [A header that names an earlier root](earlier-root.md). A block's header names the state root after its own transfers.
- [Flow control for blocks](flow-control.md). Each validator tells the coming leaders how many transfers it can vote on in half a second, and they keep to the least.
- [The leader reads ahead](reading-ahead.md). A leader reads the accounts of waiting transfers from two turns before its own.
- [A leader reads before its turn, also while it votes](reading-before-the-turn.md). A complete node reads what it has been sent for its turn at once, two batches at a time, and no longer only when no block is being worked on.
- [Draining a backlog at the slowest validator's pace](slow-start.md). A block may hold three times the mean of the recent blocks, and more only while every vote comes early.
