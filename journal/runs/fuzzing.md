# Fuzzing campaigns up to `015288e`

Four campaigns found one reply that took too much memory, two overflows and one panic.

## What it found

Each is fixed, and has a test.

| Target | Finding | Now |
|---|---|---|
| `sync_reply` | A reply of 290 bytes took 146 KB. Made-up leaves with long common prefixes were built into a subtree before its hash could be compared, past the limit on nodes that fragments have. A full reply would have made about 4 million nodes (by arithmetic) | The nodes are counted first, and at most 64 a leaf are built |
| `store_log`, of the earlier store | An overflow, from a checkpoint whose tail lies beyond 2^64 bytes | Refused when read |
| `store_page`, likewise | An overflow, from links whose sizes add up to over 2^64 | Refused when read |
| `toml_config` | A setting of 2^63 or more could be read, but writing the file panicked | Written as it is |

The two overflows lie behind a checksum, so random damage would hardly reach them. The first finding was open to any
peer that a node asked for changes after a jump, and took 2.4 million runs: the short run in the tests would miss it.

## Figures

One campaign with libFuzzer's default flags, six niced processes at a time on a shared machine that was heavily
overloaded, so the seconds say little. A target that found something was counted anew after the fix: `sync_reply` in two
processes and `toml_config` in five, from the corpus so far. `ledger_rules` and `chain_damage` check signatures and
write files, and were run later, the second with `TMPDIR=/dev/shm`. They found nothing.

Edges are the branches covered in the instrumented code. They were not compared with all that can be reached. Targets that
were run later have more, because two crates were by then built without optimization.

| Target | Runs | Edges | Seconds |
|---|--:|--:|--:|
| `chain_damage` | 10,000,000 | 570 | 862 |
| `chain_record` | 10,000,000 | 703 | 187 |
| `chain_reply` | 10,000,000 | 646 | 286 |
| `chain_request` | 10,000,000 | 68 | 86 |
| `consensus_mesh` | 10,000,000 | 570 | 193 |
| `consensus_probe` | 10,000,000 | 268 | 138 |
| `json_answer` | 10,000,000 | 2,580 | 335 |
| `json_checkpoint` | 10,000,000 | 1,269 | 212 |
| `json_genesis` | 10,000,000 | 1,490 | 263 |
| `json_request` | 10,000,000 | 2,020 | 280 |
| `ledger_account` | 10,000,000 | 112 | 38 |
| `ledger_block` | 10,000,000 | 713 | 370 |
| `ledger_certificate` | 10,000,000 | 292 | 70 |
| `ledger_change` | 10,000,000 | 395 | 110 |
| `ledger_final_proof` | 10,000,000 | 735 | 304 |
| `ledger_handover` | 10,000,000 | 692 | 252 |
| `ledger_header` | 10,000,000 | 512 | 196 |
| `ledger_rules` | 10,000,000 | 1,067 | 1180 |
| `ledger_transfers` | 10,000,000 | 704 | 288 |
| `mempool_message` | 10,000,000 | 431 | 172 |
| `net_greeting` | 10,000,000 | 439 | 386 |
| `net_hello` | 10,000,000 | 273 | 309 |
| `store_damage` | 10,000,000 | 1,158 | 777 |
| `store_log` | 10,000,000 | 598 | 338 |
| `store_note` | 10,000,000 | 204 | 91 |
| `store_page` | 10,000,000 | 385 | 476 |
| `sync_reply` | 10,000,000 | 984 | 1169 |
| `sync_request` | 10,000,000 | 1,253 | 661 |
| `toml_config` | 10,000,000 | 2,756 | 107 |
| `trie_fragment` | 10,000,000 | 352 | 461 |

The build shares the workspace's dependencies, and took 86 s on two busy cores, without the compilation of libFuzzer
itself. The short run took 33 s of CPU.

### After the decoders changed

At `e712067`, the targets that were new or whose decoder had changed were run from their seeds, on a busy machine. They
found nothing. `trie_fragment` had become too slow for one process: three more went on from its corpus, for 2.5 million
runs each, and the first was stopped after 3.9 million.

| Target | Runs | Edges | Seconds |
|---|--:|--:|--:|
| `consensus_piece` | 10,000,000 | 537 | 110 |
| `json_answer` | 10,000,000 | 2,729 | 559 |
| `net_greeting` | 10,000,000 | 479 | 254 |
| `net_hello` | 10,000,000 | 302 | 276 |
| `store_damage` | 10,000,000 | 1,781 | 574 |
| `store_delta` | 10,000,000 | 139 | 67 |
| `store_log` | 10,000,000 | 715 | 161 |
| `store_page` | 10,000,000 | 667 | 2134 |
| `sync_reply` | 10,000,000 | 1,324 | 1152 |
| `sync_request` | 10,000,000 | 2,128 | 464 |
| `trie_fragment` | 11,400,000 | 656 | about 5800 |

