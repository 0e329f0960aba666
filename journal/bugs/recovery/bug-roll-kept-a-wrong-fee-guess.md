# A roll kept a wrong guess about who paid the account fee

**A sound backup could fail to restore, because an answer about the fee outlived the range of blocks that it was made for.**
A roll now forgets its answers whenever it meets an older piece.

**How it showed.** An independent tester (a model) backed up a chain with an account fee while the store was renewing its
pieces (S1). `db restore` refused the backup, and nodes rebuilt no account from it.

**Cause.** Only a key's first transfer can have made its account, and `NewAccounts::learn` revises only that one. "First"
means first above the oldest piece so far. When a sweep met an older piece, an earlier transfer became the first, and
a wrong guess about the later one stayed for good.

**Fix.** `Sweep::reach_back` finishes the chunks that wait, and then clears the answers. By reasoning, clearing alone is not
enough: those chunks would give the same answers afterwards. No format changes. The cost was not measured; answers
that were right must be found again.

**Test.** `pieces_of_any_heights_in_any_order_roll_to_the_executed_state` fails without the fix at its first seed.
Four earlier forms, all with random traffic, passed on the broken code: random heights; a fee of 30,000; heights in laps;
and more accounts than one chunk holds. What found it was traffic made of accounts that get less than the fee, then more,
and then make another account. The tester's case on real processes fails on `441817a2`, and passes with the fix.
