# A halt went on for minutes after the congestion that caused it

- **Decision.** In a long halt each validator pings the others. A rest ends once a quorum that was late has answered
  promptly for 3 s.
- **Main figure.** In a simulation the next try comes within 6 s of the network clearing. It could take five minutes.
- **Status.** Fixed for delays of the network. A cause that ends with no sign is still [a known
  issue](../../../README.md#known-issues).

**How it showed.** We listed it as a cost when we added [the rests](bug-long-halt-exhausts-files.md). A test now shows
it with four honest validators, whose messages each take two block times. Every view times out, no connection breaks,
and after 64 views the validators rest. When the delay ends, they go on resting.

**Cause.** Only a new connection or a validator's own word ended a rest, and the end of a delay brings neither. Besides,
links that break during the congestion use up the eight wakes that each validator has.

**Fix.** Once a halt is near its first rest, a validator asks all the others a question every two block times, and
counts who answers within one. That is the question of the fence, with a nonce of its own, so no message is new and the
fence never hears the answers. If a quorum was late during this try or its rest, and has since been prompt for 3 s,
the rest ends. That gives one try of eight views, and needs none of the wakes.

The rests must still bound the views, and a network that flaps gives this sign again and again. So can a liar, whenever
the quorum needs it. After eight such tries in one halt, each demands twice as long a calm as the one before. That soon
exceeds any rest, so a simulated month of flapping has under 200 views more. A rest ends only when a quorum has ended
it, so liars cannot add views beyond the honest validators' allowance.

**Cost.** During a long halt, a question and an answer between each two validators in each direction every 2 s. Nothing
is written, and a running chain sends nothing more. No large set was run.

**What remains.** Some causes end with nothing to observe but a view that succeeds. A faulty validator may stop
withholding its `finalize` votes while the quorum needs it. A disk may become quick again, which only a write would
show, after its validator has used up its wakes. To a resting validator such a halt looks the same before and after, so
a rule that tries within 15 s of the end must try every 15 s throughout. The engine cannot try a view twice, and keeps
each, so that would undo the bound. Nor is there a sign if round trips stay over a second, though views might succeed.
[We were wrong about the liar and the disk](bug-halt-outlasts-a-liar-or-a-disk.md).

**Tests.** `views_come_to_rest_on_a_congested_network_and_go_on_when_it_clears`, in
`crates/consensus/tests/cluster/halts.rs`, waits in vain without the pings. In `pacing/rest.rs`,
`a_network_that_is_steady_adds_no_views_to_a_month_and_one_that_flaps_adds_few` holds the bound, and
`a_long_halt_whose_cause_ends_without_a_sign_is_over_within_15_seconds` is still expected to fail.

**Who found it.** A developer who attacked the fix for long halts.
