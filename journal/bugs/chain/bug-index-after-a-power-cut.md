# After a power cut, the index of transfers came back late

The files of the index were never synced, so a power cut could take many of them, and making them again took longer than
the 5 s that are promised. Each file is now synced as it is written, once in 64 blocks.

## How it showed

The audit of `59d6e77` saw it once, in the drawn run `random-3` of the seed `7c41e0d3` on an overloaded machine. About 6
s after its start, a node had indexed only 160 of 263 blocks again. Its refusals were true, and could be retried.

## The cause

The index is a cache of the archive, and was thought to need no syncs. That is true of its answers, and not of the
promise that a restart forgets none of it.

## The fix

A full table is written under another name, synced, and renamed. A restart after a power cut then has the same work as
any other, which is the at most 64 blocks that were not in a table yet.

## What it costs

Two syncs in 64 blocks, on a background thread.

## The tests

`a_full_table_survives_a_power_cut` cuts a table to the length that was synced.
