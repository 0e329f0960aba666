# Many calls at once timed out behind the shipped nginx

**The TypeScript client opened hundreds of connections where the proxy allows 16 requests.** It now sends a proxy 12 at a time.

**How it showed.** An independent tester (a model) swept 1,000 keys through it. Over 900 payments were left open, and over 10,000
connections were refused (I8).

**Cause.** Each of 256 calls had its own connection, retried within 250 ms, and 256 more calls began every 5 s.

**Fix.** Requests wait in `gate.ts`. While they wait over 2 s for a URL that does answer, no more calls begin. A fixed bound for
all URLs was rejected by calculation: a poll takes half a second, so 1,000 of them would take 42 s at a node that needs no bound.
The bound is therefore lifted once an answer comes without a `Server` header.

**Cost.** Any proxy that names itself gets at most 12 requests from one `Client`. Several clients at one address
[share the 16](bug-two-clients-at-one-address.md).

**Test.** `many calls at once stay within the shipped proxy's limit`, whose mock now names itself as nginx does, and 300 calls
through a real nginx in `proxies.test.ts`.
