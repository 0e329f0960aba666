# Bug: a block that came early ended the turn before its own

The pool ignores a valid block for a later round than the first whose proposal is still to come.

A validator reviews a leader's vote for the view after its present one. So a faulty leader could show a valid block while
the honest leader before it was still choosing. The pool took that as the newest round: it dropped all that peers had sent
for the present turn, and they do not send it again in that turn. Every node also passed over the early block's transfers as in flight.

No transfer was lost, but a liar could empty part of an honest block, against P43. It was found by reading, and a test of
one pool shows the dropping. No mode of the adversary proposes early, so the cost on a network was not measured.
