# A validator's greeting could be replayed for an hour

**Each greeting now counts once, and a key has at most two unfinished handshakes.**

**How it showed.** A review of the code found that the mesh's signed first message holds for as long as clocks may differ. A copy cannot finish the handshake. But it got a
validator's place in the table of handshakes, and a ticket for QUIC. In a test, a validator answered a copy.

**Fix.** The gate notes the greeting's time and two bytes of its random key. Once the signature holds, it refuses a pair that it has seen (`transport/greetings.rs`).
The messages are unchanged. A shorter life for greetings would part validators whose clocks differ. Demanding ever later times would shut out one whose clock was set back.

**Cost.** 1,024 numbers for each validator at most, which were [too few](bug-fast-clock-shut-out-a-standby.md).

**What remains.** A node forgets them when it restarts, so each copy under an hour old then counts once more.

**Test.** `a_copy_of_a_greeting_is_not_answered` fails with the refusal taken out.
