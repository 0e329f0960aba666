# A state that was put back passed for whole, and the one that worked was deleted

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**A node deletes the state that it has replaced once the one in use is whole, but nobody had read that one.** A start that finds a replaced
or spare state now has the whole state in use read first.

**How it showed.** Four validators with 1.2 million accounts gave up three sectors, and each kept its state. Other sectors then rotted in the
kept states only. When the three recovered, each node put its state back, said `complete`, and deleted the replaced one within 3 s. That
lost 3,310 accounts on every disk.

**Who found it.** A tester who attacked the fixes for [states that are put back](bug-state-put-back-with-new-damage.md), on `2421a22`.

**The cause.** A start had the store search for damage only if a state was still kept as unread, and that ends when it is put back.

**The same case afterwards.** In one run, all four validators ended with every account.

**The cost.** Each start reads the whole state in the background for as long as such a state is kept.

**The test.** `a_replaced_state_stays_until_the_one_that_was_put_back_has_been_read` in `crates/cli`.
