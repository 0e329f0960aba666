# The HTTP server

- **Decision.** The API runs its own accept loop around the `hyper` library, and limits clients by the bytes that they
  hold, and not by their number of requests.
- **Main figure.** Encoding a block of 20,000 transfers as JSON takes 8 ms, so no cache is needed.
- **Status.** Current. CPU time is [now shared by address](dearest-requests.md) too, and queries [can go over
  HTTP/2](query-floods.md).

## The problem

The API may share one core with voting. Anyone can call it, and it must answer before the store is open.

## The decisions

- **Our own accept loop.** `axum::serve` limits neither the number of connections nor a client that stops reading. When
  our limit is reached, the address with the most connections loses one. The first draft left new connections in the
  kernel's queue, where one address with idle sockets could have locked everyone out (reasoned).
- **Budgets in bytes.** With one slot for each request, a few slow senders can hold all the slots. So a request's body
  is charged as it arrives, and a block is charged until the socket has taken it.
- **A slow reader of events is disconnected, and no event is skipped.** Outside checkers count votes from these events,
  and would take a silent gap for a missed vote.
- **The handler reads an answer from the very proof whose root it names.** So no other code can pair a balance with the
  wrong root, or report an account as absent because the node lacks it.

**A block's JSON.** Encoding 20,000 transfers took 18 ms with the `hex` crate, and 8 ms with `const-hex`, although the
shared machine was busier for the second (medians of 25, release build). That is cheap enough that we do not cache it.

**What the fuzzer found.** A few thousand requests gave no crash and no undocumented reply. They did show a mistake in
the API's description: heights were declared as signed 64-bit numbers, and after the first fix they had no upper bound.
