# Three tests of payments raced a lease

- **Decision.** The tests halt their chain by holding one validator's votes, and no longer by killing it.
- **Main figure.** The audit of `59d6e77` saw 2 of 4 runs of the command's tests fail for this, on a busy machine.
- **Status.** Fixed in the tests. The node was right.

## How it showed

`kestrel send` failed with "this node cannot confirm with its peers that it is current". With a sleep of 4 s after the
halt, the audit saw all three tests fail.

## The cause

The tests need a halted chain, so that a payment stays pending. They killed one of three running validators, and then
ran `kestrel send`, which needs a current answer. Since `09a71db` only a quorum renews a node's lease. So the commands
had to finish within what was left of 3.5 s.

## The fix

A preloaded library holds the third validator's writes of consensus. It casts no vote, but still answers polls.

An independent review found two ways in which that was less strict than the kill, and closed both:

- Nothing showed that the chain had halted. If the engine wrote through another call, the tests would have run on a live
  chain. They now wait until the library has held a write.
- `a_send_that_was_killed_is_finished_and_not_repeated` left the third validator running, where it could keep the
  transfer that the test wants lost. It now restarts that validator, as it did before.

## The cost

The tests of `payments.rs` run only on Linux.

## The tests

`a_send_that_was_killed_is_finished_and_not_repeated`,
`a_payment_that_was_not_waited_for_and_lost_to_a_copy_of_the_key_is_reported` and
`a_payment_with_a_file_of_its_own_is_paid_once_however_often_it_is_run`. Their assertions are unchanged.
