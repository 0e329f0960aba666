# A huge body got a broken pipe, and no 413

**A client that sends its whole request before it reads never saw why it was refused.** The node now discards the rest of the body.

**How it showed.** An independent tester (a model) saw it at about 3 MB. With Python's `http.client` we got the 413 at 1 and 3 MB, and a broken pipe at 8 and 30.

**Cause.** The node closed a connection with unread bytes, which resets it.

**Fix.** It refuses at once as before, and reads on for up to the 10 s that any body may take. Nothing is kept.

**Cost.** That reading takes CPU time, which counts against the sender's share.

**Test.** `a_client_that_sends_all_of_a_huge_body_first_can_read_its_refusal`.
