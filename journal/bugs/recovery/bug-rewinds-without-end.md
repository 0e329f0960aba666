# Validators rewound and undid without ever backing off

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

Every rewind that is undone now makes the next one wait longer, unless every validator answers again. The bug came with [the bounds on undoing
a rewind](bug-rewind-to-a-rotten-anchor.md), before which one liar could halt the chain.

**How it showed.** An account was lost on every disk, one validator was away, and a follower with the fill off served the newest block.
With a patience of 5 s, the other three rewound eight times in 150 s, and the chain made 20 blocks. With all four up there were two rewinds
and 68 blocks in 100 s. No answer was wrong.

**Who found it.** The tester who checked the promises on `56c2ebe`.

**The cause.** The pause before the next rewind grows with each undoing, but `state/undo.rs` counted one only if every validator had gone back.

**The fix.** The others are counted too, in `data/state/cut-short`. That alone would have made it unlikely that the validators ever go back
together with the one that was away, whose anchor may have what they lack. So they leave these out of the count while every validator answers.
A liar could come and go to exploit that. Such rewinds are therefore counted in `data/state/hastened`, and wait longer each time too.

**The cost.** While a validator is away, accounts that a second rewind would bring back are unavailable for half an hour, where it was five
minutes. A node that is waiting asks all validators for a report once a minute.

**The tests** are `validators_that_undo_a_rewind_while_one_is_away_wait_longer_for_the_next` and
`validators_go_back_soon_once_the_one_that_was_away_answers`, on real nodes.
