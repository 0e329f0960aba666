# A restore sweeps once, and checks the root afterwards

- **Decision.** `db restore` streams the rolled accounts into the store's bulk load. A chain with an account fee still takes the node's way, since its first sweep may be wrong.
- **Main figure.** 30 million accounts took 15 to 16 s instead of 30 to 43 s, and 950 MB of memory instead of 550.

A store imports only what has a hash that it knows. So [a roll](../recovery/one-way-to-recover.md) of the whole state swept once for the chunks' hashes, and again to store them.
Each chunk also decoded its piece's whole seal. A restore needs neither: it deletes its data if it fails, and no chunk has to fit a reply.

These are release builds on three busy cores, with 30 million accounts and 13 blocks. Trust the CPU time more than the clock.

| Sweeps | Most accounts in a chunk | Seconds | CPU seconds | Peak memory, MB |
|---|--:|--:|--:|--:|
| Two, as before | 16,384 | 29.7, 34.8, 43.1 | 35.6, 57.4, 54.3 | 523 to 631 |
| Two | 65,536 | 19.8 | 35.9 | 690 |
| One | 16,384 | 19.8 | 31.2 | 838 |
| One | 32,768 | 13.3 | 23.2 | 913 |
| **One** | **65,536** | 15.1, 15.4, 16.0 | 19.1, 25.9, 24.0 | 920 to 974 |
| One | 131,072 | 17.7, 14.5 | 19.8, 20.9 | 1,138 |

The first row is an earlier commit, and the others are one build, but for the first run of the last. Larger chunks gained nothing more, so we built no cache of decoded seals.
The 142 s at 100 million accounts were not measured again.

The first version swept beside a second store in memory, which only test builds have. That broke the default build for a few minutes.
