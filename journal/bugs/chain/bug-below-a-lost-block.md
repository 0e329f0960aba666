# One lost block cut off all older history

> **Replaced.** The design that this entry describes is gone, or most of it. See [The header file](../../chain/header-file.md).

Replaced by [header-file](../../chain/header-file.md).

A block that no peer had stopped the repair of older gaps, and kept all older blocks from new nodes. Both are fixed
where just one block is lost, the newest validator set certified the older blocks, or f + 1 of its members hold them. Blocks for which only
retired keys vouch still have to be copied by hand.

## How it showed

The audit of `59d6e77` reports that after block 20 was lost, a new node gave 503 for blocks 1 to 19, which its peer
served with their certificates. Nothing was logged.

## The cause

The backfill gave up at the first gap that failed. And a gap was filled only from the top, by the hashes of parents, so
that retired keys cannot forge old blocks. The lost block breaks that chain of hashes.

## The fix

The backfill goes on to older gaps, and logs those that it cannot fill. Below a lost block it begins again at an
*anchor* (`chain/history/anchors.rs`), which is one of two things. A block that the newest set has certified takes the
same keys to forge as the tip. For an older block, a node that is current asks the validators which block they hold at
that height, and believes f + 1 signed answers that agree (`chain/history/vouching.rs`). No peer says where the lost
blocks end, so heights are tried in steps that double from both ends of the gap.

The first form of this fix also began at a handover that the node had followed. That let retired keys forge history. A
set does not name the block that brought it in, so a forged handover leads to the true next set, and the node follows
the true chain. In a test, such a node then stored and served the forged block. Handovers are no longer anchors.

## What it costs

There is one more service, `vouch`. Where no peer keeps the old blocks, a node without `history_blocks` asks each peer
about 100 more times for each search, and the validators about each of those blocks that a peer offers. The pause
between searches doubles up to an hour.

## The tests

`a_block_that_nobody_has_does_not_stop_the_repair_of_older_gaps`,
`blocks_that_nobody_has_do_not_keep_the_older_ones_from_a_joiner`,
`two_validators_of_four_vouch_for_the_blocks_below_a_lost_one_of_a_retired_set`, and
`below_a_lost_block_neither_retired_keys_nor_one_validator_are_believed`, which has the forged handover.

## A forgery that was there already

A review of that fix found the reverse case. A forger with retired keys answered a joiner first, and showed its own block
14 as the newest. The joiner then followed the true chain to block 50. Block 15 would have exposed the forgery by its
parent's hash, and stopped the node. With block 15 lost, the node kept serving the forged block, and vouched for it.

The cause is that nothing but the block above ever checked a block that was held. Now the validators do as well
(`chain/history/seams.rs`). For each run of held blocks that ends below a gap, in the time of a retired set, a node that is
current asks them which block they hold at its top. If too few say, it goes down in steps that double, and then finds the
highest height at which they do. If f + 1 name another block, one of them is honest. The node then stops with `SAFETY
VIOLATION`, as it would on the block above, and from that moment it serves and vouches for no block. Its own word does not
count, and f + 1 who agree with it do not end the count, since they may be the faulty ones and one that was misled too.

The node deletes nothing. Its state may come from the forged blocks, and they are the evidence that keys have leaked.

This costs nothing on a node without such a gap. With one, it costs a question to every validator, or about twice the
logarithm of the run's length if they lack those blocks, with pauses that grow to an hour. Forged blocks are still served
for the few seconds until the answers come, but [not again after a restart](bug-forgery-served-at-each-start.md).

The tests are `a_tip_that_retired_keys_forged_does_not_outlast_the_news_of_their_retirement`,
`nor_does_a_forged_history_that_ends_among_the_lost_blocks` and
`one_validator_cannot_stop_a_node_over_the_blocks_below_a_lost_one`.

## A header names its grandparent

While trying to prove that nothing more could be done, we found that one lost block does not part the chain after all. Block
16 holds the commitment of block 15. That holds the hash of block 15's context, which is its round, its leader, and the view
and commitment of block 14. Block 16 gives the view of block 15, the leader is one of the set, and the commitment of block
14 is in its certificate. So a node can hash each possible context and compare (`ledger/rules/grandparent.rs`). A match
rests on SHA-256 alone, and no format changes.

The backfill now takes such a block as its first anchor. The check of held blocks uses it before it asks any validator, and
stops the node if nothing matches. There are two special cases:

- If block 14 became final through block 15, it has no certificate. At first the joiner then got nothing below it. Now
  it erasure-codes the block again, as its leader did, which gives the commitment. It does the same if a peer's certificate
  does not match. Only a match counts here. This costs coding one block for each peer that offers one, in the background.
- If block 15 ends an epoch, block 16 does not give its view. The 4,096 views after that of block 14 are tried, each with
  every leader. A match still counts, but the lack of one proves nothing. A held block is then exposed only if some peer
  has one that matches. At first only 64 were tried, which a halt of a few minutes uses up.

