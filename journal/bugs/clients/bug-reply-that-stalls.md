# A reply that stopped in the middle froze the TypeScript client

**The client's timeout did not reach the body of a reply.** It now cancels the reading itself.

**How it showed.** A node sent the head of a reply, and then a byte a second or nothing. `watch` and `account` gave no answer
and no error for 420 s, and never asked their healthy node. An honest node that was cut off during a block did the same for 72 s.

**Who found it.** A tester of the clients, on `015288e`.

**The cause.** The client left it to `fetch` to end the body on an abort. Node.js 20 does not, when redirects are refused.

**The cost.** None. But a slow link had carried large blocks only thanks to this bug, and [now needs a rule of its
own](bug-large-block-on-a-slow-link.md).

**The test** is "a reply that stops in the middle or drips is given up, each time" in `clients/typescript/test/faults.test.ts`, which failed
without the fix.
