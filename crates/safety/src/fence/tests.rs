use proptest::prelude::*;

use super::{Permission::*, *};

fn round(epoch: u64, view: u64) -> Round {
    Round::new(Epoch::new(epoch), View::new(view))
}

fn voters(count: usize) -> Arc<[usize]> {
    (0..count).collect()
}

/// The claim of a validator that is not blank.
fn claim(signed: Round, timed_out: Round) -> Claim {
    Claim { signed, ever_signed: Some(signed), timed_out }
}

const BLANK: Claim = Claim { signed: Round::zero(), ever_signed: None, timed_out: Round::zero() };

/// The fence of a node outside the set, so that only the claims that a test adds are counted.
fn starting() -> Fence<usize> {
    Fence::new(usize::MAX, Round::zero(), true)
}

fn caught_up() -> Fence<usize> {
    let mut fence = starting();
    fence.catch_up(Epoch::zero(), false);
    fence
}

/// A fence that has heard the first validators claim these views of epoch 3.
fn heard(voters: &[usize], views: &[u64]) -> Fence<usize> {
    let mut fence = caught_up();
    for (voter, &view) in voters.iter().zip(views) {
        fence.hear(*voter, claim(round(3, view), Round::zero()));
    }
    fence
}

#[test]
fn nothing_is_signed_before_a_quorum_has_answered() {
    let voters = voters(4);
    assert_eq!(heard(&voters, &[7, 7]).permission(round(3, 50), &voters), Unknown);
}

#[test]
fn answers_from_outside_the_set_do_not_count() {
    let everyone = voters(7);
    let set = everyone[3..].to_vec();
    assert_eq!(heard(&everyone, &[7; 5]).permission(round(3, 50), &set), Unknown);
}

#[test]
fn nullify_opens_one_view_before_the_other_votes() {
    let voters = voters(4);
    let fence = heard(&voters, &[0, 7, 6]);
    let allowances = [(2, 99), (3, 7), (3, 8), (3, 9)]
        .map(|(epoch, view)| fence.permission(round(epoch, view), &voters));
    assert_eq!(allowances, [Nothing, Nothing, Nullify, Everything]);
}

#[test]
fn a_liar_holds_the_fence_up_only_until_the_honest_have_answered() {
    let voters = voters(4);
    assert_eq!(heard(&voters, &[0, u64::MAX, 7]).permission(round(3, 9), &voters), Nothing);
    assert_eq!(heard(&voters, &[0, u64::MAX, 7, 7]).permission(round(3, 9), &voters), Everything);
}

#[test]
fn a_newcomer_asks_again_if_a_liar_vouches_in_place_of_honest_claims_from_before_the_set() {
    let (voters, now) = (voters(4), round(1, 1));
    let mut fence = Fence::new(0, Round::zero(), true);
    fence.learn_of_set(Epoch::new(1));
    fence.catch_up(Epoch::new(1), true);
    [1, 2].into_iter().for_each(|it| fence.hear(it, claim(round(0, 30), Round::zero())));
    assert!(fence.should_begin_again(now, &voters), "too few remember");
    fence.hear(3, claim(round(1, 500), Round::zero()));
    assert_eq!(fence.permission(now, &voters), Nothing);
    assert!(fence.should_begin_again(now, &voters), "the liar holds it up");

    // Nor can a liar's old claim shut the fence again, once it is open.
    fence.begin_again(Round::zero());
    [1, 2].into_iter().for_each(|it| fence.hear(it, claim(round(1, 1), Round::zero())));
    fence.hear(3, claim(round(0, 30), Round::zero()));
    assert_eq!(fence.permission(round(1, 3), &voters), Everything);
    assert!(!fence.should_begin_again(round(1, 3), &voters));
}

#[test]
fn a_view_is_dead_only_once_a_quorum_has_timed_out_in_it() {
    let voters = voters(9);
    let mut fence = heard(&voters, &[7; 9]);
    for (index, voter) in voters.iter().enumerate() {
        let expected = if index < 7 { Nothing } else { Nullify };
        assert_eq!(fence.permission(round(3, 7), &voters), expected);
        assert_eq!(fence.permission(round(3, 6), &voters), Nothing);
        fence.hear(*voter, claim(round(3, 7), round(3, 7)));
    }
}

#[test]
fn a_timeout_is_withdrawn_by_a_signature_in_a_later_round_only() {
    let voters = voters(4);
    let mut fence = heard(&voters, &[7; 4]);
    fence.time_out(round(3, 8));
    fence.record_vote(round(3, 8), &voters);
    assert_eq!(fence.claim(round(3, 7)).timed_out, round(3, 8));
    fence.record_vote(round(3, 9), &voters);
    assert_eq!(fence.claim(round(3, 7)).timed_out, Round::zero());
}