The tests are `a_lost_block_of_a_retired_set_does_not_keep_the_older_ones_from_a_joiner`,
`no_forged_block_passes_for_the_one_that_the_block_above_a_lost_one_names`,
`the_block_above_a_lost_one_exposes_a_forged_block_below_it` and the one after it. The chains of other tests have zeros in place of that hash, so
`history::every_real_header_names_its_grandparent_and_no_other_block` in `crates/cli` checks the rule on a real one, with
skipped views and a change of the set.
Without a certificate, the tests are
`a_lost_block_above_one_without_a_certificate_does_not_keep_the_older_ones_from_a_joiner` and
`nor_does_a_forged_block_without_a_certificate`, and the test on a real chain compares the coding with the engine's. The views
have `a_halt_before_the_last_block_of_an_epoch_does_not_hide_the_block_below_it`.

As expected failures, two of those tests allowed 20 s. A busy machine must not fail CI, so that limit is in
`timed_the_blocks_below_a_lost_one_come_within_20_seconds`, which `cargo xtask faults` runs after its scenarios.

## A block that is held and not served

A tester once saw a joiner refuse a block below a lost one, and kept no record. We found one way in which that happens, and
showed it on real nodes. A client gets a block only with a certificate, its own or a descendant's. If block 14 came without one and block 15 is lost,
the node holds block 14 and answers 503 for it. It did so even if another peer had the certificate, since it asked for
certificates only for runs of over 15 blocks. It now asks every peer for those of any run just below a gap, with pauses that
grow to an hour. The test is `a_block_below_a_lost_one_gets_its_certificate_from_any_peer_that_has_it`.

A block is often lost to rot among its transfers, and its header is then still whole on the disk. A node now puts that header into the proof, if block 16
names it and it names block 14 (`chain/proof.rs`). The proof has the usual form, and costs one more read. The test is
`it_can_by_a_node_on_which_only_the_rest_of_that_block_has_rotted`. New nodes do not get that header, so the client must ask one that had the block.

If no node has the certificate or that header, the only proof that a client accepts was lost with block 15. **No change to nodes alone can help.** A
client takes a list of headers, each the parent by hash of the next, and a certificate of the last. A list that ends at block 14 needs a
certificate that nobody has, and that only the keys of its set could make. Any longer list holds header 15, which a node could find only by
guessing it or by inverting SHA-256.

