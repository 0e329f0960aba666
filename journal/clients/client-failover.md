# Clients that get past bad nodes

- **Decision.** Both client libraries rank their nodes by one number, the time at which each node's penalty ends. No
  node is ever banned. One honest node in the list is then enough, and each error says whether the caller or a node is
  at fault.
- **Main figure.** A failure, a lie or an answer slower than 250 ms earns a penalty of eight times the time that it
  wasted. A hung node is tried only once in 90 s.
- **Status.** Current.

Code: `crates/client/src/nodes.rs` and `clients/typescript/src/nodes.ts`. Commits `310f444` and `9796b5f`.

## The problem

The Rust client knew one node. The TypeScript client moved on after a refusal, but gave up at the first lie. It also
threw `VerificationError` for a mistyped key, and passed on a node's `bad_signature` as fact.

## Ranking

The options were reasoned, and only the last was built.

- **The next in the list after any failure.** A client at the head of the chain is refused several times for each block,
  so it would go round all the time, and wait 10 s at a hung node in every round.
- **A ban after a failure.** A node that says "not yet" for ever is never banned, and the honest one that blinked once is.
- **A penalty that only orders.** No node is ever excluded. A refused connection wastes no time and costs nothing. A
  hung node is tried once in 90 s. The Rust client asks every node before it gives up, however long the others took.

Ranking alone had a fault, which we noticed because a [planted bug](../testing/planted-bugs.md) was not caught. An honest node may
wait up to 900 ms for the next block, which earned it 7 s of penalty. Meanwhile a dead node that refused at once was
asked again and again. Now no node is asked twice before the others have been asked, unless those have over 10 s of
penalty left.

## Lies that verify

Checking proofs was not enough. Each of these attacks passes that check.

| What the node does | What the client does about it |
|---|---|
| Accepts a transfer, drops it, and calls it pending | Offers it to each node in turn, by the list and not by the ranking, which a node can steer |
| Rejects a good transfer as badly signed | Checks the signature itself first. A bad one is then the caller's mistake, and a rejection is a lie |
| Proves a balance of long ago, so that the payer seems to lack funds | Asks the other nodes once if the block is over 30 s old, and takes the newest. The old answer stands on a halted chain |
| Gives every block rightly, but slowly | Treats the answer as a failure in the ranking |

The first version missed the last two attacks. It left a node only for answers slower than a second, so a node that took
0.99 s could keep a client that was a day behind from ever catching up. A node can still limit a client to four blocks a
second. It can also show a true balance that is 30 s old, or up to an hour older if a faulty leader has dated a block in
the future.

With the wrong genesis file, every honest answer fails to verify. So after a failed proof the client asks for the node's
chain id. A liar can claim another chain too, so that error counts as the node's word, and not as the caller's mistake.

## HTTPS

The node itself has no TLS, because a proxy does that better. `deploy/nginx.conf` was tried with both clients and a
stream. The Rust client uses rustls on the cryptography library that consensus already brings. It follows no redirect,
so a node cannot send it off HTTPS or to another host.
