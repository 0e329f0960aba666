# Polls do not pass a long line of followers

**The fifth follower in a line cannot answer a client's poll, and the sixth is never current.** This is open. No answer is wrong.

**How it showed.** Six followers each reached only their neighbours. The fifth was ready and answered for accounts, but refused `/v1/poll`, so `kestrel balance` failed there. The
sixth refused all queries. With round trips of 150 ms, the fourth refused four of nine polls.

**Who found it.** A tester of followers, on `c9fa989`.

**The cause.** Each relay [adds a level](../../../docs/network.md#being-current) of nonces to the answers, and a reply has at most five. Each also adds its delay, which comes out of the lease.

**Why it is open.** The bound keeps a liar from padding answers without end, so some bound must stay. A higher one would not help across long links, where the time runs out
first. The documents had not named it, and now do.

We later built a bound of eight, and ran nine followers in a line with no delay between them. The fifth then served ten polls of ten, the sixth three, the seventh two, and the rest none.
From the sixth on, none was ready: a relay polls twice a second, so the lease runs out. That gains one step, and we took it out again for its price. Nodes and the TypeScript client of `441817a2` refuse six levels. A follower that passed on more would
stay with a liar that pads its answers, and all such callers behind it would fail. A higher bound must therefore wait until callers say how many they take.

**The test** is `answers_pass_through_a_line_of_six_relays`, which is expected to fail.
