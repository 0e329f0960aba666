# A stream of payments that gave way ended as if it were whole

`curl -f` exited with 0 at block 8 of the 26 that it had asked for.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** All 256 streams were open, most from one address, and another client came.

**The cause.** An evicted stream just ended, as one does at `to_height`.

**The fix.** It ends with a `refusal` of the code `busy`. Within an event, where that would be no event of its own, the connection is broken off.

**The test** is `a_stream_that_gives_way_does_not_end_as_if_it_were_whole` in `crates/node`.
