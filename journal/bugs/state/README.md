# journal/bugs/state

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [A check left frames and cells in the page cache](bug-check-left-frames-in-the-cache.md). If the device had lost the end of the state's log and the cache still had it, `db verify` did not save it.
- [A node held the version that it started with for good](bug-first-version-held.md). With no fault at all, a node never freed the files of its first state or the history of later changes.
- [A node answered from the state of another chain](bug-foreign-state.md). A node that was given another chain's snapshot served its balances as final.
- [An idle validator's memory crept up, and we found no leak](bug-idle-heap.md). The audit of `59d6e77` saw an idle validator's resident memory rise by about 1 KB a block.
- [Lookups disagreed on a bundle](bug-lookups-disagreed-on-a-bundle.md). In a bundled fragment, `get` called a key missing, `get_many` found it, and `holes` named nothing to fetch.
- [Memory had no bound while the store opened](bug-memory-while-opening.md). A store that is opening keeps what it is given in memory, and nothing counted that.
- [A test took seals for garbage](bug-seals-taken-for-garbage.md). The store's seeds 7112 and 7161 failed with "garbage stays".
- [A skip dropped paths that queries had verified](bug-skip-overtook-queried-paths.md). A follower with under half of the state lost 7 to 10% of the paths that it had verified for queries.
- [Zeros hid the rest of a file, and other junk was read whole](bug-zeros-hid-the-rest-of-a-file.md). A zeroed megabyte at a multiple of 32 MiB passed for the end of a log, and a file that had gained gigabytes of other bytes was read into memory.
