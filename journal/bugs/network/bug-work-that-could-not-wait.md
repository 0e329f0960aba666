# One address could shut all others out of a port

- **Decision.** At the state port every call passes the rate limit on its own, also in a connection's first bytes. At
  the API, an address that is far over its share is not read at all.
- **Main figure.** Under the attack, 0 of 28 queries were answered within a second. Now 573 of 573 are.
- **Status.** Fixed.

**How it showed.** In the audit of `59d6e77`, one address sent the API empty lines where a request should be, at 1.7 MB
a second. Eight other addresses got no answer in time. At the state port, 13 KB a second held every other stranger to
one call a second. With four more addresses, only 184 of 500 payments through a follower were final 5 s after the last
was sent.

**Cause.** A limiter admits nobody while its total backlog is above a ceiling. Work that had not waited was charged to
that total all the same, so one caller could hold it there. At the API that was the parsing of a request that never
became whole. At the state port it was a connection's first 512 bytes, which skip the queue so that a validator can show
its pass, and which can hold 19 greetings.

**Fix.** The API leaves an address unread while its own backlog is over 1.25 s.

The same rule was tried at the state port. By the audit's arithmetic, about 25 addresses could then still hold the total
above the ceiling, and a validator that shared an address with a flooder would have had to wait to show its pass. So the
cause was removed instead. The first bytes are still read out of turn, but only up to the first call, and they are not
charged. That call then waits like any other, in the validators' queue if it has a pass. And since one ordinary read can
hold over a hundred calls, a read now goes to the HTTP/2 library one call at a time. The only charge that does not wait
is that for a new connection, and an origin that is 1.25 s behind gets none.

We ran both attacks again, from one address and from many. From 200 addresses at the API, 582 of 582 queries were on
time. From 1, 50 and 250 addresses at the state port, the bystander got through 10 times of 10, and all 500 payments
were final.

**Cost.** During a flood, a stranger's first call waits too. Calls that arrive in one packet each take a turn of the
scheduler.

**Tests.** `no_call_skips_the_rate_limit_by_coming_first_or_among_others` in `crates/net/tests/strangers.rs`, and
`an_address_that_is_far_over_its_share_is_not_even_read` in `crates/node/src/http/tests/clients.rs`.
