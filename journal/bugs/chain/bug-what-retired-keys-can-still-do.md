# Three things that retired keys can still do

> **Replaced.** The design that this entry describes is gone, or most of it. See [The header file](../../chain/header-file.md).

Replaced by [header-file](../../chain/header-file.md).

**These bugs are fixed in part, and each takes the leaked keys of a quorum of a retired set.** What remains of each has an expected failure in
`crates/chain/tests/chain`. [One lost block cut off all older history](bug-below-a-lost-block.md) explains the terms.

## True blocks are withheld

**How it showed.** A developer found it in a review. A node holds the whole chain, and then blocks 15 and 16 are lost everywhere.
After the next change of the set, a peer shows a rival of block 14, and the node answers 503 for its true blocks up to 14, unless f + 1 other validators vouch for them.

**The cause.** The node keeps no note that those blocks were once joined by hashes to the later ones.

**The fix, for a part.** A damaged record stays on the disk, and its header is often whole, since most of a full block is transfers. Before
a node withholds a run, it reads the headers in the gap above it, and follows their hashes down from a block that the newest set confirms
(`rejoin` in `chain/history/runs.rs`). If they lead to its own block, it logs the leak and goes on serving. If the run is withheld already, it tries
again at each search. A match rests on SHA-256 alone, and nothing is written. It costs a short read for each lost block, and only once a rival has been seen.
The tests are `a_node_that_has_held_the_whole_chain_withholds_none_of_it_for_a_rival` and `the_headers_of_damaged_forgeries_confirm_nothing`.

