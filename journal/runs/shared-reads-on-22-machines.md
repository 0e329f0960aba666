# Shared reads and the new joiner on 22 machines

## The question

Written before the runs. Since [the last table](where-the-time-goes.md#both-builds-on-one-set), full nodes share their reads, a joiner schedules its paths anew, turns begin earlier, the fill is cheaper, and the protocol is 3.
Each was measured on one machine, among at most a few nodes with a real state. **Together, with collectors and relays, real disks and ordinary rented cores: are seven joiners of 22 on duty within 5 s behind a burst,
and within 10 s at 50,000 a second, on four cores and on eight? Do they keep every promise through real power cuts, and what do an MTU of 1,500 and a processor without AVX-512 cost?**
22 is the smallest set with collectors and relays. It takes 88 or 176 cores, which one machine does not have, and 300 are to be rented only once these pass or their misses are understood.

## The lab was in the way twice

**Its eight clients could not deliver the peak from afar.** Each waits for a reply before it sends again, and a request held 1,024 transfers. At 120 to 150 ms a reply, that is 55,000 to 68,000 a second at best, for new transfers, copies and refusals together.
In the first peak the nodes got 35,000 to 49,000 new ones a second. In the end a million waited in the lab, and 137,000 in the nodes. On one machine the lab has no distance, so it never showed there.
A request now has room for half a second of its client's load. Up to 16,000 a second nothing changes.

**Then they sent final transfers again, for ever.** With the larger requests, copies queued up and became final before their turn. [Idle nodes refuse those](../mempool/bug-final-batches-refused-as-full.md), and the clients kept trying, with all new transfers behind them.
The chain made 22 empty blocks, and 238,000 transfers had not become final when the run ended. The clients now drop a copy whose transfer is final.

So the first two peaks on four cores do not say what the chain carries. We suspect that [the earlier 23,000 a second](where-the-time-goes.md#at-twice-the-load) and the backlog among 300 had a part of this too.
