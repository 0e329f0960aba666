# Two liars made the only keeper safe to wipe

**`safe-to-wipe` believed any two claims to hold a block, whatever f was.** It now needs f + 1 validators' claims, or two holders that send the blocks.

**How it showed.** A review of the code listed it. An independent tester (a model) put a mock before the state ports of two of seven validators (K1), and after the wipe no node had block 1.

**Cause.** The count of two was chosen against lost disks, and not against lies.

**Fix.** See [the rule of positive evidence](../../recovery/positive-evidence.md). Counting beyond f alone would never open for three keepers among 31 validators, and a sample misses the one block that a liar lacks. So each of two claimants sends every scarce block, which costs two downloads of the history.
A liar that really fetches the blocks and deletes them later cannot be told from an honest keeper. Only f + 1 keepers guard against that.

**Test.** `fewer_keepers_than_may_lie_count_only_once_they_have_shown_every_block`, in which the liars lack one block of forty. It first expected one scarce block and got five: a showing ends at its first failure.
