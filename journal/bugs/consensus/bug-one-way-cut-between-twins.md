# A cut in one direction let two processes sign with one key

**A process kept tenure while bytes arrived, though its peers no longer heard it and had gone to its twin.** Tenure now rests on leases that run from the moment of asking.

**How it showed.** An independent tester (a model) got conflicting votes from a failover among four honest validators (F1). We had only that description.
With one-way cuts added, [the model check](../../consensus/one-key-twice.md#the-model-check-and-what-we-got-wrong) finds a conflict with two faults. Behind relays that drop what the primary sends, the real engines of both were voting at once.

**Cause.** The peer's 3 s of silence and the holder's began at different moments. The model had assumed that they do not.

**Fix.** The holder repeats the fence's question, with the time in its nonce, and counts a peer only while an answer is recent by that time. Until then, and for as long as
a pause can go unnoticed, the peer answers no other process with that key. `441817a2` echoes any nonce, so no message changed.

| Validators | Asked every | Counts for | Others wait for |
|---|--:|--:|--:|
| up to 40 | 1 s | 4 s | 5.25 s |
| 300 | 7.5 s | 10.5 s | 12.1 s |

**Leases alone were not enough.** With three faults the model still found a conflict. A process that began again took every open connection for its own, also one whose
peer still owed a lease to the twin. Now a connection counts only once it has answered.

**Options,** only reasoned about:

- A lease of 3 s needs no promise from the peer, which waits that long anyway. Among 300 it would take 300 questions a second from each.
- Making every new process wait would close the last case below, but would hold up each restart's first vote by 5 s.

**Cost.** A promotion waits for the leases even after a kill or a clean stop: one each took 5.8 and 5.7 s, where they took under one. After a pause it took 5.0 s.
The model has grown to 8.4 million states. Each validator sends up to 40 questions and 40 answers a second, in place of most keepalives.
One whose answers take over 3 s from all but f peers stops signing meanwhile. Peers of `441817a2` promise nothing, so the old rule of silence stays beside the new one.

**What is left.** A process that is started without `--standby` just as the peers' connections are reset looks like a restart, and is answered at once. If its twin runs and is not told of those resets, both can sign until its leases end.

**Tests.** `a_validator_that_hears_and_is_not_heard_stops_signing_before_its_twin_begins` fails without the fix. `a_primary_that_counted_on_arriving_bytes_signed_against_its_standby` keeps the old rule in the model.

**Later.** [That case](bug-twin-passed-for-a-restart.md) was closed. So was one in which [a peer restarts](bug-restarted-peer-forgot-its-lease.md).
