# A liar that was alone for 20 s stopped a watch for good

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**A TypeScript watch, and so the exchange's program, refused a true block until it was restarted.** A refusal is now checked anew if no other block comes.

**Who found it.** An independent tester (a model), on a chain of 2,400 blocks while the honest node restarted. It was a regression of [the sieve](bug-watches-took-abandoned-blocks.md).

**Cause.** Far below the head, a page's last header is taken on the nodes' word. A false one "proved" the true block abandoned. The watch kept that refusal, and the lineage kept the word. Rust kept both for a minute.

| Option | Why not, or why |
|---|---|
| Refuse only by a whole walk from the head | Far behind it takes too long, so abandoned blocks would pass |
| Let a refusal lapse | An abandoned block would pass while the good node restarts |
| **Forget the words and check again, and without a current head let the refusal stand** | TypeScript does so after 10 s, and Rust at the next call. It [also stands if the check fails](bug-failed-check-lifted-a-refusal.md) |

**Cost.** A watch that gets only a refused block repeats the check. We did not run the tester's script, which takes 36 minutes. The tests tell the same lie.

**Tests.** `a_watch_goes_on_once_a_liar_that_has_had_a_true_block_refused_is_no_longer_alone`, its like in TypeScript, and `a block stays refused while the current node is away`.
