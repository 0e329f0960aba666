# An upgraded follower kept the old format's number

**So `385e602` still ran on data that it misreads.** Every node now raises the number as it opens its state.

**How it showed.** An independent tester (a model) went back to the old build on a follower (O9).

**Cause.** Only the start of consensus, or a new state, raised it.

**Fix.** The number rises once the store has accepted the folder. Any earlier would lock out the old build from a state in the middle of a rewind, which only it can finish. It costs one sync, once.

**Test.** `a_follower_raises_the_format_of_its_data` fails without the fix.
