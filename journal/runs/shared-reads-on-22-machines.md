# Shared reads and the new joiner on 22 machines

## The question

Written before the runs. Since [the last table](where-the-time-goes.md#both-builds-on-one-set), full nodes share their reads, a joiner schedules its paths anew, turns begin earlier, the fill is cheaper, and the protocol is 3.
Each was measured on one machine, among at most a few nodes with a real state. **Together, with collectors and relays, real disks and ordinary rented cores: are seven joiners of 22 on duty within 5 s behind a burst,
and within 10 s at 50,000 a second, on four cores and on eight? Do they keep every promise through real power cuts, and what do an MTU of 1,500 and a processor without AVX-512 cost?**
22 is the smallest set with collectors and relays. It takes 88 or 176 cores, which one machine does not have, and 300 are to be rented only once these pass or their misses are understood.
