# One stranger could stop the fill of every follower

- **Decision.** What validators give a crowd of followers is shared among origins. Urgent replies take at most three
  quarters of it, and an origin that is refused though it owes nothing gets a turn.
- **Main figure.** Under the attack a blank follower stayed at 0.1% of the state for a minute. It is now complete in 2
  s.
- **Status.** Fixed.

**How it showed.** In the audit of `59d6e77`, one address called under twelve instances, and so counted as a crowd. It
asked each validator for chunks on the urgent lane, and reset each stream before any data was sent. That took 95 KB a
second for the whole network, and no follower could fill from a validator while it lasted.

**Cause.** The crowd's rate was one bucket for all origins. Urgent replies were never refused and filled it to 6 s, and
every stranger's bulk request was refused above 2 s.

**Fix.** Bulk replies are charged to their origin's part of the rate, and urgent ones hold that rate up for at most
three quarters of the time.

That was not enough against many addresses. With enough of them, some always owe nothing, so the total stays at the
ceiling and whoever asks most often finds every opening. A follower stays away for as long as it is told to, and in a
simulation with 60 such addresses it got nothing in ten minutes. So a refused origin that owes nothing now gets a turn.
Turns are given in order, one every 2 s, and each is worth half a second of the rate whatever the others have taken.

**Cost.** Validators may give a crowd a quarter of that rate more than before. Against many addresses, a follower gets
about a quarter of an equal part. That slows its fill, and does not end it.

**Tests.** `a_stranger_that_floods_either_lane_leaves_another_origin_a_part` and
`a_stranger_with_many_addresses_that_asks_all_the_time_leaves_another_origin_a_part`, in
`crates/net/src/follower_limit.rs`.
