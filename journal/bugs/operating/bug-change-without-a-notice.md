# A change that only `441817a2` had signed could halt the chain

**Its file has no [notice](bug-removal-counted-a-leaver.md), so no validator dialled its newcomer or shut its gate.** `submit` now [refuses it](../../operating/refusing-older-builds.md) until one governor has signed it again.

**How it showed.** An independent tester (a model) submitted such files with this build. It halted the chain with a newcomer behind a firewall, and with a removal that crossed `safe-to-stop`, each in 2 runs of 2.

**What was tried.** The first fix showed the validators the approvals themselves, which works for these files. But whoever saw them could submit a change that had been refused, so it was replaced. `submit` has no key with which to sign a notice.
At first we would not refuse such files, since they may have been signed offline before the upgrade. But one signature costs less than a halt, and all approvals stay valid.

**Test.** `a_file_that_only_an_earlier_release_has_signed_counts_on_no_unreachable_newcomer` was the expected failure.
