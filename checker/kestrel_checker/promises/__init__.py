"""The judges. Each takes the evidence, and adds to the verdict under names in docs/promises.md."""

from . import answers, fates, full_blocks, payments, recovery, reports, saved, stamps, state, votes

#: The costly ones, which need to see only one node's lines at a time.
JUDGES_OF_EACH_NODE = [votes.signatures_hold, answers.answers_are_right]
JUDGES = [
    votes.roots_are_computed,
    votes.blocks_are_synced_first,
    votes.no_vote_contradicts_another,
    votes.old_disks_catch_up,
    answers.heights_are_final,
    answers.answers_are_fresh,
    answers.ready_is_true,
    saved.everyone_names_one_chain,
    saved.transfers_are_kept,
    full_blocks.blocks_reach_the_floor,
    reports.protocol_is_the_chains,
    stamps.stamps_are_their_leaders_clocks,
    fates.fates_are_true,
    fates.fates_survive_restarts,
    payments.streams_miss_nothing,
    state.verified_state_is_kept,
    recovery.no_node_restarts_itself,
    state.nothing_is_fetched_twice,
    state.unfinished_fills_are_lean,
    state.complete_is_true,
    state.partial_state_is_met,
    recovery.nothing_stops,
]
TIMED_JUDGES = [
    recovery.nodes_return_to_duty,
    recovery.returns_are_timed,
    recovery.newcomers_do_not_lead,
    recovery.filling_nodes_do_not_lead,
    reports.margin_is_true,
    full_blocks.blocks_reach_the_limit,
]
