# Greetings to unreachable validators starved a follower's only peer

**A follower that reached only another follower could take a minute to greet it again.** Some places for greetings are now kept from the validators.

**How it showed.** Genesis named 300 validators, and a firewall dropped all packets to them. The follower's one seed was restarted. It was connected again after 8 to 56 s,
and once not within 60 s. With 60 validators that took 0.5 s at most.

**Who found it.** A tester of followers, on `c9fa989`.

**The cause.** A node has at most 64 greetings under way, and validators come first. A greeting that gets no answer holds its place for 3 s, so they took every place as it came free.

**The fix,** in `net/src/book.rs`. Validators take at most 56 of the places.

**The cost.** If most validators are unreachable, a node tries an eighth fewer of them each second.

**The test** is `validators_whose_packets_are_dropped_do_not_keep_a_seed_from_being_greeted`, which failed without the fix.
