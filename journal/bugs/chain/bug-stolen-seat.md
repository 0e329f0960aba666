# Whoever carried a candidate's file could take the seat

**Anyone could put its own vote key under a real node's name, and no command showed it.** A candidate's mesh key now signs
the vote key and both addresses, and every command that reads the file checks that. A node whose name has another vote
key says so.

**How it showed.** In the audit of `59d6e77`, `add` and `sign` printed the same for a forged file as for the real one, and
the real node answered the check before the change. It then said `validator, voting` and signed nothing. Two such files
halted a chain of four validators at height 29.

**The cause.** The proof of possession has the vote key name a mesh key, but the mesh key signed nothing. People know a
validator by its mesh key.

**The fix.** The file has an [endorsement](../../../docs/protocol.md#validators), which travels on in the file of the change.
`add`, `replace`, `sign`, `submit` and `genesis` refuse a file without a true one. Its first form covered only the vote
key. That left the carrier free to name its own addresses, and to answer for the node there, so it now covers them too.

A genesis file has no endorsements, so whoever makes it can still swap a vote key. The runbook has each founder compare
its own. If a set does have a node's mesh key with another vote key, the node reports `voting: false` and the warning
`wrong_vote_key`, which is in its log, its status and an alert.

**The cost.** No block changes. Candidate files, and files of changes that bring a candidate, must be made again. The
governors must still learn the candidate's mesh key by a way that they trust.

**The tests.** `forgeries::no_command_takes_a_candidate_whose_file_was_changed_on_the_way` and
`forgeries::a_node_whose_name_has_another_vote_key_says_so_and_not_that_it_votes` in `crates/cli`.
