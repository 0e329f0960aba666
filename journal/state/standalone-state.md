# The state layer as crates that stand alone

- **Decision.** The trie has its own code for sixteen SHA-256 hashes at once, in place of a library's. The trie, the
  store and the sync can be packaged, and every test run builds them from their packages.
- **Main figure.** The trie brings in 18 crates, five of them directly, down from 129. It hashes a branch in 47 ns,
  against 51 ns with the library.
- **Status.** Current.

Code: `crates/trie/src/hash/avx512.rs` and `xtask/src/packages.rs`.

## The problem

The trie does no I/O, and should suit any program that checks proofs. But since [it began to hash in waves](store-cpu.md)
it called one function of `commonware-cryptography`, which hashes sixteen messages in the lanes of an AVX-512 vector.
That crate brought an async runtime, two C libraries and several signature schemes with it. Nobody would take that on to
verify a proof.

## The options

| Option | Result |
|---|---|
| Turn off the library's default features | Its manifest still asks for `aws-lc-rs`, `blake3`, `curve25519-dalek`, `p256` and more, whatever the features |
| Hash one message at a time, with `sha2` alone | 110 ns a branch, against 51. An earlier measurement gave 6.2 ms against 5.1 ms for verifying a block's proof |
| Keep the library behind a feature that the node turns on | The crate alone would be slower than the one that we measure, and its default path would be the less tested one (*reasoned*) |
| **Write the kernel** | About 180 lines, written from the standard with the compiler's intrinsics, and one `unsafe` block |

We prefer libraries for everything but the trie, the store and the join, and most of all for cryptography. This is an
exception that can be checked completely: a hash has no secrets and no timing to leak here, a property test compares the
kernel with `sha2` for every mix of lengths, and the protocol's test vectors pin the roots. A wrong lane would give a
wrong root on the first block. The `unsafe` block only calls the kernel after the processor's features have been checked.

Our kernel also does less than a general one. A node's preimage has 33 to 65 bytes, so it takes one or two blocks, and
the second has only two words that are not zero. Each lane is padded for its own length, so the trie no longer sorts
leaves by the length of their values before it hashes them.

## Measurements

Both kernels ran in turn in one small program, on one core of a busy AMD EPYC with AVX-512. Each figure is the least
thread CPU time of 15 rounds. The first of three passes was disturbed for both and is left out. The other two agreed
within 2%, but for the library with 24 branches, which once took 89 ns.

| | The library | Ours |
|---|--:|--:|
| A branch, among 256 | 51 ns | 47 ns |
| A branch, among 24 | 67 ns | 62 ns |
| A branch, among 6 | 120 ns | 123 ns |
| Verifying a whole subtree of 8,000 leaves | 1.04 ms | 1.04 ms |
| Verifying a proof of 2,000 keys among 400,000 | 1.78 ms | 1.69 ms |

The store's walks were [rewritten for readability](store-walks.md) at the same time, and that entry has the benchmark of
both changes together.

## What we got wrong

- **That a vector pays from four messages on.** One pass takes about 730 ns however few lanes are used, so four branches
  cost 182 ns each, against 110 ns one at a time. Fewer than seven now go one at a time.
- **That `cargo package` can be run again and again.** When it verifies several packages together, it unpacks each
  dependency into cargo's cache under its name and version, and never does so again. We added a function to the trie and
  called it from the store, and the second run failed, because it built the new store on the old trie. It could as well
  have passed a broken package. So `cargo xtask packages` unpacks the packages itself, builds them together, and runs the
  example of the sync. That took a minute on a busy machine the first time.
- **That the TypeScript client could be packed.** Its manifest named only built files, and nothing built them before
  packing. A test now packs a clean copy, installs it in an empty project, and pays with it on a real network.