#[test]
fn a_validators_own_timeout_counts_towards_a_dead_view() {
    let (voters, mut fence) = (voters(4), Fence::new(0, round(3, 7), false));
    fence.catch_up(Epoch::new(3), false);
    (1..3).for_each(|voter| fence.hear(voter, claim(round(3, 7), round(3, 7))));
    assert_eq!(fence.permission(round(3, 7), &voters), Nothing);
    fence.time_out(round(3, 7));
    assert_eq!(fence.permission(round(3, 7), &voters), Nullify);
}

#[test]
fn a_validators_own_timeout_counts_after_the_engine_has_gone_back_to_an_earlier_view() {
    let (voters, mut fence) = (voters(4), Fence::new(0, round(3, 7), false));
    fence.catch_up(Epoch::new(3), false);
    (1..3).for_each(|voter| fence.hear(voter, claim(round(3, 7), round(3, 7))));
    fence.time_out(round(3, 8));
    fence.time_out(round(3, 7));
    assert_eq!(fence.permission(round(3, 7), &voters), Nullify);
}

#[test]
fn a_blank_answer_is_asked_for_again() {
    let mut fence = heard(&voters(4), &[7]);
    fence.hear(1, BLANK);
    assert_eq!([0, 1, 2].map(|voter| fence.lacks_answer(&voter)), [false, true, true]);
}

#[test]
fn the_next_epoch_opens_only_if_this_one_outlived_our_start() {
    let voters = voters(4);
    let mut fence = heard(&voters, &[0, 7, 7]);
    fence.observe_final(round(3, 7), voters.clone());
    assert_eq!(fence.permission(round(4, 1), &voters), Nullify);
    fence.observe_final(round(3, 8), voters.clone());
    assert_eq!(fence.permission(round(4, 1), &voters), Everything);
    assert_eq!(fence.permission(round(3, 8), &voters), Nullify);
}

#[test]
fn a_set_that_has_been_replaced_opens_neither_its_own_epoch_nor_later_ones() {
    let (founders, mut fence) = (voters(4), starting());
    for founder in founders.iter().take(3) {
        fence.hear(*founder, claim(Round::zero(), Round::zero()));
    }
    fence.observe_final(round(0, 5), founders.clone());
    assert_eq!(fence.permission(round(0, 6), &founders), Unknown);
    fence.catch_up(Epoch::new(3), false);
    assert_eq!(fence.permission(round(0, 6), &founders), Unknown);
    assert_eq!(fence.permission(round(3, 6), &voters(10)), Unknown);
}

#[test]
fn a_timeout_counts_from_a_validator_that_had_been_further_before_it_lost_its_disk() {
    let voters = voters(4);
    let mut fence = heard(&voters, &[7; 3]);
    fence.hear(voters[0], claim(round(3, 7), round(3, 8)));
    for voter in voters.iter().take(3) {
        fence.hear(*voter, claim(round(3, 7), round(3, 7)));
    }
    assert_eq!(fence.permission(round(3, 7), &voters), Nullify);
}

#[test]
fn wiped_validators_do_not_outvote_the_one_that_signed_the_last_block() {
    let (voters, mut fence) = (voters(4), starting());
    fence.catch_up(Epoch::new(3), false);
    let sleeper = claim(round(3, 2), Round::zero());
    [BLANK, BLANK, sleeper].into_iter().enumerate().for_each(|(voter, it)| fence.hear(voter, it));
    assert_eq!(fence.permission(round(3, 7), &voters), Unknown);
    assert!(fence.lacks_answer(&0), "it may have voted by now");
    fence.hear(3, claim(round(3, 7), Round::zero()));
    assert_eq!([7, 9].map(|view| fence.permission(round(3, view), &voters)), [Nothing, Everything]);
}

#[test]
fn wiped_validators_and_one_that_missed_a_view_do_not_make_it_dead() {
    let (voters, mut fence, last) = (voters(4), starting(), round(3, 7));
    fence.catch_up(Epoch::new(3), false);
    (0..2).for_each(|voter| fence.hear(voter, Claim { timed_out: last, ..BLANK }));
    fence.hear(2, claim(last, last));
    fence.hear(3, claim(last, Round::zero()));
    assert_eq!(fence.permission(last, &voters), Nothing);
    fence.hear(3, claim(last, last));
    assert_eq!(fence.permission(last, &voters), Nullify);
}

