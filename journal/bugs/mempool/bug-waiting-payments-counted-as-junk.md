# Payments that waited for another height counted as junk

**Under protocol 1, a node whose clients paid empty accounts of genesis lost its turns at the leaders, for all its clients.** Such payments now cost their node nothing more than others.

**Who found it.** A review of the code. The test below then showed it.

**Cause.** Those payments [wait for a height that seven divides](../../recovery/deriving-account-fees.md#until-the-switch). A leader charged a peer for every transfer that it did not choose, and so also for their senders' later nonces.

**Fix.** From the first payment that must wait, the leader also reckons what it would have chosen without that rule. Those are not charged, and earn no credit.
To excuse every payment to an empty account was rejected, since junk could then be addressed to one.

**Cost.** Such a leader selects twice for the rest of its block. Protocol 2 has no such payments.

**Test.** `payments_that_wait_for_another_height_cost_their_peer_turns_only_if_they_are_junk`.
