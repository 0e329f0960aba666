# `verify_block` believed a set that it knew to be retired

**The public checks of both clients refuse whatever the newest known set has not signed.**

**How it showed.** A review of the code found that `verify_block` and `verifyBlock` take a retired set's word, against P33. Only their comments warned.
The checks of accounts did the same, with no warning.

**Cause.** The clients exported the first half of their own check. The second half, which links the block to the newest set, needs a node.

**Fix.** That first half is now private, and the public functions add the refusal.

**Cost.** A program that checked old blocks offline must use the client's `block`, or a `Trust` that ends at their set.

**Tests.** `a_verifying_client_takes_no_answer_from_a_set_that_it_knows_is_retired`, and "the bare checks believe no set that is known to have retired".
