# TypeScript left paid payments open behind nginx

**Beside a cut-off node behind one URL, `send` timed out, or called the URL a liar.** It now gets its receipt in both cases.

**Who found it.** An independent tester (a model), with nginx's round robin.

| How it showed | Cause | Fix |
|---|---|---|
| With two nodes, a new payment timed out | Each lookup went to the good node, and the request for its block to the other | That request is repeated at once |
| After `--abandon-above`, 4 of 5 payments that were sent again failed at once | The old node named the abandoned height, at which the nonce had just been seen unused | That is reported to `onFault`, and the call goes on |

**Cost.** A liar is left only after nine such answers in a row. Without that limit, a test with a lone liar ended in a timeout.

**Tests.** `a block is read though the request after each lookup goes to a node that lags`, and the one before it in `clients/typescript/test/abandoned.test.ts`.
