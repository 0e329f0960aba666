# A node answers from an old height after a pause that no clock shows

> **Replaced.** [The client's clock](../../clients/clients-send-their-time.md) now shows the pause. Only a request without a time can still get an old answer.

**Open. The only fix that can work made each query take half a second, and was taken out again.** Such a pause breaks [A5](../../../docs/promises.md#what-all-promises-assume).

**Who found it.** It was the known remainder of [the fix for suspensions](bug-old-answer-after-suspension.md). We paused a follower for 9.5 s and took that time off its clocks. It then answered as current.

**Cause.** A poll counts for 3.5 s of the node's own time. Until a message comes, the node is in the same state as if it had not been paused. So any node that answers without first asking others can be wrong.

**The attempt.** Each query waited for a poll that began after it had come. These are two followers of four validators on one machine, in one run. The Python client limits the higher rates.

| | As it is | With a poll first |
|---|--:|--:|
| One client: the median time of a query | 1 ms | 501 ms |
| 64 clients: queries a second | 790 | 127 |
| 600 clients: queries that failed, of 6,000 | 0 | 2,485 |

A poll has places for 256 clients, and they could share a nonce. But the wait would stay, since a node polls twice a second so that a thousand of them do not swamp the validators.

**What to do.** `kestrel balance`, `recent_account` and `recentAccount` check a poll of their own, and cannot be misled so.

**Test.** `a_node_refuses_after_a_pause_that_no_clock_shows` is expected to fail.
