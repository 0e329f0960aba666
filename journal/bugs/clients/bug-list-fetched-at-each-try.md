# An incomplete node fetched a list anew at each try

**Below its newest height, no try got further than the last.** The node now keeps a list's paths in memory for 20 s.

**How it showed.** An independent tester (a model) asked a follower on 10 Mbit/s for 20,000 accounts, which need 4.4 MB. It had
fetched 36 MB after 60 s, and gave no answer (I14).

**Cause.** What queries fetch is stored only in the head, and a query has under a second.

**Fix.** `sync/src/lists.rs` keeps the proofs of lists of over 128 keys by their root, whole or partial. The next try fetches only
the rest, and only that counts against its allowance.

**Cost.** Up to 64 MiB on a node that is not complete, shared by address, and one more copy of each list's proof.

**Test.** `a_list_below_the_head_is_fetched_once`, which was an expected failure.
