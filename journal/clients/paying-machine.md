# One state machine pays, and transcripts test it

**The library and `kestrel send` now settle payments with one state machine that does no I/O. Its 38 cases are JSON transcripts, which replay in 0.01 s without a node.**
A client also sends nothing again while a node says that it holds the payment: one request in a wait of 20 blocks, where `728ee5cb` made 71.

## The problem

An independent reviewer (a model) counted 1,890 lines for paying once in the command, which no program could call, and 689 in the library. The library's
`settle` had 122 lines and ten variables of state, and the command steered it through a callback that could hand back more payments. The TypeScript client had a
third version. Every case needed a mock server or a real network, and some waited out a timeout of 30 s.

Separately, a client sent its whole window twice for each block that lacked its first payment. Among 300 validators with a backlog, that tripled the load.

## The options

Only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| The machine's form | An enum of states, with `step(event) -> action` | The search alone has five nested phases. Each would be a variant with its own copy of the bounds, in two languages |
| | **An `async` function over a trait, `World`** | The compiler makes the states. Each call is plain data both ways, so it can be written down just the same, and it reads the same in TypeScript |
| What it sees | Signed transfers and blocks | Transcripts would be pages of hex, and each replay would need a key |
| | **Nonces and heights** | Comparing bytes and checking signatures stay in `courier.rs`, beside the verifying client. Those few lines still need mock nodes |
| Its first step | Send, and then look at the account | It saves a round trip. But used nonces were sent as junk, a full node needed a special case, and saved payments looked first anyway |
| | **Always look first** | One path. The round trip is not measured, and small beside a block |
| Successors | Derived inside a callback, and again in a second place for free nonces | That was the old code |
| | **One queue, emptied when no row is open** | The bytes and their order are the same as before, so old copies of a file still agree with new ones |

The transcripts were written by hand from the rules, and not recorded from the code. All passed at the first replay.

A payroll of 100,000 rows took 12.7 s and 187 MB on four real nodes, against 12.4 s and 197 MB with `728ee5cb` (one run each, on a busy machine, the new one not a release build).

## Not sending again

After a block without its first payment, the client asks the node that took it, by `GET /v1/transfers/ID`. That needs no new route, so it works with `728ee5cb`.
On `pending` it sends nothing. On anything else, or no answer in 2 s, it does as before.

That is only the node's word. So the next node gets the payments after 32 blocks, then 64, and each node gets them once when the client's patience ends.
**The price:** a node that takes a payment, drops it and says `pending` now costs the whole patience, 15 s in the library and 30 s in the command. It used to cost a block
or two. A node that drops it and says anything else costs no more than before. We weighed doubting after 8 blocks, but waits in an overload are longer than that, so
each payment would again be sent two or three times.

That price was too high, and with several URLs the next [now gets the payments after 4 blocks](../bugs/clients/bugs-a-tester-found-in-paying.md#a-false-pending).

## What it deleted

The callbacks `send_each` and `send_in_steps`, which no document named, and the command's own loops for admitting, settling and signing anew. Programs get
`prepare_run` and `pay`, with a trait `Record` for their own database.
