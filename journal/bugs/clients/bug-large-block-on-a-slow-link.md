# One large block stopped `kestrel watch` on a slow link

**Every attempt to download a block had 10 s, and began from nothing.** A node is still waited for only that long, but a download
that is moving goes on beside the next attempt, for up to five minutes.

**How it showed.** An idle chain had one block of 5.2 MB, left by a short halt. On a link of 2 Mbit/s, `kestrel watch` stayed
below it for all of 120 s.

**Who found it.** A tester of the clients, on `015288e`.

**The first fix was worse.** It gave a second attempt more time, for the bytes that had come. A tester who attacked it had a liar send
one byte and close, and then send 10 MB and go silent. That held both clients for five minutes beside an honest node. And with a
dead node in the list, the slow one was never asked again. Time that one node earns must not be taken from the others.

**The second had two faults**, which another tester found. The TypeScript client dropped a download 40 s after that node was last
asked, so with four nodes none ever ended. It now keeps them all while any node is asked for the block. And a liar could name a false
height and drip that block, which held `kestrel transfer` and `validator checkpoint --stale` for five minutes. They now give a height
that only a node has named 20 s before they try the next.

**The cost.** On a slow link, each node's download shares it with the others, so name fewer nodes there. If no honest node has the block, a liar can put off the
Rust client's error for five minutes. A TypeScript download can outlive its call by 40 s, so that the next call takes it up.

**The tests** are `a_block_that_takes_longer_than_a_request_may_is_still_downloaded` and
`a_node_that_drips_does_not_keep_another_from_being_asked_again` in `crates/client`, "a block's download goes on from one attempt
to the next, among any number of nodes" in `clients/typescript/test/faults.test.ts`, and
`a_false_height_whose_block_drips_does_not_keep_a_true_one_from_being_tried` in `crates/cli`.
