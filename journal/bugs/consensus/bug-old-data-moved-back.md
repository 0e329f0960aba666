# Old data passed once its successor was deleted

**Data that was moved back, or copied before its first start, had nothing to be compared with.** The home now notes the newest stamp's number in `trust/`.

**How it showed.** A review of the documents held [our list of unnoticed cases](../../consensus/restored-data.md) against the promise. In a test, three founders of four with their data from before the first start began to vote again.

**Cause.** A move keeps birth times, and data without a stamp was believed. Only newer data in the same home could show either.

**Fix.** Once a run has a block, it syncs its stamps and then makes the empty file `trust/origin-N.CHAIN`. In the other order a power cut could make sound data look old.
Blocks or a state with a lower number, or with none, count as restored. That includes a wiped founder that loads genesis again.

**Cost.** Five syncs for each start, which nothing waits for. To begin the same chain again, as in a trial, `trust/` must go with `data/`. A home that is read-only, or is restored as a whole, gains nothing.

**Tests.** `data_from_before_the_first_start_does_not_begin_the_chain_again` and the last step of `old_data_that_is_swapped_back_counts_as_restored` fail without the fix.
The other tests of copies now remove `trust/`, and the lab's `restore` the note, so that they still test what they did.
