# A change that only an earlier release has signed is checked as that release did

**Its file has no [notice](bug-removal-counted-a-leaver.md), so no validator dials its newcomer or shuts its gate, and it can halt the chain.** This is open.

**How it showed.** An independent tester (a model) submitted such files with this build. It halted the chain with a newcomer behind a firewall, and with a removal that crossed `safe-to-stop`, each in 2 runs of 2.

**What was tried.** The first fix showed the validators the approvals themselves, which works for these files. But whoever saw them could submit a change that had been refused, so it was replaced. `submit` has no key with which to sign a notice.
Refusing such files was rejected: they may have been signed offline before the upgrade, and are no less safe than they were.

**Test.** `a_file_that_only_an_earlier_release_has_signed_counts_on_no_unreachable_newcomer` is expected to fail.
