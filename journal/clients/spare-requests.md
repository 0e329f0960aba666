# A spare request beside one that hangs

**After 1.5 s without a reply, a client sends the request again beside the first, with one such spare at a time for each URL.**

## The problem

Kubernetes goes on giving connections to a dead machine's pod if its Service publishes pods that are not ready. An independent tester (a model) dropped one connection in seven at `728ee5cb`:
7 of 24 `balance` took 10 to 20 s and one failed, and 3 of 24 `send` took 11 s. Without the loss the worst took 1.1 s.

## Options

| Option | Why, or why not |
|---|---|
| A short timeout for connecting | It fails a slow link, which the clients are otherwise patient with |
| Dial again beside the first attempt | The first plan. `fetch` does not show its connecting, and reqwest's connector gets a request that cannot be cloned. It would also miss an open connection whose machine dies |
| **Repeat the request** | Every route may be repeated, and it is the same in both languages |

A slow node looks like a dead connection, so spares must not add to an overload. Hence one at a time, a longer wait for a larger body, and no heed to a spare that is refused as busy.
The first request is never given up for a spare that has no reply yet. In Rust each spare also begins with a name's next address, which is otherwise tried only after the kernel gives up the first.
The first TypeScript version broke two older tests: it repeated requests that a proxy was only holding, and went past that client's 12 places. At a proxy it now leaves overtaken requests to the older rule, and sends no spare beside eight or more.
HTTP/2 queries have one connection, so a spare does not help them.

With spares, in one run of the same script on a busy machine, none of the 48 commands failed, and the worst took 2.0 s for `balance` and 5.0 s for `send`.

The manifest also has a Service of ready pods now, as the clients' first URL.
