# Attacking changes of the set, upgrades and recovery

> **Partly replaced.** For lost or damaged state, see [One way to recover](one-way-to-recover.md).

- **Decision.** A hostile review broke a promise in four ways, and found three smaller defects. All seven are
  fixed. In each of the four, an honest node acted as if others knew or held what only a faulty or lost validator did.
- **Main figure.** After a power cut and the loss of one disk in four, the accounts of one block were lost for ever, and
  81% of queries were refused. The same network is now complete again within 6 s.
- **Status.** Current. [Some weaknesses remain](#what-remains).

The runs had real processes on emulated links, on one shared machine of 32 cores with a load average of 60 to 90. Each was
made once unless it says otherwise. A validator is *complete* if it holds the whole state. To *jump* is to move to the
newest state root without executing the blocks in between.

| Attack | Liars | Before | Now | Kept as | Commit |
|---|---|---|---|---|---|
| The last complete validator returns after a power cut | None | Part of the state was lost | It executes the blocks | `faults/last-complete-node-returns` | `e9d755b` |
| Only the last of several final blocks is shown | 1 of 4 | A final block was lost | Its voters archive it | `faults/hidden-blocks`, and a test of consensus | `5cec919` |
| The end of a set is hidden from its members | 1 of 4 | 1,934 answers, up to 41 s old | None later than 3.1 s after the end | `faults/hidden-handover` | `9df154f`, `7025a55` |
| A peer always says that it is busy | One peer | A fill stood at 38% after 60 s (simulated) | It completes in 1.7 s | A test of `sync` | `d634834` |
| A validator's node swallows its own removal | One node | The command succeeded | It fails, and says why | A test of the command | `263e247` |
| Governors send a change as they are replaced | The old governors | The node kept it | It is refused | A test of the mempool | `2895aad` |
| They send a copy of their successors' change | The same | A leader kept theirs in its place | It keeps the good one | The same | `2895aad` |

## The last whole state was given up

Two validators of four were complete, and two were joiners that did not fill. One complete validator was stopped for 30
blocks. The other three then lost power, and the second complete one lost its disk. That is one lost disk, which the
promises allow.

The joiners had every block, but the power cut had taken the state of the last one. They could not execute it again
without paths from a peer. The validator that came back had a whole state, 31 blocks old, and could have executed them
all. It jumped within 0.2 s of its start, because that is quicker, and the joiners then gave up and jumped too. Nobody
could ever compute the missing accounts again. The chain went on making blocks, and after 90 s no node was complete.

An [earlier rule](../joining/returning.md) keeps a complete node from jumping over blocks that it has. Nothing covered blocks that it
had yet to fetch. Only the last option was built.

| Option | |
|---|---|
| Keep the old state, and execute the blocks later if the repair stalls | The old state would have to outlast restarts and the window of 120 versions |
| Jump if any peer says that it is complete | One liar, or one more crash, would be enough to lose the state |
| Add a flag to the attestations of polls | A poll hears only the fastest quorum, so liars and one joiner could forbid every jump |
| **Ask every member, and jump once f + 1 are complete at the tip** | One of them is honest, and outlives the crash of a third. It costs one call to each member, beside the start of consensus |

With fewer, the validator executes the gap, however long that takes. If no peer has those blocks it stays off duty until
f + 1 others are complete. We saw that last 105 s, in the run that lost a block. Joiners and followers ask nobody.

## A final block was lost

A validator syncs a block before it votes, but into the files of consensus. The block reaches the archive only when
consensus delivers it as final. When a node learnt of a newer tip from a peer, consensus skipped to that tip, and soon
deleted its copies of the blocks in between. They were to be fetched from other archives.

With one honest validator down, a liar kept its `finalize` votes from the other two. It alone could then make
certificates. It showed them only its newest block, and was wiped. One block was then in no archive, although both honest
validators had synced it, and no node could ever read the history again.

A validator now walks back from a new tip through the blocks that consensus holds, and archives them before it skips. It
does so only if its archive has a gap there, so an ordinary restart reads nothing more.

Our first scenario did no harm, because a liar that answers at once gives its victims each block in turn. In the second,
the ten blocks that we meant to lose survived: one victim skipped them, but the other got the certificate through
consensus and delivered them. The block that was lost was a later one. So the scenario depends on timing, and the
planted bug is caught by a test of consensus that does not.

## A set that had ended stayed current

A node answers only while a quorum attests that nothing newer is final. [It was known](../chain/quorum-polls.md) that a quorum can
miss a block whose certificate few have seen, and the checker excused that. It seemed harmless, since the chain cannot go
far without those validators. But it can once the set has changed.

Four validators were to become seven. A liar hid the certificate of the old set's last block from two honest members
that had voted for it, and a partition cut them off from the rest. The new set needed neither. The two and the liar were
still a quorum of the old set, so they answered as current for as long as the partition lasted, and would have renewed
their trusting period. So did a follower that was wiped and joined them.

| Option | |
|---|---|
| Attest to the highest block that one has voted to finalize, or give no attestation until it is decided | A deadlock. Validators that restart need a poll before they may vote, and their votes may be needed to decide that block |
| Refuse answers while the tip does not move | The liar can feed its victims old certificates slowly, and a halted chain would answer nothing |
| Attach the block's notarization to the attestation | Sound, but it changes two messages and adds a pairing |
| **A provisional attestation, from before the vote for a set's last block until that height is final** | It lets a restarted validator vote, and makes nobody current. No message changes, and a chain whose set never changes never uses it |

We nearly built the first. The last was built, with a small file that makes it outlast a restart. Relays do not pass on
provisional attestations, so at first a restarted validator could vote only once it had been drawn as an aggregator. Of
90 in one process, the last could not vote after three minutes. They now ask directly, and all could after 3.6 s. On
real processes, 22 validators lost power after 14 had voted for their last block, and all were on duty again after
3.1 s.

## A busy peer held up the fill

We met this by accident. A node with 20,000 accounts took 105 s to repair its state beside a complete peer. It had sent
2 MB of requests and received 16 KB. From the code and those sizes we infer that two honest peers kept saying "busy",
for a version that they had executed and never wrote.

A peer that had once delivered stayed in good standing however often it said that. And a chunk that has been refused is
not risked on a peer that has yet to prove itself, as long as one is in good standing. In the simulation, 1, 3 and 14
such peers left a fill at 38%, 20% and 0.1% after a minute. None of the existing liars ever said "busy".

After eight such replies in a row, a peer now comes last and keeps no chunk from others. A simulated herd of validators
behaved exactly as before on three seeds. A crowd of followers took 42 to 50 s, where it had taken 45 to 46.

## Governors

`kestrel validator remove` took the node's word that the change was final. That node may belong to the validator that is
being removed. The command now verifies the block.

The mempool checked a change against one set, and then stored it under whichever set was newest. Old governors who kept
sending a change got it in at the moment of their replacement, at our first try. By the code, every leader would then have
refused all of that node's calls, with their transfers.

## Leaders that waste their turns

[Five leaders of 16](../joining/early-hints.md#faulty-leaders) that flooded hints and proposed forged blocks had kept joiners off
duty for 48 s and more, at 1.5 billion accounts. We went through a minute of that run view by view. The cause is the
wasted turns more than the hints. Each cost about 1.5 s: the forged block was refused 0.4 s after it was due, and the
next leader then needed 1 s to build. So the chain carried 14,500 of 15,000 transfers a second, and the backlog never
ended. Blocks swung between 4,000 and 39,700 transfers. The joiners' late votes for honest leaders' blocks were all for
blocks of over 28,000.

We built no defence of our own, and these were only reasoned.

| Option | Why not |
|---|---|
| Shut out a leader that has signed an invalid block | It would stall instead, which costs as much and cannot be proved |
| Skip leaders whose last turn failed | A skip needs the timeouts of a quorum, so of every honest validator, and a joiner has seen no earlier turn |
| Leave them out of the order of leaders | It would work, but changes the header, the clients and the checker |

Flow control (`fb5219a`) now keeps blocks to what the slowest validator can follow, or to a fifth above their usual
size. **It was not measured against this attack at that size.** At 0.6 blocks a second that floor is about 30,000, so it
may not be enough.

Flow control also gives the same validators a new lever (`attacks/leaders-throttle`). Two of seven began to let their
turns time out, at 6,000 transfers a second, and 99% of the next 70 s became final, in 1.8 s at the median. When they
also claimed to be able to vote on nothing, 85% did, in 10.3 s. Blocks had grown enough after about 70 s. A floor that
went by time would prevent that, and bring back the large blocks.

## What held

We read these for an attack and found none.

- **The switch of protocol.** It cannot be scheduled into the past, or skip a protocol. Readiness is bound to one change
  of one set, and a record is stored in the protocol of its own epoch, also when a switch was called off.
- **Keys.** Two validators can choose vote keys that cancel, but every sum that is checked includes honest ones, and
  polls use the other key. A new key needs nothing reset.
- **Fees.** No sum can overflow, and a payment to oneself cannot make an account.
- **The trusting period**, with lost handovers, an own checkpoint that is ahead of them, and a clock that is set back.
- **The store's commits and recovery, and the write backlog.** Both losses above were in what a node asks of the store.
  We did not read the code of merges.
- **Hints.** Their quota, their signatures and their relays hold across the end of an epoch.
- **The refactorings since `c2969bb`** of the signing rule, the encodings, the small durable files and the limiter. We
  found no dropped check.

## What remains

- **Liars can hide finality until the end of an epoch**, if the f other honest validators are down or cut off. Their
  victims then answer from up to an epoch ago, and the chain halts. In the scenario that gave 92 answers, up to 7.4 s
  old.
- **A validator archives only an unbroken run of blocks below the tip.** If every voter of a block also missed a later
  one, or was away until later ones were final, and only liars saw it become final, the block can still be lost. This is
  reasoned. It has [since been shown, and fixed](../bugs/consensus/bug-voted-blocks-deleted.md).
- **An incomplete validator jumps without asking**, even if it lacks a single cell. If no honest validator is complete,
  state can still be lost.
- **A switch needs only a quorum to be ready.** If f of those lie, and f honest validators are left behind, the liars
  can halt the chain until one of those upgrades.
- **A candidate proves that it holds its vote key, but not its mesh key.** It can name another node's. The seat is then
  useless, and counts as a fault.

No attack was run with more than eight processes, and nothing with more than two million accounts.