A second rule in the clients could help where just one block is lost. The node would send block 15's context in place of its header, and
the client would check it against the hash in header 16. It needs no erasure coding. We decided against it, and wrote no code for it. It adds
a way for a block to pass as final to both clients, and every client that follows [the present rule](../../../docs/protocol.md#certificates) would take an
honest node for a liar. That risks wrong answers about any payment, to end a refusal that takes the loss of a block on every
node. So `a_block_that_became_final_through_a_lost_one_can_be_proven` is expected to fail.

## A rival shows that keys have leaked

This entry used to argue that a node which holds a forged block 14, below two lost blocks, must go on serving it unless f +
1 validators contradict it. A second reading found that false. If even one peer has the true block 14, the node can see two
blocks with valid certificates at one height. It cannot tell which is true, but it knows that keys have leaked, and it can
refuse both.

So for each run below a gap that nothing has confirmed, a node now finds the highest block of it that each connected peer
has, and compares (`chain/history/rivals.rs`). If that is another block with a valid certificate, it logs an error, and answers
503 for the whole run and its transfers. Blocks that a later block names, or for which f + 1 validators vouch, are served
again, and so is all once the gap is filled. Peers still get the blocks, since they take none on one node's word.

- **The cost in availability.** Whoever has a quorum's retired keys can make a node withhold its true blocks below two
  lost ones, if at most f other validators hold them. Without those keys nobody can. A refusal is the lesser harm.
  `one_validator_cannot_stop_a_node_over_the_blocks_below_a_lost_one` had demanded that such blocks be served, on a chain whose
  headers name no grandparent. That case is the mirror image of the forgery. It now demands that against a validator without the
  keys, and `below_one_lost_block_not_even_retired_keys_have_a_true_block_withheld` keeps the old demand on a real chain's headers.
  Its old case is `with_retired_keys_it_can_only_have_them_withheld_until_two_others_vouch`.
- **The cost in traffic.** With such a run, each search fetches a block from each of up to 32 peers, or about the logarithm
  of the run's length from one that has only a part. The pauses grow to an hour.
- **Restarts.** At first the node forgot a rival when it restarted. It now [saves the dispute](bug-forgery-past-the-checks.md).

The test is `a_forged_tip_below_two_lost_blocks_is_given_up_though_one_validator_has_the_history`, and its timed form has
the 10 s that it had as an expected failure.

The same reading found that a node wrote the true block 15 before it compared that with its block 14. It stopped, but if it
was started again it had no gap, and served the forgery for good. It now compares first. The test is
`a_node_that_has_stopped_over_a_forged_block_stops_again_after_a_restart`.

## What cannot be fixed

We want two things of a node:

- **History.** Where [the assumptions](../../../docs/promises.md#what-all-promises-assume) hold, it serves the final blocks that it has,
  and fetches those that a peer has.
- **No forgery.** Whatever retired keys sign, it serves no false block as final once it knows that they have retired.

Below two lost blocks, no node can give both on every chain. The proof takes these premises:

1. Blocks 15 and 16 are lost everywhere, with their headers and certificates, and their set has retired.
2. Block 15 held something that no node can guess, such as the signature of a transfer that nobody has kept.
3. A SHA-256 hash tells nothing of an input that cannot be guessed.
4. The node has never held blocks 15 and 16.

Let A and B be two blocks at height 14 with the same parent, transfers and state root, and with timestamps a millisecond
apart. In the *true world*, the chain went through A. In the *forged world*, it went through B, which no node has any more, and
the retired keys have also certified A. The same nodes hold A in both worlds, and at most f of them are present validators.
In the forged world those are faulty, or were misled.

Compare all that a node can learn in the two worlds:

- The blocks up to 13, the sets, every account and A with its certificate are the same, byte for byte.
- Each node says the same about what it holds. So f + 1 signed answers for a block at height 14 exist in neither.
- The blocks from 17 on differ, but depend on block 14 only through three hashes in header 17: those of header 16, of block
  16's shards, and of its context. The input of each holds the digest of block 15. By premises 2 and 3 that cannot be
  guessed, so the node can compute none of them from A, and they look equally random in both worlds.

So whatever rule a node follows, it acts alike in both worlds. In the true world the assumptions hold, and History demands
that it serve A. In the forged world, No forgery demands that it does not. One of the two must give way, and we choose:

- **A node that lacks A does not take it.** Otherwise leaked keys could feed a forgery to any joiner at any time, and a
  checkpoint would not shut them out. The operator, who knows whom to trust, [copies the
  files](../../../docs/disasters.md#when-no-peer-has-a-block).
  `two_lost_blocks_of_a_retired_set_do_not_keep_the_older_ones_from_a_joiner` is expected to fail.
- **A node that holds A serves it**, until it sees a rival. Refusing would be safe. But the true world needs only a node that
  was away during a change of the set, for longer than its peers keep blocks, and it may have the only copy of the history.
  The forged world needs keys that misled a node before it heard of their retirement, which the assumptions exclude. Such a node gains
  nothing from a record of how each block came, since those keys can also answer polls, and so make the node current.
  `a_forged_tip_below_two_lost_blocks_is_given_up_though_nobody_has_the_true_one` is expected to fail.

The proof covers only a node to which both worlds look alike. It is no excuse where a handover or a peer's block tells them apart, as in
[three cases that were found later](bug-forgery-past-the-checks.md). Nor does it cover a node that had the whole chain, and lost the two blocks
afterwards. That node could have noted on disk that its older blocks were joined to the newest set. It keeps no such note, so after a restart or a
change of the set, a rival has its true blocks withheld, unless the headers of the lost blocks are still whole on its disk. That is a refusal and no wrong answer, and the [runbook](../../../docs/disasters.md#when-no-peer-has-a-block)
says how to end it. It is [an open bug](bug-what-retired-keys-can-still-do.md#true-blocks-are-withheld).

The blocks of the two tests are empty, against premise 2, and stand for any others. A node could guess the timestamps of empty blocks
and build them again. A match would confirm a true block, but the lack of one exposes no forgery that moves money. The forger chooses the state
root of its block, and the node then sees just what it would see if the lost blocks had held transfers.

We tried the other choice, and withheld every run below a gap that nothing had confirmed. The forged block was then refused. But so were
true blocks where no key had leaked, and `one_validator_cannot_stop_a_node_over_the_blocks_below_a_lost_one` and
`a_rival_with_a_false_certificate_has_no_block_withheld` failed, as the proof predicts. We undid it.

Only other headers could end this for every chain, such as ones that each commit to all earlier blocks, with a proof kept
beside every block. Those would change every digest, and do nothing for the blocks that a chain has already made.

A node that is kept from hearing that its newest set has retired believes that set about old blocks, as about new ones.

## A handover names its grandparent too

If one of the lost blocks ended its set, every node still has that header, and premise 1 does not hold. Yet no check looked at
it, so a node served a forged block 27 although its handover, header 29, named another. A review of the proof above found that.

The search for rivals now first compares each unconfirmed run with the highest handover within it, and with one that is one or two
above it (`chain/history/rivals.rs`). If they differ, the run is withheld. The node does not stop, and a match confirms nothing, since
retired keys can forge a handover too. This costs reading up to three blocks in each search, and at times coding one. A forged handover can
have true blocks withheld, as a forged block could already.

The tests are `the_header_of_a_lost_handover_exposes_a_forged_grandparent`, whose timed form has the 10 s that it had as an expected
failure, `it_also_exposes_a_forged_parent_or_a_forged_block_in_its_place` and `it_has_no_true_block_withheld`.
