# Zeros hid the rest of a file, and other junk was read whole

**A zeroed megabyte at a multiple of 32 MiB passed for the end of a log, and a file that had gained gigabytes of other bytes was read into memory.** Where a file ends is now told by its checksums.

**How it showed.** A review of [the fix for grown files](../consensus/bug-grown-file-aborts-every-start.md) found the first, and that fix had named the second.

**Cause.** The layer of disks guessed the end, and it knows no format.

**Fix.** `File::size_to_read` doubles what it reads, from 32 MiB, until the caller finds nothing sound in the second half. A seal's halves are compared a megabyte at a time, and small files have a cap.

**Cost.** A file of over 32 MiB is read up to three times. Damage still hides what follows if it is over 16 MiB long and longer than all before it.

**Test.** `a_segment_is_read_past_zeros_and_not_far_into_junk` fails without the fix.
