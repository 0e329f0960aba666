# Clients of the API took the places that followers need for their polls

**How it showed.** A tester of the clients found it in [the fix that added `GET /v1/poll`](../clients/bug-old-balance.md). 300
addresses each kept one such request open at the API of each of four validators. A follower that nobody flooded then
refused 31 of 40 queries in a row, and 6 of 40 in a second run. It gave no wrong answer.

**Cause.** A client waited for a poll in one of the 256 places for strangers at the state port. When each place is held
by another address, a newcomer is refused. So a follower that had just been answered had to race for a place again.

**Fix.** Clients have 256 places of their own (`chain/poll/queue.rs`). Had they given way to followers instead, a few
addresses at the state port could have kept every client from a poll. Under the same flood, the follower now refused
none of 40 queries, in one run.

**Cost.** A level may have 1,537 nonces in place of 1,281, so a flood at both ports makes each reply 8 KB longer. An
earlier build refuses the longer levels, which arise only if over 768 validators wait at one node during such a flood.

**What remains.** Clients behind one proxy are one address, and race for the places of the API. With 20 addresses that
flooded through `deploy/nginx.conf`, `kestrel balance` took up to 15 s, and never failed. `--stale` needs no poll.

**Test.** `poll::queue::tests::clients_and_followers_take_none_of_each_others_places` in `crates/chain`, which has a
planted bug.
