# A test took seals for garbage

**The store's seeds 7112 and 7161 failed with "garbage stays". The test's bound was wrong, and the store keeps nothing needless there.**

**How it showed.** In [a run of new seeds](../../runs/attacking-the-faster-node.md).

**Cause.** Both seeds draw files of 64 bytes, so a state of 64 KB has hundreds of pieces. Each seal holds its path to the root twice. The bound allows eight times the state.

| Seed | State, bytes | Seals | All else |
|---|--:|--:|--:|
| 7112 | 64,804 | 648,704 | 127,902 |
| 7161 | 64,386 | 573,440 | 94,853 |

**Why 7112 varied.** On four cores it passed in two runs of three. On one core, nine runs of nine failed with the same figures. The store shares some work between threads only if it has several cores.
We did not find which of those calls matters. Replay a seed under `taskset -c 0`.

**Fix.** With such files, the bound leaves the seals out if no two overlap, since each then has the only copy of its keys. Everything else is judged as before.

**Test.** `a_store_with_hundreds_of_tiny_pieces_keeps_no_garbage` runs both seeds.
