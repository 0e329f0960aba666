# Our own runtime for the engine, and votes in one mirrored log

The node implements commonware's runtime traits itself. The engine's files are in memory, and only a vote is synced, to a
log of two equal files. A validator makes 9 syncs a block where it made 31, and four validators whose syncs all take
120 ms make 40 blocks in 40 s where they made 29. The shipped code is about 800 lines shorter.

## The problem

The library's runtime gave the engine a file for each view and some fifty for each epoch's blocks, called `syncfs` at each
start, ran timers on the wall clock, and panicked when a file failed. We had worked around each of those: we forged its file
header, closed and reopened its files, wrote a second copy behind it, matched words in its panics, and restarted it after a
step of the clock. `385e602` has all of that. Slow syncs still kept a validator off duty, and damage could still make it panic.

## The figures

Each is from `kestrel-sim 1 --calm 40`: 40 simulated seconds of four validators, with round
trips of 25 to 100 ms and epochs of 20 blocks. Each is one run, which the seed repeats exactly. On real disks, with epochs of
60 blocks, `strace` had counted 26 syncs a block at `385e602`.

| | `385e602` | Now |
|---|--:|--:|
| Syncs a block, for each validator | 30.7 | 9.2 |
| Blocks, if every sync takes 120 ms more | 29 | 40 |
| The same with 250 ms | 14 | 30 |
| With 250 ms on one validator, while another is down | 17 | 35 |

At 400 ms the old build made no block at all. By reading the code, the nine are two files for each of two votes, one mark,
two for the voted block, and one each for the archive and the state. The parts were not measured apart. By the earlier count, keeping recent blocks in memory
saves 8 of the 26, needing no file for each view saves 5, and not syncing certificates saves 4.

## The decisions

**One log, in place of two files for each view.** Keeping the old files would have needed no migration, and by count would
have left 14 syncs, four of them in a row. It was not built. Each sector of the log has its own checksum. So the two files mend
each other sector by sector, and rot is told from a torn write, which leaves zeros, without knowing the engine's pages.

**Certificates wait for the next vote.** [We had rejected this](../bugs/consensus/bug-slow-syncs-keep-off-duty.md), because a child's record could
have outlasted its parent's, and two unsynced writes could tear one page. Neither holds for a log that is only appended to, and
whose records each have all that changed: a crash leaves the journal as it was at some earlier moment, with every vote that was
sent. This is the one place that still reads the engine's pages. Whatever it does not recognize as a certificate is synced. The
other way was a flag that the guard sets when it signs, but a sync between the signature and its record would have cleared
that, and nothing would have shown it.

**An unreadable log is left alone until the next signature.** The old code had to guess whether an error would pass. It
probed the disk, failed starts for ten minutes, and then kept hard links so that it could take the votes back. Now each
start finds out anew whether it is blank, and a later one that can read the log simply is not. The cost: while its errors last, a
validator may vote as a blank one as soon as the others let it, where it used to wait. A file's name still has its highest round.

**Recent blocks are in memory.** The node already synced each block that it voted for, and hands those back after a start. A
validator now has one copy of such a block on its disk and not two, and a quorum has one each. The first plan put every proposal in
memory, which a long halt would have filled: eight hours have about 900 views. So a block that comes over eight views after its
parent is held only once it is notarized. Memory was not measured. By count it is up to ten more blocks, twice.

We had also expected the node's own settling of voted blocks to cover a restart below a newer tip.
`a_validator_that_restarts_with_blocks_that_it_cannot_archive_votes_once_it_can` failed, so a leap looks among the voted blocks too.

**The engine's clock is monotonic.** Only the handshake reads the wall clock, since a node that started with a wrong one
must be let in once it is put right.

**`syncfs` is left for what was copied in.** The node's own call now comes only if the state, the blocks or the checkpoint were not
there at its last start. A joiner's first restart counts as that. Syncing each file in its place would be 4,096 calls at the real size.

## What remains

Syncs of 250 ms still cost pace. With one such validator and another down, real processes once made 19 blocks or more in
20 s, which looked like a fix. The simulator then made 18 on links as short.

A `Handle` that is made outside the library cannot abort its task, so an engine is ended through its context. The reader of the
old files, `consensus/vote_store/view_files.rs`, must stay for as long as data of format 2 is opened.

## The rule in detail, at `fae65c84`

The engine's own files are all in memory. Before a vote is sent, it is synced to [a log](vote-log.md) in `data/consensus`. The log is two
equal files, `votes.N.a` and `votes.N.b`, with a checksum in each sector. The name `votes.N.to-L` says how long they must be, and one in `marks/` in which round
the validator last voted. A failed write or sync ends the node, and the vote is not sent.
If the home's `trust/` is on another file system, each vote also waits for a sync there.

| What a start cannot read | Does the disk count as lost? |
|---|---|
| Any part of one file, or different sectors of the two | No |
| The same sector of both, the end of both, or both files | Yes, unless the synced tip is past all votes that may have been there |
| The list of names in `data/consensus` or `marks`, while the rest of the disk works | Yes. The folder is set aside |

A disk that counts as lost is marked as [blank](blank-disks.md), and the chain needs f + 1 validators that are not. Until it signs again,
such a validator reads its log every 2 s. If the votes turn out to be sound, it takes them back and is blank no more.
