# journal/runs

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [Earlier benchmarks](benchmarks-earlier.md). These are the oldest runs.
- [Earlier checks of the promises](checks-earlier.md). promises.md lists the promises, and has the results of the last check.
