# The HTTP server

**Problem.** The API shares one core with voting, faces anyone, and must answer before the store is open.

- **Our own accept loop around hyper**, not `axum::serve`, which bounds neither connections nor a client that stops
  reading. At the bound the address with most connections loses one. The first draft left newcomers in the kernel's
  queue, where one address with idle sockets could have locked everyone out (reasoned).
- **Budgets in bytes, not in requests.** A slot for each request lets a few slow senders hold all the slots. A body is
  charged as it arrives, and a block until the socket has taken it.
- **A lagging reader of events is cut off, not skipped over.** Outside checkers count votes, and a silent gap would
  read as a miss.
- **An answer is read from the fragment whose hash it names**, in the handler, so no backend can pair a balance with
  the wrong root or report a stub as an absence.

**A block's JSON.** 20,000 transfers took 18 ms with the `hex` crate and 8 ms with `const-hex`, though the shared
machine was busier for the second (medians of 25, release build). That was cheap enough not to cache blocks' JSON.

**What the fuzzer found.** In a few thousand requests, no crash and no undocumented reply, but a wrong description:
heights were declared as signed 64-bit numbers, and after the first fix had no upper bound.
