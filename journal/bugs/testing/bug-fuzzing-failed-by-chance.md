# The fuzzing in the test suite failed by chance

**`cargo xtask test` let libFuzzer search for 3 s a target, and so tried other inputs each time.** It now tries a saved
corpus and a fixed list of mutations. The search is left to `cargo xtask fuzz`.

**How it showed.** `015288e` passed the suite on one machine and failed it on another: in `store_cell`, 138 bytes took
114,736 bytes of memory, where 100,864 were allowed. A search of 130 s a target then failed in `store_run` too, where 75
bytes took 117,303.

**Who found it.** Continuous integration.

**The cause.** libFuzzer's seed does not fix its inputs. They also depend on the addresses that the code compares, on which
branches a processor takes, and on how many inputs fit in the time.

Both inputs are well formed, and the bounds of the two targets were wrong:

- The cell has keys that share most of their bits. Two keys that share 255 are 66 bytes, and their subtree has 513 nodes of
  44 bytes, so no way of building it meets a bound of 256 bytes a byte. The store reads cells only from its own disk,
  behind a checksum. Where a peer sends such keys, [they are counted first](../../runs/fuzzing.md#what-it-found).
- Reading the run's cells takes one buffer, of 256 KiB at most whatever their number. `store_frame` already allowed for it.

**The fix.** `store_cell` allows the larger of its old bound and 156 bytes a node. `store_run` allows a well-formed run what
`store_frame` allows a frame. Malformed inputs keep the old bounds. The suite tries each input of `fuzz/corpus.tar.gz`, which
a long search made, and of `fuzz/found`, which holds these two. Then it tries 50,000 mutations that depend on nothing else.

Those mutations showed a third mistake. `trie_fragment` asserted that a fragment is refused under the hash of all ones,
which a stub can really have. It now uses a hash that always differs from the true one.

The property tests and the fuzzing of the API also drew new cases each time. In the suite they now have a fixed seed, and a
plain `cargo test` still draws new ones.

**The cost.** The suite no longer follows the coverage of new code. After a change to a decoder, run `cargo xtask fuzz` and
then `cargo xtask fuzz --save`.

**The test** is `cargo xtask fuzz --replay`. Each input in `fuzz/found` failed its target before.