**What remains.** The blocks are still withheld if a header in the gap or its slot in the file's table is damaged, as by a bad sector.
The node then needs something that it wrote down beforehand. A note of the heights that were held is unsafe. A node that held the forged blocks 11 to 14, lost 13 and 14, and then
got the true 14, would take the forged 11 and 12 for confirmed. So the note must name blocks, and nobody knows beforehand which will border on
a gap. That takes a second store, best with a copy of every header, which the same hashes could check. We have not built it, since every
node of every chain would have to write and prune it with each block. This bug takes leaked keys and is only a refusal, which [the operator can end](../../../docs/disasters.md#when-no-peer-has-a-block).

**The expected failure** is `nor_does_one_that_has_lost_the_headers_of_two_blocks`.

## A forged handover stays

**How it showed.** A tester suspected it, and the test confirms it. A node with a checkpoint takes the earlier handovers from the first peer
whose list leads to the pinned set. It kept a forged one, and gave it to clients, even once it held the true block at that height.

**The cause.** A set does not name the block that brought it in, so many lists lead to one set. Nothing compared them later.

**What it can do.** The node takes no block on the word of such a handover. A client with an older checkpoint is led to the true set,
and learns nothing false that the forger could not have shown it directly. If the list passed through made-up sets, the node also
refused the certificates of the true blocks of their time, and took their senders for liars. So did a new node without a checkpoint that
learned the list from this one.

**The fix for one handover.** Before a node writes a fetched block that its newest set confirms, it compares that with its handover at the
same height. If they differ and lead to the same set, it logs an error and saves the true one (`chain/history/past_sets.rs`). That costs no
read. The tests are `a_pinned_node_gives_up_a_forged_handover_once_it_has_the_true_block` and
`a_forged_block_does_not_replace_a_true_handover`.

**The fix for a made-up set.** Every header names the set that signs it. If a fetched block that the newest set confirms names another
set than the list has, the list is forged. The node logs an error, and asks its peers for the handovers from genesis again. It takes the
first list that has the named set and leads to the set of the next block above. The later handovers, the checkpoint and the newest set never change.
A list that is forged further down is exposed by a lower block in the same way. The old list stays on the disk until then, since a part of it may be true.

It costs a comparison of two digests for each fetched block. Without leaked keys no true block names another set, so nothing else runs. With them,
clients get 503 for those handovers, and the blocks of their time wait, until some peer has a list that fits. Peers still get the old list,
and after a restart so do clients, until the block is fetched again.

The tests are `a_pinned_node_gives_up_forged_handovers_that_pass_through_a_made_up_set`,
`handovers_that_are_known_to_be_forged_are_withheld_until_the_true_ones_come` and `a_forged_block_does_not_discredit_the_true_handovers`.
As an expected failure the first allowed 20 s. A busy machine must not fail CI, so that limit is in
`timed_handovers_that_pass_through_a_made_up_set_are_given_up_within_20_seconds`.

**The fix for a node that fetches no old blocks,** as with `history_blocks`, is in `chain/history/rival_lists.rs`. Every node, [complete or not](bug-forged-handovers-with-the-fill-off.md), compares
its list with those of four peers, with pauses that grow to an hour. If one differs, keys have leaked. The node takes that list only if each handover
in which it differs is a true block. It asks the validators which block they hold at that height, and believes f + 1. If too few say, it follows the
hashes down from a block that its newest set has certified, and keeps none of the blocks. A true list is never replaced, since a list of true blocks is the same list.

Asking before the first list is taken would leave a node without handovers wherever at most f validators keep old blocks. Nor is a list withheld
while it is in dispute, since one forger could then have every node withhold the true one.

It costs the download and check of four lists, a dozen times in the first two hours and then hourly. With leaked keys, it can cost one download of all
blocks above the forged height, at up to 4 MB a second, for each start and each set. The node serves the forgery until it is replaced.

The tests are `a_node_that_keeps_no_old_blocks_gives_up_forged_handovers`, `so_it_does_on_the_word_of_the_validators_where_blocks_in_between_are_lost` and
`a_peers_forged_list_does_not_replace_the_true_one`. As an expected failure the first allowed 20 s, and its timed form keeps that limit.

A reader found that the new list was visible just before it counted as unsaved. If it was as long as the old one, a write in between did not save it, and
a stop at that moment brought the forgery back. Both now change under one lock, wherever a list is replaced.

**What remains.** The forgery stays if no peer has the true list, or if at most f validators hold the blocks at those heights and some later block is lost
everywhere. The node then has two lists that the same keys have signed, and no block that names either, as in [the proof for forged
blocks](bug-below-a-lost-block.md#what-cannot-be-fixed). The validators' own lists are no evidence, since a validator that started from a checkpoint
has its list on one peer's word too. The expected failure is `so_it_does_if_no_peer_has_the_blocks_of_their_time`.

## A validator vouches for blocks that it withholds

**How it showed.** A tester suspected it, and the test confirms it. A validator that was misled, and has since seen a rival, still signed
that it held the forged block. With f faulty ones, that made the f + 1 whom a joiner believes.

**The cause.** The service `vouch` ignored disputes. [The assumptions](../../../docs/promises.md#what-all-promises-assume) exclude a node that was misled.

**A first try failed.** We had `vouch` refuse a block that is withheld. But one forger can show its rival to every honest validator,
and once all withheld the true blocks, none vouched, so none was ever served again.

**The fix** keeps that refusal, and adds the service `withheld`, in which a validator signs which block it withholds. No node takes a block or a handover on
that word. It counts only when a node checks a block that it holds already. So honest validators still confirm the true blocks to each other, and then
vouch again. A misled one does not count its own word, and the f faulty ones are too few to confirm its forgery.

**The cost.** One more call to each validator that does not vouch. If exactly f + 1 validators hold the true blocks and are shown a rival, none has f + 1 others,
so new nodes no longer get those blocks until [the operator ends the dispute](../../../docs/disasters.md#when-no-peer-has-a-block). They look just like f faulty
validators and a misled one, and a refusal is the lesser harm. Earlier builds lack the new service, and still vouch for what they withhold.

**The tests** are `a_validator_does_not_vouch_for_a_forged_block_that_it_withholds` and `validators_that_all_withhold_the_true_blocks_confirm_them_to_each_other`.

**What remains.** A misled validator vouches until it has seen a rival, since it [cannot tell](bug-below-a-lost-block.md#what-cannot-be-fixed) its blocks from
true ones before. Afterwards it still counts among the f faulty ones for a node that holds blocks at those heights already, since its word there is that of an honest validator
which was shown a forgery. The expected failure is `nor_does_one_that_has_seen_no_rival`.
