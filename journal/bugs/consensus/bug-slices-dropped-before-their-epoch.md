# Bug: the first block of an epoch was dropped before its proposal

- **Decision.** A relay keeps the slices of a coming epoch, whether or not anything holds them.
- **Main figure.** The largest gap between full blocks across nine epochs fell from 3.62 s to 1.17 s.
- **Status.** Fixed. It cost time, and no answer was wrong.

Code: `Relay::tick` in `crates/consensus/src/blocks/relay.rs`.

## What was seen

Each of three runs at 50,000 transfers a second had a gap of 3.9 to 4.0 s at `728ee5cb`, where `441817a2` had at most 2.1 s. Six more on an idle machine had 4.3 to 4.9 s. In all six it
was the first view of an epoch, while one validator of four was dead. The others abstained since the block did not arrive, and the view timed out after 3 s.

Among 300 machines the same gap took 5.0 s. There the block was built 0.8 s before its epoch began, and **only the five slowest machines had it.**

## The cause

An epoch's first leader sends its slices ahead, and the epoch begins only once the last block of the old one is final. Every 50 ms the relay dropped each stream that was
not of the present epoch, unless something held it. The only holder was the task that executes ahead. So a node that finished before the epoch began lost the slices, and so did
the relays. A leader keeps no pieces for those who ask, and a whole block is fetched only once it is notarized.

It takes a leader that is done early, as one is whose block reaches a limit. `728ee5cb` held blocks back for a joiner, which may be why it showed only there.

## Wrong guesses

- **The joiner's late votes, or the end of the holding.** Real nodes on one core each, and hollow ones at 50,000 a second, showed no gap over 1.5 s. Each crossed only one epoch's end.
- **A leader in debt for its own last block,** since at first the same joiner had led both views. That is a fault of its own, but among 300 the two leaders differed.

## The check

Three real validators of four ran with epochs of 5 blocks, a limit of 2,500 under a load of 3,000 a second, and round trips of 150 ms. `728ee5cb` had two gaps of 3.5 s in 45 s.
One build with a switch, run side by side with one seed, had 3.62 s without the fix and 1.17 s with it. `slices_that_came_ahead_of_their_epoch_are_still_there_when_it_begins` failed before it.
The gap was also gone from one run at 50,000 a second.
