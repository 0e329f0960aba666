# A posted stream ignored the addresses in its URL

`POST /v1/payments?addresses=…` streamed everybody's payments.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** The request got 200, although unknown parameters are to be refused.

**The cause.** The check pooled the parameters of a route's `GET` and `POST`.

**The fix.** It goes by the method too.

**The test** is `a_stream_that_is_asked_for_wrongly_does_not_open` in `crates/node`.
