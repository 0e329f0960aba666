# A peer could have its signatures checked without end

Signatures that a peer makes a node check in vain now count against the allowance for junk, and beyond that the peer is refused until the next final block.

## Who found it, and the cause

A review of the code. A batch with one bad signature among thousands of good ones passes the sample. The check of the whole then fails, so none of the good ones is
remembered, and the same batch costs as much again. Only its bytes were charged. We showed it in a test, and did not measure what it takes from a real node.

## The fix

The batch is charged after its check has failed, since honest batches must cost nothing. So one batch a block can still go beyond the allowance.
To refuse a peer at its first forgery would have been simpler, but followers behind one address would then suffer for one small slip. A validator is told apart by its key.

The cost is that a forger can keep followers at its own address from forwarding, as it could already delay them with junk.

## The test

`a_peer_that_keeps_hiding_forgeries_among_good_transfers_is_refused_until_the_next_block`, in `mempool/tests/network.rs`, with the planted bug `forgeries-checked-for-free`.
