# A chain that had been halted for ten minutes did not start again

- **Decision.** A validator asks each peer for at most 16 old certificates a second, and does not pass them on. And
  [a long halt now has few views](bug-long-halt-exhausts-files.md), so there is little to fetch.
- **Main figure.** After a halt of 12 minutes, four honest validators made no block in 2 minutes. The same run now
  makes one within 6 s.
- **Status.** Fixed.

**How it showed.** With one validator of four down and one that abstains, a quorum still times views out, about 27 a
minute. A validator that returns must fetch the certificate of every view that it missed before it can vote for a
block. The audit of `59d6e77` saw that fetch stand still beyond about 130 views for each peer that had them.

**Cause.** The engine asks for all the certificates at once, at up to 100 a second from each peer. A peer reads 32
messages a second. So requests queued, every reply came after the engine's timeout of 0.5 s, and the engine asked again.
The returning validator's votes waited in the same queue.

**Fix.** The sender paces that channel at half of the peer's rate (`transport/channel.rs`). A `nullify` certificate more
than eight views old is not passed on, since hundreds of them would use up the rest of that rate.

With that alone the fetch takes about a seventieth of the halt, which is over the 15 s of `duty` after 20 minutes. With
the rests, two peers supply the views of an hour's halt in about 7 s, those of eight hours in 30 s, and those of a month
in under three minutes, by calculation. So after a halt of over about three hours, a small set misses those 15 s.
Requests [have since been bundled](bug-slow-return-to-a-halt.md).

A long fetch outlasts the 30 s for which a new connection wakes the others, and the chain then went back to rest. So the
validator wakes them again when its fetch ends.

**Cost.** None in a running chain. No message changes.

**Test.** `the_chain_goes_on_when_a_validator_returns_after_hundreds_of_views_without_a_block`, in
`crates/consensus/tests/cluster/halts.rs`. It turns the long rests off and has every leader pass, to make 500 views
quickly. It takes about a minute, and fails without the pacing. The test after it fails without that second wake.
