use commonware_cryptography::{Signer, ed25519::PrivateKey};
use proptest::prelude::*;

use super::{Allowance::*, *};

fn round(epoch: u64, view: u64) -> Round {
    Round::new(Epoch::new(epoch), View::new(view))
}

fn voters(count: usize) -> Arc<Voters> {
    Arc::new(Set::from_iter_dedup((0..count as u64).map(|i| PrivateKey::from_seed(i).public_key())))
}

fn caught_up() -> Fence {
    let mut fence = Fence::default();
    fence.catch_up(Epoch::zero());
    fence
}

/// A fence that has heard the first validators claim these views of epoch 3.
fn heard(voters: &Voters, views: &[u64]) -> Fence {
    let mut fence = caught_up();
    for (voter, &view) in voters.iter().zip(views) {
        fence.hear(voter.clone(), Claim { signed: round(3, view), timed_out: Round::zero() });
    }
    fence
}

#[test]
fn nothing_is_signed_before_a_quorum_has_answered() {
    let voters = voters(4);
    assert_eq!(heard(&voters, &[7, 7]).allowance(round(3, 50), &voters), Unknown);
}

#[test]
fn answers_from_outside_the_set_do_not_count() {
    let everyone = voters(7);
    let set = Set::from_iter_dedup(everyone.iter().skip(3).cloned());
    assert_eq!(heard(&everyone, &[7; 5]).allowance(round(3, 50), &set), Unknown);
}

#[test]
fn nullify_opens_one_view_before_the_other_votes() {
    let voters = voters(4);
    let fence = heard(&voters, &[0, 7, 6]);
    let allowances = [(2, 99), (3, 7), (3, 8), (3, 9)]
        .map(|(epoch, view)| fence.allowance(round(epoch, view), &voters));
    assert_eq!(allowances, [Nothing, Nothing, Nullify, Everything]);
}

#[test]
fn a_liar_holds_the_fence_up_only_until_the_honest_have_answered() {
    let voters = voters(4);
    assert_eq!(heard(&voters, &[0, u64::MAX, 7]).allowance(round(3, 9), &voters), Nothing);
    assert_eq!(heard(&voters, &[0, u64::MAX, 7, 7]).allowance(round(3, 9), &voters), Everything);
}

#[test]
fn a_view_is_dead_only_once_a_quorum_has_timed_out_in_it() {
    let voters = voters(9);
    let mut fence = heard(&voters, &[7; 9]);
    for (index, voter) in voters.iter().enumerate() {
        let expected = if index < 7 { Nothing } else { Nullify };
        assert_eq!(fence.allowance(round(3, 7), &voters), expected);
        assert_eq!(fence.allowance(round(3, 6), &voters), Nothing);
        fence.hear(voter.clone(), Claim { signed: round(3, 7), timed_out: round(3, 7) });
    }
}

#[test]
fn the_next_epoch_opens_only_if_this_one_outlived_our_start() {
    let voters = voters(4);
    let mut fence = heard(&voters, &[0, 7, 7]);
    fence.observe_final(round(3, 7), voters.clone());
    assert_eq!(fence.allowance(round(4, 1), &voters), Nullify);
    fence.observe_final(round(3, 8), voters.clone());
    assert_eq!(fence.allowance(round(4, 1), &voters), Everything);
    assert_eq!(fence.allowance(round(3, 8), &voters), Nullify);
}

#[test]
fn a_set_that_has_been_replaced_opens_neither_its_own_epoch_nor_later_ones() {
    let (founders, mut fence) = (voters(4), Fence::default());
    for founder in founders.iter().take(3) {
        fence.hear(founder.clone(), Claim { signed: Round::zero(), timed_out: Round::zero() });
    }
    fence.observe_final(round(0, 5), founders.clone());
    assert_eq!(fence.allowance(round(0, 6), &founders), Unknown);
    fence.catch_up(Epoch::new(3));
    assert_eq!(fence.allowance(round(0, 6), &founders), Unknown);
    assert_eq!(fence.allowance(round(3, 6), &voters(10)), Unknown);
}

#[test]
fn a_timeout_counts_from_a_validator_that_had_been_further_before_it_lost_its_disk() {
    let voters = voters(4);
    let mut fence = heard(&voters, &[7; 3]);
    fence.hear(voters[0].clone(), Claim { signed: round(3, 7), timed_out: round(3, 8) });
    for voter in voters.iter().take(3) {
        fence.hear(voter.clone(), Claim { signed: round(3, 7), timed_out: round(3, 7) });
    }
    assert_eq!(fence.allowance(round(3, 7), &voters), Nullify);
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
                true => Claim { signed: round(3, 20), timed_out: round(3, 21) },
                false => Claim { signed: Round::zero(), timed_out: round(3, 20) },
            };
            fence.hear(voters[index].clone(), claim);
            prop_assert!(matches!(fence.allowance(round(3, 20), &voters), Unknown | Nothing));
            prop_assert_ne!(fence.allowance(round(3, 21), &voters), Everything);
        }
    }
}
