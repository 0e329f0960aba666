# 256 addresses took all places for polls

**A caller that finds every place taken now stands in line for a later poll.**

**How it showed.** A review of the code found that a newcomer could take a place only from an origin that held two. In a test, a thousand addresses
called again after each poll, and another caller got no answer from four polls, at the state port or at the API.

**Fix.** Each origin without a place may have one call in a line, which gets the freed places first. That caller is now answered by the fourth poll.

Evicting the oldest would let a flood push everyone out before any poll ends. More places would lengthen every reply, and `441817a2` bounds the list of nonces.
A further level of hashes would fit, but would send up to sixteen times the bytes (all reasoned).

**Cost.** Such a caller waits where it was refused at once. Each 256 addresses of a flood delay it by one poll.

**What remains.** A line holds 1,536, since later answers would come after the lease. So about 1,800 addresses still crowd a follower out of one relay.

**Test.** `a_thousand_addresses_that_always_come_first_only_delay_another`. `clients_and_followers_take_none_of_each_others_places` now also expects
its 44 surplus clients to be answered by the second poll.
