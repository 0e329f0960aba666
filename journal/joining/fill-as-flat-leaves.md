# The fill as flat leaves

A server sends a chunk as a flat list of its leaves, the joiner hashes them once, and each peer has a window in bytes.

## The problem

A profile at `385e602` gave the joiner 12 to 16 ms of CPU for each MB of the fill, against a floor of 2.8, and the server 4 to
4.6, against 0.44. On 10 Gbit/s the fill ran at 103 MB a second, because each peer had at most 32 chunks in flight.
