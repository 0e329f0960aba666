# Nothing is final without a poll from the last minute

**A client gives a block, a receipt or an account at a named height only if it has verified a poll of that chain within the last minute.** That replaces its searches for abandoned blocks and its spellings of heights,
which were 763 lines in six files and never became right. A watch pays one poll a minute, of about half a second, and a new payment pays none.

## The problem

`db restore --abandon-above` gave one chain id two certified histories. A certificate could then not tell a true block from an abandoned one, and a poll names only heights. So both clients walked headers down from a current
answer, took a node's word when the walk was too long, and asked for one height in 32 spellings, such as `+0%3012`, to reach each node behind haproxy. Independent testers (models) broke one fix after another,
and thirteen entries of this folder record the rounds. At `728ee5cb` these stayed open:

- A liar, or any node while no current one answered, could give a receipt or a deposit from an abandoned block.
- TypeScript's `block` gave an abandoned block although a good node was listed too.
- A balancer that goes by the path hid its only good node among seven, or over eight.
- One liar's word could lift a refusal.
- A client that had learnt an abandoned change of the set refused the true blocks.

A disaster now founds a new chain on a backup's state, so one chain id has one history. An independent reviewer (a model) tried that with unchanged clients. With the new genesis they were right. With the old one, `balance` refused, but `transfer` and `watch`
still gave the lost payment: its certificate holds for ever.

## Options

| Option | Result |
|---|---|
| Keep the searches | They need a current block of the same chain id, and an ended chain has none |
| Governors sign a record that a chain has ended | Not built. A node can withhold it, and retired governors could take payments back with it |
| Judge by the block's timestamp | Not built. Old blocks must stay readable, and a timestamp is one leader's word |
| A poll for each block | Not built. A node polls twice a second, so a watch could catch up by only one block a second |
| **A poll that counts for a minute** | Built. An ended chain's validators no longer sign for it, so it passes no poll |

The poll only has to show that the chain is alive, so it fetches no block or account. Its minute runs from the drawing of the nonce. Rust counts it on the clock since boot. JavaScript has no such clock, so TypeScript takes the larger of
the steady clock's and the wall clock's difference. The poll is checked after the download, since that may take minutes.

A transfer with a random signature cannot be in a block before it was signed. So the block that holds it counts as a poll from the time of signing.

A poll takes longer than the 250 ms after which a client leaves a node as slow. It is exempt from that, or each minute a watch would have left its own node for a stranger's.

## What it costs

To a client, a halted chain and an ended one look the same. So `watch`, `transfer` and `balance --height` refuse on a halted chain without `--stale`, which narrows P32 and P33.
`balance --height` is included because a balance at a lost height is as wrong as the lost block. A client that has polled just before a disaster may still give lost blocks for a minute.
The rule assumes that f + 1 honest members of the old set have stopped signing for it.

Without the spellings, a balancer that goes by the path can keep a client at a bad node. That costs time and no longer a right answer, so the manual now [says what a proxy must do](../../docs/api.md#proxies).

## "Not final" also needs a poll

Behind round robin, a node that had just been cut off said `pending` of a final payment until its lease ended. A poll alone does not mend that, since the poll and the question can reach different nodes.
Waiting out the lease would take 5.5 s for each answer. So the question now names the poll's height as `min_height`, and a node that has not searched so far refuses.
Whatever `kestrel transfer` cannot settle so is "unknown", with the exit code 75. That includes a transfer that may be older than the node's index or than the chain, and any denial by a node of `728ee5cb`.

| 60 lookups just after the cut, one run each | `final` | "not final" |
|---|--:|--:|
| `728ee5cb` | 17 | 43 |
| Now | 60 | 0 |

## How it was checked

[A script](../../checker/findings/clients_of_a_chain_that_has_ended.py) refounds a real chain, and lists first a follower that missed this and keeps a lost deposit. With the old genesis, TypeScript's `block`, `transfer` and `watch` refused. With the new one, `block` gave the new chain's block.
It also showed that `transfer` called that honest follower a liar. It now says that the node is on another chain.

The tests are in `cli/tests/cli/polls.rs` and `clients/typescript/test/polls.test.ts`. Fourteen Rust tests failed at first, because their made-up nodes answered no polls. Those nodes now do, or their clients accept stale answers.
