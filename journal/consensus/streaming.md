# Streaming the block

- **Decision.** The leader sends its transfers in signed slices while it builds, and validators read and execute beside it. The header comes last, and the commitment that a certificate signs is unchanged.
- **Status.** Current. It replaces [hints](../joining/hints.md), [early hints](../joining/early-hints.md) and [reading ahead](reading-ahead.md).

## The problem

At `385e602` four steps ran in a row at the next leader: it received the parent, executed it, built its own block and sealed it, at 24 to 29 µs a transfer.
So 20 cores carried no more than 49,000 transfers a second. Every block was hashed twice in a row, by its leader and then by its voters.
Hints hid the reading, but took a second protocol with quotas, groups and refutation, and half of a leader's upload.

## The choices

All but the measurements below are reasoned.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a slice holds | Transfers that the leader has read, and found to apply | Candidates, with a list at the end of those that applied. Validators could read a little sooner, but junk would use up the view's limit and every validator's disk |
| When voters execute | When the last transfers arrive, which name their parent. A run is known by its parent and its body, so the header finds it done | On the header. The two executions would still be in a row |
| The commitment | Unchanged. Each validator codes the whole block once more, only for the root | A root over the slices' labels. The engine's block store recomputes the coding root of a block that it fetches on an uncertified commitment, and a restarted voter has only the block from which to recompute what it voted for. Both need the root to follow from the block alone. A constant root would do, but then protocols 1 and 2 need two kinds of commitment, to save 0.25 µs a transfer |
| A draft whose parent lost | It keeps what it has sent, and the header lists what no longer applies | Beginning again doubles what a faulty leader can make others read. Beginning again within one limit lets a faulty leader empty the next honest block behind a backlog |
| How a slice travels | Whole to everyone if all copies come to 1 MB, and otherwise through relays that are drawn anew for each slice | Relays for all: a header would take two hops and 300 shards. Changing relays spreads their load, so the second, narrower cut for large blocks could go |
| Which views | The present turn and the next whose leader is there. Twelve messages of each peer wait for later ones | Dropping those. At the start of an epoch the leader is often ahead of its relays |
| A slow link at the leader | Relays confirm each slice. No more is taken while one has lacked a third of them for 0.3 s | Watching the send queue, which the kernel's buffers hide for several slices. A window of unconfirmed transfers, which would cap a sound link at 150 ms |
| A slow disk at the leader | The first batch is 256 transfers, and each next four times as many | Full batches from the start. Hints let the next leader use what one had read too late. Without them, disks that all take a second for a batch would never get a transfer into a block |
| Forgeries | Signatures are checked before any read, and before the execution | Side by side, as before. The cache makes the second check cheap |

## What it costs

- A faulty leader can make every validator read, and every joiner fetch, one full block of well signed junk in its view. Before, that was up to four times the keys of a recent block by hints, and twice by the block.
- Nobody reads two blocks ahead any more.
- The rule for a slow link acts after 0.3 s. Behind a backlog a quick leader has sent most of a block by then.
