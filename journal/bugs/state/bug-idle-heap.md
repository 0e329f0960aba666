# An idle validator's memory crept up, and we found no leak

The audit of `59d6e77` saw an idle validator's resident memory rise by about 1 KB a block. We counted the bytes that are
allocated and not yet freed, and over 15,000 blocks those stayed between 45.2 and 45.4 MB. So there is no leak of that
size in the node's own allocations. The cause of the rise is not known, and nothing was changed for it.

**How it showed.** Four validators made empty blocks at a short block time. In three runs of the audit, of 10,000 to
26,000 blocks, their resident anonymous memory rose by 17 to 21 MB, with a noise of about 6 MB, and had not levelled
off. If it went on, that would be 55 to 140 MB a day.

**What we ran.** Four validators with 300 accounts made about 23 empty blocks a second for eleven minutes, in a debug
build whose allocator was wrapped in a counter. That was one run, which ended early because the disk was full. The count
on the validator that we read was 45.18 MB at block 434, and 45.30 MB at block 14,933. A leak of 1 KB a block would have
added 14 MB. Between blocks 11,000 and 15,000, the resident memory of all four stayed between 144 and 161 MB.

**What that leaves.** The allocator may keep more freed memory over time, or a library in C may allocate past the
counter. The run was too short to show that resident memory levels off. The audit itself called it a lead, and not a
proven bug. So the README lists it among the limits, and it has no test.
