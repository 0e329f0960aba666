# A joiner on 50 Mbit/s beside two faulty leaders

**It still does not come on duty in `leaders-waste.toml`.** We removed three kinds of waste from its link, but the block after a failed turn alone takes that link about a second.

## What the link carried

Each column is one run of 35 s with seed 1, seven nodes on four cores of a busy machine. The changes were not timed apart, but each has a row of its own.

| MB | `722aa001` | With the three changes | Also the two trials |
|---|--:|--:|--:|
| Sent on the mesh | 115 | 31 | 25 |
| Received on the mesh | 55 | 53 | 57 |
| Paths | 45 | 35 | 33 |
| Blocks from peers, and replies that were cancelled | 17 | 9.5 | 9.4 |
| Votes on time | 62% | 48% | 64% |

- **The joiner relayed every flood.** A debt was counted from rebuilt slices, and the others held their pieces back, so a new node never learnt of it. It is now counted from the leader's signed labels.
- **It fetched blocks that consensus was bringing.** After two seconds without a block it asks peers, and on a thin link their copy began before its own certificate came. A proposal's block now counts as word from consensus, once for each height.
- **Two small blocks gave little of the top.** It now keeps up to 16, within 48 MB.

The middle run also had [a fault in sharing](../../joining/sharing-by-pace.md#wrong-guesses) that the last had not. The trials were to pass on nothing of a large debtor before its proposal, and to hedge nothing on a busy thin link. Neither showed a gain, and we kept neither.

## What stands in the way

Nearly every late vote is on the block after a failed turn. That has about 4,500 transfers, and its slices come with its proposal, where others come 0.7 s before.

| | MB | ms |
|---|--:|--:|
| Its pieces, of which a set of seven sends everyone twice the need | 1.3 | 210 |
| Its paths | 2.0 | 320 |
| The next leader's flood, or the next block and its paths | 1.3 to 1.5 | 220 |
| Two hops, one round trip, and the work | | 250 |
| In all, reckoned | | 1,000 |

The runs had 285 to 375 ms for the pieces, and 730 to 970 for the paths. `728ee5cb` passed because it held that block at 3,100 transfers, which slows everyone for a vote that is not needed.

| Option | Why not |
|---|---|
| The leader after a debtor sends its slices as if that turn had failed already | This would halve the burst, and is the most promising. But the debtor could then propose the same transfers, and spoil an honest turn. It needs slices that can be taken back |
| Propose later after a failed turn | Payers would wait for a joiner |
| Send a small set only a third more pieces than it needs | About 70 ms. Not built |
