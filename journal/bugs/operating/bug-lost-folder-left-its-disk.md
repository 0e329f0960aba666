# A lost folder took the node off its disk

**If `data/state` was a link to a folder that could not be listed, the node renamed the link, and filled the disk of its home.** It now renews the folder to which the link leads.

**How it showed.** A review of [the fix for such folders](bug-folder-that-cannot-be-listed.md) suspected it, and the test below showed it.

**Cause.** Neither the renaming nor the probe of the disk followed links. So by our reading an outage of the linked disk passed for damage too.

**Fix.** Both follow the link. A second link, such as `data/state.damaged1`, leads to the old folder.

**The attack on the first fix.** An independent tester (a model) ended every start in two ways: the node might not change the folder around the target, or was killed between the renaming and the new folder.
For the first we let the node rename the link again, and [took that back](bug-outage-dropped-a-linked-disk.md). In the second, the next start makes the folder, as `a_lost_folder_behind_a_link_ends_no_start_after_a_crash` shows.

**Cost.** A link to the root of a disk now ends the start, as a mount point does.

**Test.** `a_lost_folder_is_renewed_where_its_link_leads_and_a_lost_data_folder_is_an_empty_disk` fails without the fix.
