# A retired set could forge a deposit at any height

**A quorum of retired keys could make both clients believe a made-up block of any height.** The headers of a finality
proof must now have consecutive heights. A retired set's own blocks are believed only if headers link them to the newest set.

**How it showed.** In the audit of `59d6e77` the founders retired at height 3. Two trusting periods later, `kestrel
watch` and the TypeScript `watch` each reported a deposit of 1,000,000 that never happened, although an honest node was
first in their lists.

**The cause.** A proof's headers were linked by digest alone. So the old set signed a header of its own time, whose
parent was a made-up header of any height, and the client believed that parent. The rule in
[protocol.md](../../../docs/protocol.md#certificates) had the same gap, and so had the checker, which is written from it.

Reading the clients for the same mistake, we found a second way. Only the newest set's age was compared with the
trusting period. A client that kept running believed every set that it had ever known about that set's own heights, and
so could be shown a forged receipt by keys that were retired years before.

**The fix.** Both clients and the checker compare the heights. Both clients refuse a block whose set was last in office
longer ago than the period (`Trust::check_age_at`, and `checkAge` in TypeScript).

**The cost.** Honest proofs do not change. A running client can no longer read blocks of a set that retired over a period
ago, as one that is restarted from its checkpoint never could.

**The tests.** `forgeries::a_watch_takes_no_deposit_from_a_set_that_it_has_seen_retire` in `crates/cli`, the test in
`crates/client/src/verifying.rs`, the first three of `clients/typescript/test/forgeries.test.ts`, and
`test_the_heights_in_a_finality_proof_follow_one_another` in the checker.

## The second fix: headers

Within the period, and on a chain without one, both clients still took a receipt or a deposit on the bare word of a set
that they knew to be retired. Nodes now [keep every header](../../chain/header-file.md), so the clients follow the hashes down from a block of
the newest set.

| Option | Verdict |
|---|---|
| The node puts all headers up to the newest set into each proof | A proof holds at most 1,024 headers, and earlier clients refuse more. Not built |
| The client follows the headers upwards from the block | It needs no memory, but learns nothing until the end, and a watch would do it again for each block. Not built |
| **Downwards, keeping one digest for each page of 1,024** | Chosen. Each page is checked as it comes, and a watch fetches each at most twice |

A header is 607 bytes of JSON. So a payment that straddles a change of the set costs one small request, and a block from a
day before the change 52 MB. While the newest set has made no block, no block of the set before it is taken.
`verify_block` and `verifyBlock` do no I/O, and so still take the word of the block's own set.
