# Nobody was charged for forged handshakes

**All strangers together now get 2,048 handshakes a second at the mesh port, which is what each subnet had.**

**How it showed.** A review of the code found that anyone can name a validator, and so have a node check a signature on the threads of consensus. The transport limits each
address and subnet, and not their sum.

**Fix.** The listener charges each connection to its address, and closes it unread if that address has had most of the rate (`runtime/callers.rs`).
With one rate, thousands of addresses could have kept validators out. So addresses that the node has dialled, or from which a validator has called, share a second one.
The rate is no lower because every validator may be behind one address.

With 8,000 forged handshakes a second from 16 subnets, a validator used 4.6 s of CPU time in 10 s, against 8.1 s before. That is one run each, in the debug profile.
A refused connection must still be accepted and closed.

**Cost.** During such a flood, a validator's first call from an address that is not its listed one can be refused. It calls again, and is also dialled.

**Test.** `strangers_share_one_rate_however_many_they_are_and_keep_no_validator_out` fails with the refusal taken out.
