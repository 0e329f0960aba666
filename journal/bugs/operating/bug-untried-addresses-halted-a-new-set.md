# Changes of the set counted on addresses that nobody had tried

**Validators now also dial the address of a move, and newcomers' probes of each other count.** A change that needs an unreachable member is refused without `--force`.

**How it showed.** An independent tester (a model) halted a chain in two ways, each with commands that passed. Three validators were moved, in turn, to addresses that only the governors could reach. Or three were replaced by machines that could reach the old set, and not each other. A halted chain cannot take such a change back.

**Cause.** A node probed only the validator that a change *adds*, so for a move only the governors' machine dialled. And the command heard objections only from nodes that were signing, which no newcomer is.

**Fix.** `Action::untried` names the member whose addresses are new, for both kinds of change. The command also hears newcomers that follow the chain.

**Cost.** Two newcomers that cannot reach each other are both left out, although a quorum could keep one. Nodes of `d595354a` do not probe a move.

Tests: `a_move_is_refused_if_it_needs_a_validator_at_an_address_that_another_cannot_reach`, `a_second_addition_counts_on_no_newcomer_that_the_first_cannot_reach`.
