# The gate never ran the program that users run

`cargo xtask test` now runs the faults that need no liar on a release build with the default features, half of all faults over QUIC, and a third with both fees.

## Who found it, and how it showed

A review of the code. Every node in the gate was a debug build with all features. A release aborts on a panic, checks no overflow, and
has other code for the mesh's sender and a record's size. One fault run of 87 used QUIC, which validators use on ordinary links. No fixed
fault scenario had a fee. No network had run the library for signatures that processors without AVX-512 use. The large model check, which alone had
found a hole in the signing fence, was run by nothing. The test that a default build cannot misbehave was compiled out of every run.

## The fix

- `xtask/src/shipped.rs` builds the command as `cargo install` does, and checks that it has no `--misbehave`. That replaces the test that never ran.
- `checker/faults/forms.py` gives each run its build, and draws its transport and fees from the run's seed. A run that is started alone thus has the form that it had in its batch.
- A test build takes the other library if `KESTREL_OTHER_SIGNATURE_LIBRARY` is set. `cli/tests/cli/processors.rs` runs two validators with each.
- The large model check is a stage of its own.

## Options that were not taken

| Option | Why not |
|---|---|
| Run every fault on both builds | The fault runs take 520 s, so the gate would come close to its 40 minutes from cold |
| Check overflows in the release too | It would make any wrap that a peer can cause end a node. That needs a long run of the fuzzers first |
| Let each test process pick a library by chance | A failure could not be repeated |

A share of a quarter gave only 6 runs of the release build fees under the gate's seed, so the share is a third.

## The cost

The runs that moved to the release build no longer notice an overflow or a failed `debug_assert`. The runs with liars, the simulator and all Rust tests still do.
The large model check took 405 s on eight threads of a busy machine, or 27 minutes of CPU. It now runs in two halves at once, beside the builds.

## The tests

`checker/tests/test_forms.py` holds the gate's batch to those shares. The planted bug `libraries-disagree` must fail the mixed network.
That network sends ordinary and spoilt signatures. The edge cases of the curve are still compared only by unit tests.
