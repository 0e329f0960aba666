# An archive that never answered was presumed full for ever

**A node whose archives were away from its start never fetched old blocks, although its peers had them.** After 30 s of silence it now fetches them, as far as `history_mb` allows.

**How it showed.** An independent tester (a model) named two folders that did not exist. The follower lacked its old blocks 60 s later, in 2 runs of 2.

**Cause.** The presumption keeps a restart during an outage from copying the whole history, and had no end.

**Fix.** An archive that has not answered for 30 s, or is not mounted, holds nothing for a node that is within its bound. The fill looks at that again after each file.

**Options.** With no regard to the bound, the outage of an only archive would make every validator copy a keeper's whole history, and fill the disks that new blocks need (*reasoned*).

**Tests.** `blocks_are_not_left_to_archives_that_never_answer_unless_the_bound_is_reached`.
