# A node keeps no payment that it cannot pass on

- **Decision.** A node that is not current and reaches no validator refuses payments. A clean stop refuses new ones, and for up to 5 s waits for the others and hands them to peers. It saves what is left, for a start within ten minutes.
- **Main figure.** Nine restarts under 200 payments a second left 12 of 20 senders stuck, and now leave none.
- **Status.** Current.

## The problem

An independent tester (a model) put three followers behind a balancer. One had no peers and refused every query, but accepted payments. It held up 298 of a sender's 300, since later nonces wait for each one.
And restarts by the runbook lost accepted payments, since a planned stop was handled like a crash. The shipped clients send again, but a bank's own program may not.

## Refusing

| Refuse when | Why not |
|---|---|
| The node is not current | In a halt no node is. Payments that wait at the nodes become final in the first blocks after it |
| It has no peer | Two followers that are cut off together would still accept |
| Calls to the leaders fail | A follower behind a relay never reaches one. And an idle node makes no calls |
| **It is not current, and no validator is connected** | Chosen. In the tester's script all 300 are final, with 1.1 s at p99 |

Only the last was built. A follower behind a relay refuses during a halt, which costs its clients a retry. A minority that is cut off together with a validator looks like a halt, and accepts.

Refusing at once failed a test that sends as soon as its node is up, as a user's script would. So in its first 2 s a node has the request wait for a link. While it still opens its data, it accepts as before.

## Stopping

The node goes on voting and following until its outbox is empty. In three stops that we timed, that took 0.2 to 1.0 s. Only finality shows that a transfer is safe, and only waiting helps one whose earlier nonce is at another node.
For a halt or a backlog it also uses [the call by which peers adopt transfers](../bugs/mempool/bug-adopting-junk.md), which `728ee5cb` answers too. With three of four validators on that build, the nine restarts also left nobody stuck.

A peer adopts at most 4,096, and only those that apply. So behind a long backlog, or behind a gap, the rest was forgotten as in a crash.

## Saving the rest

We had decided against saving the outbox, since that helps no node that is retired, and would bring back days-old payments. But most stops are restarts, and an age limit ends the second objection.
**The stop now writes what is left to `unsettled-transfers` in the home, and a start within ten minutes takes it up.** On real processes, 5,999 transfers behind a missing nonce all became final after a restart.

| Question | Decision |
|---|---|
| How old may it be? | Ten minutes, about as long as a running node parks a transfer. It goes by the wall clock, either way, since in a halt heights tell no age. A wrong clock costs only what every stop used to |
| A rollback | `728ee5cb` passes over the file, and by the next upgrade it has as a rule run out. It lies beside `data/`, so it also outlasts a wipe |
| Is it trusted? | No. Each signature is checked again, which also finds damage and another chain's file. So it has no checksum |
| Send it through the API's way in? | No. Peers have meanwhile made much of it final, and such a batch [counts as junk](../bugs/mempool/bug-final-batches-refused-as-full.md). The rules for room could also refuse what they had once taken |
| Put it back unread? | No. Parked junk would count as funded, and leaders would refuse the node's batches. It waits up to 2 s for a first block, and then reads 1,024 senders at a time |
| Before the API opens? | No. A full outbox has 600,000 signatures, and duty comes first. So a lookup may say `unknown` in the first seconds, and a rival that comes then goes first |
| A stop meanwhile | What has not been taken up is saved again, with a new time |

Each transfer keeps its client's address and its order, so a restart gives nobody another's share.

**A wrong guess.** Our first test passed that part on the old build too. It sent the missing nonce at once, and leaders keep for eight blocks what they were sent. It now waits those out.

**What stays** of KI64 is a node that does not come back in time. It could wait until all is final, but a gap may never close. Peers could adopt more, which [strangers would use](../bugs/mempool/bug-adopting-junk.md).
The time to take up a full outbox was not measured.

## Clients that send again

A client asks the node that accepted a batch about its oldest unpaid transfer, and sends nothing while that is `pending`, for 32 blocks at most. The route existed, so older nodes answer too.
The lab's load does the same with `asks = true`. In `scenarios/surge.toml` that sent 150,000 transfers in place of 779,000, for 76,000 paid, with equally full blocks.
The price is that a node which lies can hold a payment up for those 32 blocks.
