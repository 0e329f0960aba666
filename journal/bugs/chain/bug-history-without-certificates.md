# A stranger served history without its certificates

A peer could pass on the true old blocks and leave out their certificates. The joiner then could not prove those blocks
to any client, and passed the same history on. A node now asks other peers for the certificates, and counts a long run
without any as missing.

## How it showed

The audit of `59d6e77` reports a chain of 1,150 blocks, on which a joiner with one lying follower among its peers gave
503 for blocks 1 and 50 and said that no block was left to fetch. After the liar had gone, a second joiner got the same
history from the first.

## The cause

A block that became final through a descendant has no certificate, so leaving one out is no provable lie. Such records
were stored and never asked for again. A proof holds at most 1,024 headers up to the next certificate.

## The fix

A peer that sends over 15 blocks in a row without a certificate is asked last for two minutes, and validators first.
Apart from that, the archive knows which of its blocks have none. For each run of over 15 the node asks every peer, with
pauses that double up to an hour (`chain/history/certificates.rs`). That also mends a history that was spoilt earlier.
Every epoch ends with a certificate, so a run of over two epochs, and at least 61 blocks, counts in
`history_blocks_left`.

Refusing such blocks would have been simpler, but a block without its certificate may be the last copy.

## What it costs

A record that gains its certificate is written again, with one more sync, and the old one keeps its room. A long run for
which no certificate exists is downloaded from each peer about once an hour.

## The tests

`a_peer_that_leaves_out_certificates_makes_no_block_hard_to_prove` and
`certificates_that_were_left_out_count_as_missing_and_are_fetched_later`. A liar can still leave out 15 certificates of
16, which makes proofs longer and nothing unprovable.
