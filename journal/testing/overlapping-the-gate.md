# The gate runs its stages side by side, and goes on after a failure

`cargo xtask test` builds once, runs what only computes, then the simulator, then the tests with sockets, and last the fault runs. It ends with each stage's time.
`cargo xtask quick` leaves out all that opens sockets, and the builds for fuzzing and packaging.

## The problem

The gate took 32 minutes, printed no times, and stopped at its first failure. `cargo test` runs one test program at a time, although most of ours wait for blocks. And the commands were
built twice, since `cargo build` gives the dependencies other features than `cargo test` does.

## The options

| Option | |
|---|---|
| `cargo-nextest`, with all tests in one pool | Not tried. It would have to be installed first, and our own runner takes 80 lines |
| Everything at once | Not tried on purpose. But the first run shared its machine, at a load average of up to 700: the fault runs took 18 minutes, and two timed out for want of cores |
| **Overlap only stages of one kind** | Chosen. No compiler runs beside a real network |

Building with `--examples` keeps the features of the tests, which ended the second build.

## What it showed

That first run took 31 minutes, and had failures in six stages. The old gate would have shown one of them in each run.

`quick` lints only with all features. For a quarter of an hour the default build did not compile, because the filler's disk returned another type of error than the plain one. Only the whole gate checks that.
