# One stranger could make a validator dial it until it crashed

- **Decision.** A node greets at most four learned addresses a second, in equal parts by who named them. It closes an
  unused connection whatever the peer sends on it, and sooner when files are short.
- **Main figure.** The attack took all 16,384 files of a validator in 110 s. It now has at most 225 after 70 s.
- **Status.** Fixed.

**How it showed.** In the audit of `59d6e77`, one address greeted a validator 200 times a second, each time under a new
name for itself. The node dialled every name. The stranger never answered the ping, and sent a few bytes twice a second.
The node kept every connection, and aborted when it could not open its journal. With a limit of 4,096 files, all four
validators had aborted after 40 s. An unfinished frame on each connection took 2.4 GB in 40 s, and a stranger that
claimed another chain wrote 5,490 lines of log in 30 s.

**Cause.** The wait for a pong went on for as long as any byte arrived, and the check for an idle connection came only
after it. Nothing bounded the rate at which learned addresses were greeted.

**Fix.** Idleness is also checked during that wait. Learned addresses are greeted four times a second, after a burst of
32. Only seeds and validators are logged for being of another chain.

That rate alone would have opened another hole. A stranger that filled the address book would have got nearly all of the
greetings, and an honest follower one in a thousand. So the sources of addresses take turns. And once a node has dialled
connections for an eighth of its limit on files, an unused one to a stranger is closed at its next ping.

We ran the attack again in its four forms, for 30 to 70 s. The node had at most 225 files, about 140 MB and five lines
of log. With a limit of 1,024 files, and a stranger that answers pings, it had 214.

**Cost.** A follower finds live followers more slowly in a book that is full of dead addresses. A dialled peer that lies
about blocks still gets a line in the log, which the same rate bounds.

**Tests.** `a_stranger_with_ever_new_names_is_dialled_four_times_a_second_and_hides_nobody` in
`crates/net/src/book/tests.rs`, and `a_dialled_peer_cannot_keep_an_unused_connection_by_never_answering_a_ping` in
`crates/net/tests/strangers.rs`. `crates/net/tests/few_files.rs` tests the early close.
