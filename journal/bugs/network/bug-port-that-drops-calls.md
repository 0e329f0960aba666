# A validator whose port dropped calls was slow to get its links

**Its last link came after a median of 15.2 s, and at most 31.2 s. It now comes after 3.0 s, and at most 4.0 s.** Those are eight networks of four each, on a busy machine.

**Who found it.** We had [measured it](../../network/dialing.md#a-validator-that-cannot-be-dialed), and a review of the journal listed it as a broken promise.

**The cause.** The transport refuses a peer while it is dialing that peer, and a dial to such a port hangs for a second.

**The fix.** The peer's call is held until that dial has ended. We had rejected giving up the dial, since the caller is not proven yet and a stranger could keep two validators apart.
Holding the call ends no dial. A stranger can only put off the next one, by at most 1.2 s from the end of the last.

**The test** is `a_validator_whose_port_drops_calls_is_not_refused_while_it_is_being_dialed`. Without the fix 9 of its 24 calls were refused, and with it none.

**Promotions,** which meet the same dials, once took 10 to 18 s in 3 trials of 25 on an overloaded host. We later made a primary's machine vanish 26 times, and its standby could vote after 4.8 to 6.0 s.
In 15 changes of signer by a partition, the other twin signed after 5.5 to 7.1 s. Our first trial showed 50 s every other time, by our reading because it watched the events on a connection to the vanished machine.
