# A replayed answer had a funded payment refused

**Both clients refused a payment for lack of funds on one node's answer, which could be 30 s old.** They now take a poll before they refuse.

**How it showed.** An independent tester (a model) had a node replay a true answer from 8 s before a deposit (T10). The honest node was never asked.

**Cost.** A refusal takes a poll, and while no quorum is in touch the error says that instead.

**Tests.** `an_answer_from_before_a_deposit_does_not_have_a_payment_refused`, and its namesake in TypeScript. The first form passed on the broken code: the mock's blocks were dated long ago, so the
client polled anyway.
