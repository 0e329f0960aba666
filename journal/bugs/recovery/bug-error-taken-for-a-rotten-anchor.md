# A passing error was taken for a rotten anchor

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

One error in the [trial before a rewind](bug-rewind-to-a-rotten-anchor.md) made a node call a sound anchor rotten for as
long as it ran. An error now cancels only that request.

**Who found it.** A tester of the state, who attacked `334b249`.

**How it showed.** One validator of four had the only whole state, as its anchor. In the start that was to go back, one
`open` failed with `EMFILE`. The node never asked again, and payments stopped until it was restarted by hand, in three
runs of three.

**The cause.** The trial counted any error as a loss of the whole anchor, and `Store::anchor` then reported that.

**The fix.** An error leaves no finding. The node starts with its newer state, asks again after `repair_patience_s`, and
the trial is repeated. To fail the start instead would keep a node down for a file that only its anchor needs, although a
peer may yet supply the newer state.

**The cost.** Each error delays the rewind by one patience. While it lasts and nobody supplies the state, the node starts
itself again that often.

**The test** is `a_trial_that_meets_an_error_is_repeated_at_the_next_request`. In a rerun of the first case, the node
went back by itself 11 s after the error, with a patience of 10 s, and all became whole.
