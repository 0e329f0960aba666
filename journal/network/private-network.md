# A private network: TLS with the nodes' own keys, and a list

- **Decision.** A node whose config has `admitted` dials with TLS 1.3, and deals only with the validators of its newest set and the last epoch's, and the keys on that list. Other nodes stay unencrypted, and speak TLS when asked.
- **Main figure.** A private joiner behind sentries was on duty after 1.5 and 1.7 s, [on a busy machine](../mempool/sentries.md).
- **Status.** Current.

Code: `crates/net/src/{privacy,tls,pipe}.rs`, and `crates/node/src/admitted.rs`.

## The problem

An independent reviewer (a model) started a follower that nobody had admitted, and it held every account after 3.6 s. All of that passed unencrypted. A firewall was no answer either, since payments then [crawled](../mempool/sentries.md).

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| The cipher | The mesh's handshake; QUIC's; TLS | **TLS from `rustls`, with raw public keys.** The mesh's must know the listener's key before it dials, and a blank node knows none of today's. QUIC carries only part of the connections. TLS lies above the move to QUIC, which therefore needed no change, at the price of encrypting those bytes twice, as the mesh does |
| Who is admitted | A list on the chain; one in each node | **In each node.** A list on the chain needs the governors for every follower, and a new record. The price is that one validator can admit whom it likes. It could pass the data on anyway |
| Encrypt everywhere | Always; only when private | **Only when private.** A cold call takes three round trips in place of two, and an open node gives the same bytes to whoever asks. It would also need a fallback for `728ee5cb`, which whoever can overhear could force |
| Where the list is | A file of its own; the config | **The config,** which is read again each second. That is no new format |

## What took thought

- **A follower that is admitted but not private would serve everybody.** So a private node refuses a follower that does not say that it is private too. It only logs that of a validator, or no running network could be closed one node at a time.
- **A blank node cannot tell a validator of today from an impostor.** It may ask any configured address for `peers` and `head`, whose requests hold no secret. The handovers in the reply name the keys. It sends queries and transfers only to keys that it admits.
- **Governors have no node key.** Their commands call `census`, `participation`, and `head` without blocks. Those stay open, also without TLS, so the commands of `728ee5cb` still work. Whoever reaches the port therefore sees headers and validator sets.
- **A key that is struck off keeps its connections,** so each call is judged anew.
- **A validator that has left stays admitted for an epoch.** At first it did not, and that [halted a chain](../runs/attacking-the-private-network.md).
- **The server can no longer speak first,** since the caller's first byte says whether TLS follows. A test had waited for the server's settings to learn that it was accepted. It now opens one more connection and waits for those.

## A validator that lacks the setting

A validator or standby without `admitted` was given everything and served anybody, for ever if one `init` had lacked `--private` (KI108). **It now closes itself, with an empty list, once f + 1 validators have said that they are private.**
They say so in their replies, over TLS, so each word has a key. The node notes it in the file `private` in its home, and is then closed from the first moment of each start.

| Option | Why not, or why |
|---|---|
| Private nodes refuse it, unless a setting says that the chain is being closed | It gets every block over the mesh all the same, and would serve those |
| It ends with an error | Closing a running chain would halt it |
| A mark in genesis, or on the chain | The first helps no chain that is closed later, and the second needs a protocol |
| It closes on one validator's word | One liar could shut every follower of a public chain out |
| **It closes on the word of f + 1** | Built. One of those is honest. To be current it must hear from a quorum, so on a private chain it closes no later than that |

Only a node whose config has `admitted` says so. If those that have closed themselves did too, they would keep each other closed, and a chain could not be opened again one node at a time.

**The cost.** While a chain is being closed, the last validators close before their turn, and serve no follower until their config lists it. That then needs no restart.
**What stays.** A blank node is open from its start until those replies, a few round trips, and for as long as it reaches no more than f private validators.

The first form of the test in `net/tests/private.rs` failed since nodes greet their validators by themselves, and had closed before it asked.

## Not done

A handshake waits in the strangers' queue, so under a flood a private validator's new connection can wait up to 2 s. An open one shows its pass out of turn.
The API has no TLS, and `deploy/nginx.conf` remains the way. Archives and backups are not encrypted.
