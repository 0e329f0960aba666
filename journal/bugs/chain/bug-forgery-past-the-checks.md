# Three ways round the checks of a forged history

> **Replaced.** The design that this entry describes is gone, or most of it. See [The header file](../../chain/header-file.md).

Replaced by [header-file](../../chain/header-file.md).

A node that retired keys had misled could go on serving their blocks, although it had, or could get, proof against them.
It now stops or withholds those blocks, also after a restart. This continues [One lost block cut off all older
history](bug-below-a-lost-block.md), which explains the terms.

## How it showed

A tester of the history found all three on `42aeb19`, with real nodes. The four keys of a retired set ran a second chain, a
follower joined that first, and was then pointed at the true one.

1. **The forgery ran past the true handover.** That was block 39, the forged tip was 43, and the true chain had lost block
   44. The follower learned the handover, followed the true chain, and served the forged blocks 1 to 43 for good.
2. **The forgery had a gap of its own**, at block 8. The follower served the forged blocks 1 to 7, although all four
   validators held the true ones. It also took each validator that sent the true block 8 for a liar.
3. **A restart.** A node that had seen a rival served the withheld blocks again, for 4.8 s if the peer with the rival was
   up, and for as long as it was watched if not.

## The causes

1. The checks took a block's height to show which set had signed it, and no handover was compared with the tip.
2. Any held block could confirm its grandparent, even a forged one. And what the forger's set had confirmed while the node
   took it to be in office stayed confirmed afterwards.
3. Disputes were kept in memory alone.

## The fix

- **A handover is compared with the newest block** (`Lineage::conflict_with`). If the set that it ends has signed that block
  at a greater height, or the handover is or names another block, the node stops with `SAFETY VIOLATION`. It saves the handover, so
  every later start stops too, before it serves anything.
- **Only a certificate of the newest set spares a run the checks** (`chain/history/runs.rs`). A held block of that set's time
  that another set has certified stops the node. That covers a node that was given a checkpoint and never follows the handover.
- **Confirmation comes from the newest set alone.** A block confirms its grandparent only if it is confirmed itself. When the set
  changes, the node forgets what was confirmed, and checks again at once.
- **A peer that contradicts an unconfirmed block is no liar.** If its block has a valid certificate, it is a rival, and the run
  above is withheld. If the validators vouch for it, the node stops. It used to write that block, which joined the two histories.
- **Disputed runs are saved** in `data/chain/disputed-v1`. A dispute ends when its run is joined to a block that the newest set has
  certified.

Each stop and each refusal takes two valid certificates that contradict each other, or the word of f + 1 validators. So nobody
can cause one without the keys of a quorum.

## What it costs

- **Availability.** Retired keys can now stop a node that has not yet heard of their retirement, with a handover below its tip.
  Before, they could lead it onto their chain. True blocks that have a rival are withheld after a restart and after a change of the set,
  until the validators have vouched for them again.
- **Traffic.** Each change of the set repeats the checks of the runs below gaps. A run in the newest set's time is checked too, if its
  highest block has no certificate.
- **Format.** There is one new file, which only a node that has seen a rival has. It holds a CRC-32, and the first and last height of
  each run. Earlier builds ignore it. If it is damaged, the node logs an error and looks for rivals again.

## The tests

They are in `crates/chain/tests/chain/forgeries.rs`.

| Case | Tests |
|---|---|
| 1 | `a_forged_history_that_runs_past_the_true_handover_stops_the_node_for_good`, `so_does_one_that_runs_into_the_time_of_a_pinned_set` |
| 2 | `a_forged_block_does_not_confirm_the_one_that_it_names`, `what_a_set_has_confirmed_is_open_to_doubt_once_it_has_retired`, `a_certified_block_in_the_gap_of_a_forged_history_is_a_rival_and_no_lie`, `a_block_that_the_validators_vouch_for_exposes_a_forged_one_above_it` |
| 3 | `blocks_that_have_a_rival_stay_withheld_after_a_restart` |
| True blocks stay served | `true_blocks_that_had_a_rival_are_served_again_once_their_gap_is_filled`, `below_one_lost_block_not_even_retired_keys_have_a_true_block_withheld`, `a_rival_with_a_false_certificate_has_no_block_withheld` |
