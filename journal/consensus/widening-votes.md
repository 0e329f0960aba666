# Votes widen by steps

- **Decision.** A vote that gets no certificate goes to 3, 10, 30, 90 and so on, after 0, 0.5, 1.25, 2.75 and 5.75 s. It used to go to everyone after 1.25 s.
- **Main figure.** Behind a slow quorum of 300, a vote costs each validator 57 messages where it cost 223 (calculated).
- **Status.** Current. It changes the fallback of [collectors](collectors.md).

Code: `crates/consensus/src/voting/reach.rs`.

## The problem

An independent reviewer (a model) read that a vote goes to everyone when no certificate has come for 1.25 s. That was meant for faulty collectors. But a voter cannot tell those from a quorum that is slow,
and under overload the quorum is. So just then each of 1,000 validators would send and receive 1,000 more messages for a vote, and check 667 signatures. A view in which some time out and others
send `finalize` leaves both kinds of vote unanswered. A repeated `nullify` went to everyone after 1 s.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Collectors say that they are still waiting | A faulty one would say so too, and an honest one would send n more messages |
| Stop at f + 1 collectors | That is still a third of the cost. And where the quorum is exact, all must reach the same one, which their connections may not allow |
| Stop at ten | With two thirds new, the ten are drawn from the f + 1 older validators. In a test among 100, they were all faulty in over half of the views |
| Three times as many after twice the wait, until all have it | Kept |

From the third step on, the draw ignores who is new or slow. So thirty are all faulty less than once in 10^14 views, unless keys were chosen for that, and voters who disagree about the slow still meet.
The last step has everyone, after 11.75 s among 300, so the guarantee is the old one, later. A `nullify` goes to thirty after 1 s, to everyone after 3 s, and then every 2 s as before. Sets of up to 30 behave as before.

## Measured

`cost_of_a_slow_quorum` in `tests/cluster/figures.rs` runs exactly a quorum in one process, with empty blocks, and then makes one validator slow. The machine was busy. Counts are for one validator and block.

**The first comparisons misled.** The builds also differed in [their leases](leases-of-one-length.md), whose cost goes by the second, and so grows with a slow block. With both changes, 100 of 150 validators sent 1,027 packets for a slow block, against 754.

**The gain was not shown by measurement.** Two builds that differed only in this change ran in turn with 81 of 120 validators, on four cores that they overloaded. A slow block took 927 and 942 packets with the old rule, in 3.0 s,
and 1,826 and 1,012 with the new, in 6.3 and 3.5 s. That is 290 to 310 a second for both, most of them for leases. The calculated gain at that size is only 46 messages. It takes a count of votes alone, in a set of 300.

**The first version would have gained nothing among 100** (calculated). It let all thirty collectors send the certificate to everyone, where ten had. That is 20 more messages for each validator, and so were the two earlier steps' repeats.
Now the further twenty each tell a random fifth of the set. With gossip that misses well under 1%, who get the next certificate.

With two thirds of 300 up, a vote and its certificate cost each validator 223 messages before, and 57 now. Among 1,000 it is 690 and 57 (both calculated).

## The rule in detail, at `fae65c84`

- **Votes go to three collectors,** chosen anew for each view and kind of vote, who send the certificate to all. If none
  comes, the vote goes [further by steps](widening-votes.md): to ten after 0.5 s, to thirty after 1.25 s, and then to three times as many after twice the wait.
