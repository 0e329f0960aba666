# What retired keys said of a later height outlasted the news of their handover

**Both clients told a retired set's answers from the next set's by their height, which a forger chooses.** They now remember which set
signed what they keep, and drop it when they learn of that set's handover.

**How it showed.** The founders had retired at height 11, and copies of their keys signed a balance of 999,999 at height 90. A client took it
as an old answer, learnt of the handover while it looked for a newer one, and still returned it, in both of two runs with each client. Height 90 also
stayed the least that the client would take, so honest nodes could not answer it.

**Who found it.** A tester who attacked [the earlier fix](bug-old-answer-of-a-retired-set.md), on `d659a5b`. A developer found the last three rows below by reading.

**The cause.** A client that has not heard of a handover believes the old set at every height. The tests had forged only heights below the handover.

**The fix.**

| What a client keeps | Now |
|---|---|
| An old answer, while it looks for a newer one | It is dropped if the newest set has changed |
| The least height of the next answer | It becomes the new set's first height |
| The height at which `send` saw the nonce unused | It does not count above its signers' handover. Before, it hid a payment in a lower block |
| A receipt or a conflict that came during TypeScript's search | The nodes are asked again if the newest set has changed |
| The time at which a set was last in office | A block raises it to at most an hour ahead of the clock. Before, a forged date kept retired keys trusted for good |

Rust's `prepare` also reads the sender last, so that it learns of no handover between that answer and its use. A watch needed no change: it
reports a fork when a true block does not follow a forged one that it has given.

**The cost.** A client's heights go back if the higher one is proven false. A client whose clock is over an hour slow saves a checkpoint that expires earlier.

**What it does not change.** What a client returned before it heard of the handover is [outside the promises](../../../docs/promises.md#what-all-promises-assume), and
is not taken back. That includes the height in a payment that was prepared then, and an outcome that `kestrel send` has recorded. A set that was believed until
the news came is believed about its own blocks for one more trusting period.

**The tests** are `nothing_that_retired_keys_said_of_a_later_height_outlasts_the_news_of_their_handover` and the one after it in `crates/cli`, and five in
`clients/typescript/test/forgeries.test.ts`, from "a retired set cannot vouch for a kept balance at a height of the next set" on. All failed without the fix.
