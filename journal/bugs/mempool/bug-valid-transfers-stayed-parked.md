# Valid transfers stayed parked

- **Decision.** A recheck judges a sender's parked rivals too, and wakes the first that applies. A node remembers which
  recipients had no account, and wakes their senders when a block makes one.
- **Main figure.** A valid transfer behind eight overdrafts stayed parked in 10 of 10 cases.
- **Status.** Fixed.

**How it showed.** A tester of the promises found the first three cases at `13e0537`, and a tester of the clients found
the fourth. In each, a transfer stayed `parked` although its funds and its nonce were there. No money was lost. *Rivals*
are transfers of one sender with one nonce.

| Case | Cause |
|---|---|
| Funds came that covered only the ninth of nine parked rivals | A payment [wakes eight](bug-waking-parked-junk.md), and only one that became final woke more |
| A right amount followed two that forgot the fee for a new account | The recheck read only the first recipient. It took the second transfer for valid, and parked the third behind it for good |
| A node jumped over the 16,385 nonces before a parked one | It woke only what was near the last nonce that it had seen |
| Every validator had parked a transfer for the fee of an account, which somebody else then made. It was sent to a follower again and again | Making that account woke nothing, and a leader ignored a relayed transfer that it had parked itself |

**Fix.** The few transfers that a payment wakes now only have to bring about a recheck. That goes through all rivals of
the sender's next nonce, parked or not, and wakes the first that may apply. So a sender that has a valid transfer here
always has one in the outbox. A rival that a peer relayed no longer parks a client's, since it may never become final.

A recheck still reads one recipient for each sender, but the transfer keeps the answer, and the next recheck reads
another. A final block that pays an absent recipient corrects the answer and wakes one transfer of that sender. A jump
forgets which were absent, and wakes everything, however far its nonce.

An answer that a recipient is absent is not kept if the state was over two blocks old, since the node no longer knows
who was paid since. Such a transfer must be sent again. That now works through any node: a leader keeps a relayed copy of
what it has parked. The copy takes the peer's room and must pass the sample, or a stranger with no funds could get junk
past the sample by having it parked first.

**Cost.** Each wrong try that lacks only the fee for an account delays the right one by a recheck, which is four blocks.
A recheck reads no more accounts than before, and wakes at most one transfer of a nonce, so a few bytes still cannot
bring parked junk back. But it passes over the parked rivals of each nonce that it judges. In a test build that took 0.2
to 0.3 s for 288,000 rivals of 18 senders, and whoever parked those can bring it about once in four blocks.

**Tests.** The model test in `crates/mempool/src/pool/tests/model.rs` left a valid transfer parked in 34 of its 1,000
sequences before the fix. `waking.rs` beside it has four tests for the first, third and fourth case, and `rivals.rs` has
`a_stranger_cannot_keep_a_correction_back_with_the_overdrafts_before_it` for the second. All failed before the fix.
`a_stranger_with_no_funds_gets_no_junk_relayed_by_having_it_parked_first` in `crates/mempool/tests/network.rs` guards the
sample.
