# An object without its lost blocks passed for whole

**After `lost_blocks`, nodes wrote the object at the border without those blocks, under the usual name. When the blocks turned up in a backup, no node took them, and all said that they lacked none.** A name now says which heights an object has.

**How it showed.** An independent tester (a model) declared blocks 1 to 106 lost, later named a backup that had them, and removed it once every node was durable. Blocks 96 to 106 were then nowhere, in 2 runs of 2.

**Cause.** A listing counted each name for 16 heights. The same name also let a paused node put a partial object over a whole one (*reasoned*).

**Fix.** A partial object has a name of its own, which earlier builds pass over. Those that they have written are found by their tables. See [the decision](../../chain/what-an-archive-is-and-has.md).

**Tests.** `an_object_without_its_lost_blocks_has_another_name_and_is_completed_when_they_turn_up` and `a_partial_object_of_an_earlier_build_does_not_pass_for_whole`.