### The store of cells

`store_cell`, `store_frame` and `store_run` replace `store_page`, `store_delta`, `store_note` and `store_log` in the tables above. Each was run from its seeds
for 300 s or 10 million runs, soon after `a0ab256`, at a load average of 20 to 95. That is a short campaign, and found no panic and no overflow.

| Target | Runs | Edges | Seconds |
|---|--:|--:|--:|
| `store_cell` | 5,341,834 | 419 | 301 |
| `store_damage` | 608,733 | 2,371 | 301 |
| `store_frame` | 403,931 | 1,046 | 301 |
| `store_run` | 10,000,000 | 1,135 | 204 |

`store_frame` broke the general bound on memory: an input of 51 bytes took 265 KB, and one of 148 bytes took 907 KB. A
record of 68 bytes can name a cell that is 255 levels down, and each of those levels then becomes a part of the tree in
memory.

We did not change the store for this. A frame's bytes come either from the node's own disk, behind a checksum, or from
its own encoder, which writes what peers sent only if it matches the trusted root. We widened the target's bound
instead, by the levels that a well-formed frame names. The row above is from a run with that bound.

### The last check

At `cc798b8` every target was run for 110 s or 10 million inputs, whichever came first, on a busy machine. Each went on
from the corpus of one or two passes of up to 150 s at `7834259`, `1ecb831` and `589b0c1`. No pass found anything. That is
a shorter campaign than the first, most of all for the store and the trie.

| Target | Runs | Edges | Runs in the earlier passes |
|---|--:|--:|--:|
| `chain_damage` | 1,848,526 | 690 | 1,612,874 |
| `chain_record` | 4,368,927 | 865 | 5,211,847 |
| `chain_reply` | 4,132,342 | 862 | 4,692,568 |
| `chain_request` | 10,000,000 | 95 | 10,000,000 |
| `consensus_hint` | 6,528,234 | 417 | 6,169,537 |
| `consensus_mesh` | 6,932,604 | 561 | 7,132,799 |
| `consensus_piece` | 6,558,963 | 600 | 18,679,610 |
| `consensus_probe` | 7,859,583 | 294 | 10,000,000 |
| `json_answer` | 3,226,497 | 2,969 | 2,855,567 |
| `json_checkpoint` | 2,330,400 | 1,734 | 3,284,648 |
| `json_genesis` | 3,668,303 | 2,255 | 3,964,436 |
| `json_request` | 3,486,426 | 2,696 | 4,098,389 |
| `ledger_account` | 10,000,000 | 109 | 0 |
| `ledger_block` | 4,110,977 | 1,049 | 4,113,892 |
| `ledger_certificate` | 10,000,000 | 339 | 10,000,000 |
| `ledger_change` | 9,227,656 | 741 | 7,950,425 |
| `ledger_final_proof` | 3,974,492 | 958 | 3,564,054 |
| `ledger_handover` | 4,745,702 | 910 | 3,807,810 |
| `ledger_header` | 4,470,922 | 848 | 4,614,948 |
| `ledger_rules` | 837,073 | 1,373 | 803,282 |
| `ledger_transfers` | 3,213,976 | 1,012 | 4,112,997 |
| `mempool_message` | 7,511,634 | 672 | 7,969,947 |
| `net_greeting` | 3,950,257 | 487 | 3,781,926 |
| `net_hello` | 4,014,502 | 399 | 4,077,210 |
| `store_cell` | 819,888 | 493 | 2,164,973 |
| `store_damage` | 238,058 | 3,228 | 328,750 |
| `store_frame` | 168,329 | 1,295 | 642,400 |
| `store_run` | 3,860,458 | 1,364 | 7,074,426 |
| `sync_reply` | 853,657 | 1,326 | 2,850,122 |
| `sync_request` | 1,269,160 | 2,462 | 4,132,721 |
| `toml_config` | 7,958,217 | 3,004 | 7,885,002 |
| `trie_fragment` | 259,222 | 778 | 1,441,463 |

### After the fixes for the audit

At `015288e` every target was run for 130 s or 10 million inputs, and the store's three decoders for 200 s more. That found
[only wrong assertions of the targets](../bugs/testing/bug-fuzzing-failed-by-chance.md). The saved corpus comes from it.

Three small decoders that face peers have no target: the reply to a census, which is JSON, a validator's window, and its keepalives.
