# A `data/` that could not be listed ended every start

**The node now sets `data/` itself aside like [any other lost folder](bug-folder-that-cannot-be-listed.md), and joins with an empty disk.** A folder that can never be renamed still ends the start.

**How it showed.** A review of the journal held that exception against P36, by which damage needs no operator.

**Cause.** The lock that keeps a second process away lies in `data/`, so nothing could safely rename that. One failed renaming also ended the start.

**Fix.** A running node also locks its home, and only the holder of that lock sets `data/` aside. A renaming is tried 20 times.

**Cost.** Links and mount points inside the lost `data/` go with it, so the new data is on one disk until the operator moves it.

**What stays open.** A mount point cannot be renamed, and takes no new file while its listing is lost. The only way on would be to write to some other disk, which
[was a bug itself](bug-lost-folder-left-its-disk.md). Nor can a probe tell such damage from a disk that is away. The expected failure is `a_lost_folder_that_cannot_be_renamed_ends_no_start`.

**Test.** The second half of `a_lost_folder_is_renewed_where_its_link_leads_and_a_lost_data_folder_is_an_empty_disk`.
