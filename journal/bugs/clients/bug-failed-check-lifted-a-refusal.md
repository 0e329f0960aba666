# A check that failed halfway lifted a refusal

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**A watch that had refused an abandoned block on proof gave it later.** A refusal now stands until a current node has the block.

**Who found it.** An independent tester (a model), with a cut-off follower and a current node whose proxy refused blocks. That node was paused between its head and its headers. The command and TypeScript each printed the abandoned payment in 2 of 2 runs. In TypeScript it was a regression of [checking a refusal anew](bug-liars-word-stopped-a-watch.md).

**Cause.** The refusal stood only if there was no head. With a head and a walk that failed, the block passed like one that was never checked.

| Option | Why not, or why |
|---|---|
| Let the refusal stand whenever the walk fails | A liar that keeps denying a true block forces a whole walk, which never ends in time far below the head. That brought the stall back in a TypeScript test |
| **Let it stand, unless a URL that shows the head's header agrees about the block 32 times** | A cut-off node lacks that header, and a paused one says nothing. A liar gains nothing, since its word passes a first check too |

**Cost.** A failed check of a refused block takes up to 10 s more.

**Tests.** `a_block_stays_refused_if_the_current_node_shows_its_head_and_then_no_headers`, and its like in TypeScript. Only TypeScript has `a liar's word is taken back although its denial forces a walk that is too long`.
