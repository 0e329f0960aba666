# Votes that had been taken back made up for a later loss

> **Replaced.** The design that this entry describes is gone, or most of it. See [The vote log](../../consensus/vote-log.md).

Replaced by [vote-log](../../consensus/vote-log.md).

**The files of [unreadable votes](bug-unreadable-votes-given-up.md) stayed until the next start, also once they had been taken back.** They
are now deleted at once.

**How it showed.** During one halt, a validator took back one view's votes, and then lost those of another view for good. It was started
with the build of `de616d2`, which rightly marked its disk as blank. The newer build then took the first view back once more, and removed
the mark. That happened in both of two runs. No fork was staged.

**Who found it.** A tester who attacked that fix.

**What remains.** From the code, the same holds for a rollback to `de616d2` while the files are still unread. Nobody has run that commit
outside our tests. Earlier builds move the kept files aside with all others when they find damage, so they are not affected.

**The cost.** None.

**The test.** `votes_that_were_taken_back_do_not_make_up_for_a_loss_under_an_earlier_build` in `crates/consensus`.