#[test]
fn a_validator_with_damaged_votes_does_not_take_the_first_view_of_a_new_set_for_dead() {
    let (voters, first) = (voters(4), round(3, 1));
    let mut fence = Fence::new(0, first, true);
    fence.catch_up(Epoch::new(3), false);
    fence.time_out(first);
    fence.hear(1, Claim { signed: first, timed_out: first, ..BLANK });
    fence.hear(2, claim(round(3, 0), first));
    assert_eq!(fence.permission(first, &voters), Unknown);
    fence.hear(3, claim(first, Round::zero()));
    assert_eq!(fence.permission(first, &voters), Nothing);
    fence.hear(3, claim(first, first));
    assert_eq!(fence.permission(first, &voters), Nullify);
}

/// Votes are found damaged because there were some, so their validator may claim the first view.
#[test]
fn a_set_of_newcomers_starts_also_if_it_needs_a_member_with_damaged_votes() {
    let (voters, first) = (voters(4), round(3, 1));
    for damaged in [Round::zero(), first] {
        let signed = [damaged, Round::zero(), Round::zero()];
        let mut fences = [0, 1, 2].map(|me| Fence::new(me, signed[me], true));
        for (me, fence) in fences.iter_mut().enumerate() {
            fence.catch_up(Epoch::new(3), me > 0);
            fence.time_out(first);
        }
        for (speaker, hearer) in (0..3).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
            let claim = fences[speaker].claim(signed[speaker]);
            fences[hearer].hear(speaker, claim);
        }
        for fence in &fences {
            let allowed = [1, 2, 3].map(|view| fence.permission(round(3, view), &voters));
            assert!(
                allowed[0] == Nullify && allowed[1].admits_nullify() && allowed[2] == Everything
            );
        }
    }
}

#[test]
fn the_set_before_the_current_one_does_not_open_its_epoch() {
    let (founders, grown, mut fence) = (voters(4), voters(5), starting());
    for (voter, (epoch, view)) in [(0, 0), (0, 0), (0, 2), (1, 2)].into_iter().enumerate() {
        fence.hear(voter, claim(round(epoch, view), Round::zero()));
    }
    fence.observe_final(round(0, 9), founders);
    fence.catch_up(Epoch::new(1), false);
    assert_eq!(fence.permission(round(1, 2), &grown), Nothing);
}

#[test]
fn answers_that_come_after_a_vote_open_no_earlier_view() {
    let voters = voters(4);
    for view in [7, 9] {
        let mut fence = heard(&voters, &[0, 2, 7]);
        fence.record_vote(round(3, view), &voters);
        fence.hear(3, BLANK);
        assert_eq!(fence.permission(round(3, 7), &voters), Nothing);
    }
}

#[test]
fn a_validator_is_blank_until_it_votes_above_its_high_water() {
    let voters = voters(4);
    let mut fence = heard(&voters, &[7; 3]);
    fence.record_vote(round(3, 7), &voters);
    assert_eq!(fence.claim(round(3, 7)).ever_signed, None);
    assert!(fence.is_blank());
    fence.record_vote(round(3, 8), &voters);
    assert!(!fence.is_blank());
    assert_eq!(fence.claim(Round::zero()).ever_signed, Some(round(3, 8)));
}

proptest! {
    /// A quorum certified view 20, so the earlier process may have signed `finalize(20)` and any
    /// first vote in 21. Whoever answers, and whatever the most faults that we allow for claim,
    /// none of that is signed over.
    #[test]
    fn no_choice_of_answers_opens_a_view_that_may_hold_a_vote(
        (roles, order) in (4..40usize).prop_flat_map(|count| {
            let shuffled = || Just((0..count).collect::<Vec<_>>()).prop_shuffle();
            (shuffled(), shuffled())
        }),
    ) {
        let voters = voters(roles.len());
        let faulty = 2 * quorum(&voters) - voters.len() - 1;
        let mut fence = caught_up();
        for index in order {
            let remembers = (faulty..quorum(&voters)).contains(&roles[index]);
            let claim = match remembers {
                true => claim(round(3, 20), round(3, 21)),
                false => claim(Round::zero(), round(3, 20)),
            };
            fence.hear(voters[index], claim);
            prop_assert!(matches!(fence.permission(round(3, 20), &voters), Unknown | Nothing));
            prop_assert_ne!(fence.permission(round(3, 21), &voters), Everything);
        }
    }
}

#[test]
fn a_newcomer_vouches_for_no_timeout_of_an_earlier_epoch() {
    let mut fence = starting();
    fence.time_out(round(3, 7));
    assert_eq!(fence.claim(Round::zero()), Claim { timed_out: round(3, 7), ..BLANK });
    fence.catch_up(Epoch::new(4), true);
    assert_eq!(fence.claim(Round::zero()).timed_out, Round::zero());
    fence.time_out(round(4, 1));
    assert_eq!(fence.claim(Round::zero()).timed_out, round(4, 1));
}
