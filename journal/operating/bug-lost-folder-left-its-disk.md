# A lost folder took the node off its disk

**If `data/state` was a link to a folder that could not be listed, the node renamed the link, and filled the disk of its home.** It now renews the folder to which the link leads.

**How it showed.** A review of [the fix for such folders](bug-folder-that-cannot-be-listed.md) suspected it, and the test below showed it.

**Cause.** Neither the renaming nor the probe of the disk followed links. So by our reading an outage of the linked disk passed for damage too.

**Fix.** Both follow the link. A second link, such as `data/state.damaged1`, leads to the old folder.

**Cost.** A link to the root of a disk, or into a folder that the node may not change, now ends the start as a mount point does.
A crash between the renaming and the new folder leaves a link that leads nowhere, and the operator must make that folder.

**Test.** `a_lost_folder_is_renewed_where_its_link_leads_and_a_lost_data_folder_is_an_empty_disk` fails without the fix.
