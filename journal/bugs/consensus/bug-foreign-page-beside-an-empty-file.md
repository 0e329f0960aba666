# Lost votes passed for a view that had none

> **Replaced.** The design that this entry describes is gone, or most of it. See [The vote log](../../consensus/vote-log.md).

If one file of a view held another view's page and the other was empty, a start dropped both and did not mark the disk as blank.
Two such validators of four could have skipped a final view. The disk is now marked.

**How it showed.** A tester suspected it from the code of [the earlier fix](bug-wrong-file-of-votes-believed.md), and a test confirmed it.

**The cause.** A start reads how much was once synced from the page that fails its checksum. Another view's page fails none, so that came to
nothing, and an empty file made up for it.

**The fix,** in `damage/mend.rs`. Such a page counts as having replaced at least one synced byte.

**The cost.** A validator is blank without need if a misdirected write hits a view's file that has no vote yet. No format changes.

**The test** is `a_page_of_another_view_is_noticed_beside_a_file_that_looks_unused`, which failed without the fix.
