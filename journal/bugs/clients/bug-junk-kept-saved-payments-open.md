# A stranger's junk kept saved payments from being settled

**The clients looked for a payment's block only once a node had taken the transfer, even if its nonce was long used.** Such a payment now needs no room at any node.

**How it showed.** An independent tester (a model) kept posting junk to a restarted node, which takes a used nonce for junk too (I12). A paid payment and a lost one both ended with "the mempool is full".

**Fix.** The TypeScript client does not submit what its first look at the account shows to be used. The Rust client takes that look at the first refusal, which costs one query. The node is unchanged.

**Tests.** `a_payment_whose_nonce_is_used_is_settled_though_the_node_has_no_room`, and its like in TypeScript.
