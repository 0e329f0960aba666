# A set that had shrunk forgot its failovers

Two primaries that had been replaced came back after three of seven validators were removed, and made a second chain. A disk that has missed a change of the set is now blank until it has voted.

**Who found it.** An independent tester (a model).

**How it showed.** Two of seven went down together, both standbys were promoted without `--force`, and the set shrank to four. Later the standbys and a third were down, and the fourth was wiped. The old primaries learnt the
new set from a retired machine, and two blocks became final at one height, in 7 of 7 runs.

**The cause.** A promotion's witnesses meet every quorum of their own set, and need not meet any of a later one.

**The fix** is [a rule of its own](../../consensus/what-a-disk-vouches-for.md). The tester had guessed that one failover would do beside a liar, and the model confirmed that. It needed the second half of the fix: a claim from before a set vouches for nothing in it.

**The tests** are `replaced_primaries_forked_a_set_that_had_shrunk` and `so_did_one_beside_a_liar_and_a_validator_that_was_away` in the model, and `a_validator_that_has_missed_a_handover_vouches_only_on_its_operators_word` with real processes.
