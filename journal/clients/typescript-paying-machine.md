# TypeScript pays with the same state machine, and replays the same transcripts

**The TypeScript client now pays with a port of [the Rust library's machine](paying-machine.md), and `npm test` replays the 32 transcripts that both share.**
While a node holds a payment for 20 blocks, it is sent once, where the old code sent it 201 times to three mock nodes. The port is longer than what it replaced: 646 lines in `src/payment/`, against 384 in `settle.ts`.

## The problem

`settle.ts` was a design of its own, with decisions and requests in one class, so a case that was fixed in one client could stay open in the other. It asked for a payment's
fate five times a second. Every 3 s it also gave its whole window to each node that lacked the first payment, which in an overload is nearly every node.

| Lines | Before | After |
|---|--:|--:|
| Decisions, without I/O (`settler.ts`, `search.ts`, `world.ts`) | | 342 |
| Requests, bytes and signatures (`courier.ts`, `requests.ts`) | | 270 |
| Types, and sorting by sender | | 34 |
| All paying | 384 | 646 |
| The whole client | 3,498 | 3,779 |

We had hoped for fewer lines. The interface and its comments are new, and the old code's care for hung nodes all had to stay. The gain is one design with one list of cases.
A test fails on any file of transcripts that is neither replayed nor named as Rust's alone. That is so of `successors.json`, since `send` has no key.

## What comparing the two found

| Case | Outcome |
|---|---|
| A block that settled one payment also settled a later one that was signed at or above its height. Retired keys can forge such a block | TypeScript refused that and Rust did not. Both do now, with a transcript |
| A search that met a dropped block and then a forged one reported `gone` | Both now report the lie, with a transcript |
| A transfer from `key.sign` has no height to search from | Only TypeScript takes those: `undated.json`. If its nonce is used and no node names its block, it stays open with `stale_nonce`. So it now does if the set changes in the very block that a rival wins |
| Retired keys make up a high block, and the machine waits for the next | TypeScript asks for handovers after 3 s, and drops that height if the set has changed. We did not try it in Rust |
| The poll after a block teaches the client that the block's signers have retired, and the block was still believed | A bug of the old TypeScript too, in `send`, `block`, `watch` and `accounts`. Each now reads again. We did not try it in Rust |

## A node that swallows a payment

It takes the payment and says `pending`. That cost 3 s, and now costs 32 blocks, or 30 s without a `signal`. The test on a real network with three such liars takes 36 s. It [has since been cut to 4 blocks](../bugs/clients/bugs-a-tester-found-in-paying.md#a-false-pending).
A caller whose signal ends sooner would never get past it, so the next call begins elsewhere.

| Option | Result |
|---|---|
| Put that node last in the ranking | It failed its test. The next call's first question found the honest node slow, and ranked the quick liar first again |
| **Remember the node, and skip it once in each submission** | It passes. A program that makes a new client for each try, with a short signal, still begins at the liar |

## A payment of an earlier chain

Rust's `pay` [signs it anew](payments-across-a-refounding.md), with the key and a record. `send` has neither, so it refuses with `earlier_chain` and says how to decide it. It used to say
`bad_signature`, which invites a new payment. Deciding needs the sender's account on a chain that has ended, which nodes give only with `stale=true`, so `acceptStale` now sends that.
We ran that against the one node left of a halted network, but not across a real refounding.

## Tests that had to change

Three mocks depended on the order of the old requests. One forged its answer only for `min_height=0`, and would have passed without forging. One moved a timer that is gone. One made no
block until the payment came, while the machine counts blocks, so its chain now gains one each second.
