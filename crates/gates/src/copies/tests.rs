use std::time::Duration;

use super::*;

type Heights = RangeInclusive<u64>;
type Offers = super::Offers<u16>;

/// A follower's, beside seven validators.
fn rule() -> Rule {
    Rule { faults: 2, is_validator: false, now: Instant::now() }
}

/// Keys under 7 are validators'.
fn claim(key: u8, blocks: impl IntoIterator<Item = Heights>) -> Claim {
    Claim {
        key: MeshKey([key; 32]),
        is_validator: key < 7,
        is_named: false,
        at: Instant::now(),
        intent: None,
        top: Some(40),
        has_state: true,
        state_read: LastReading::Never,
        archive_read: LastReading::Never,
        blocks: Set::from_iter(blocks),
        headers: Set::new(),
    }
}

/// Each claim comes from an address of its own.
fn offers(claims: impl IntoIterator<Item = Claim>) -> Offers {
    let offer = |(port, claim): (u16, Claim)| {
        let offer = Offer { served: claim.blocks.clone(), claim: Some(claim) };
        (port, offer)
    };
    let by_peer = (1..).zip(claims).map(offer).collect();
    Offers { by_peer, known_to: Some(42) }
}

fn keepers(keys: &[u8]) -> Offers {
    offers(keys.iter().map(|key| claim(*key, [1..=40])))
}

fn named_keepers(keys: &[u8]) -> Offers {
    offers(keys.iter().map(|key| Claim { is_named: true, ..claim(*key, [1..=40]) }))
}

fn spare(offers: Offers, rule: Rule) -> Set {
    offers.count(rule).spare_blocks()
}

fn after_wipe(offers: &Offers, since: Instant, rule: Rule) -> crate::CheckedCopies {
    let at_stake = Parts { blocks: Set::from([1..=40]), ..Parts::default() };
    offers.read_since(since, rule).after_wipe(at_stake, None, &[])
}

#[test]
fn offers_are_counted_for_each_height_that_the_peers_were_asked_about() {
    let (rule, offers) = (rule(), offers([claim(0, [1..=4, 8..=40]), claim(1, [3..=40])]));
    let counts = offers.of(&Set::from([2..=42]), rule).unwrap().into_iter();
    let expected = [(2..=2, 1), (3..=4, 2), (5..=7, 1), (8..=40, 2), (41..=42, 0)];
    assert_eq!(Vec::from_iter(counts.map(|it| (it.heights, it.offers))), expected);
    assert_eq!(offers.of(&Set::from([2..=43]), rule), None);
}

#[test]
fn a_node_is_one_copy_under_any_number_of_addresses() {
    let (rule, aliases) = (rule(), named_keepers(&[9, 9, 9]));
    let counted = Lacking { heights: 1..=40, offers: 3, copies: 1 };
    assert_eq!(aliases.of(&Set::from([1..=40]), rule), Some(vec![counted]));
    assert!(aliases.count(rule).claimed_by_three().is_empty());
    assert!(spare(aliases, rule).is_empty());
    assert_eq!(spare(named_keepers(&[9, 9, 8]), rule), Set::from([1..=40]));
}

#[test]
fn words_alone_count_only_from_more_validators_than_may_lie() {
    let rule = rule();
    let counts = |keys: &[u8]| {
        let offers = keepers(keys);
        let count = offers.count(rule);
        [count.spare_blocks(), count.plenty(|it| &it.blocks)].map(|it| !it.is_empty())
    };
    assert_eq!(counts(&[0, 1, 7, 8, 9]), [false, false]);
    assert_eq!(counts(&[0, 1, 2]), [true, false]);
    assert_eq!(counts(&[0, 1, 2, 3]), [true, true]);
    assert_eq!(keepers(&[0, 7, 8]).count(rule).state_copies(), 1);
}

#[test]
fn a_wipe_counts_only_recent_claims_of_disks_that_were_read_during_the_wait() {
    let (rule, second) = (rule(), Duration::from_secs(1));
    let read = LastReading::Since(rule.now);
    let offers = offers((0..3).map(|key| Claim {
        state_read: read,
        archive_read: read,
        ..claim(key, [1..=40])
    }));
    let counts = |since, now| {
        let left = after_wipe(&offers, since, Rule { now, ..rule });
        (left.state_copies, 40 - left.scarce_blocks)
    };
    assert_eq!(counts(rule.now, rule.now), (3, 40));
    assert_eq!(counts(rule.now + second, rule.now), (0, 0));
    assert_eq!(counts(rule.now, Instant::now() + CLAIM_LASTS), (0, 0));
}

#[test]
fn a_halt_takes_the_word_of_more_validators_than_may_lie_at_the_nodes_own_height() {
    let stand = |keys: &[u8], tip: u64| keepers(keys).count(rule()).stand_at(tip - 4..=tip);
    assert_eq!([39, 40, 99].map(|tip| stand(&[0, 1, 2], tip)), [false, true, false]);
    assert!(!stand(&[0, 1, 8, 9], 40));
}

#[test]
fn a_state_on_a_disk_that_has_stopped_taking_blocks_is_stalled() {
    let offers = offers([claim(0, []), Claim { has_state: false, ..claim(1, []) }, claim(9, [])]);
    assert_eq!([40, 46, 47].map(|tip| offers.count(rule()).stalled_state_copies(tip)), [0, 0, 1]);
}

#[test]
fn named_keepers_count_only_in_twos_and_only_once_they_have_read_their_disks() {
    let named = |key| Claim { is_named: key > 7, ..claim(key, [1..=40]) };
    let rule = Rule { is_validator: true, ..rule() };
    assert!(spare(offers([0, 1, 7, 8].map(named)), rule).is_empty());
    assert_eq!(spare(named_keepers(&[8, 9]), rule), Set::from([1..=40]));
    assert_eq!(after_wipe(&named_keepers(&[8, 9]), rule.now, rule).scarce_blocks, 40);
}

#[test]
fn blocks_are_not_left_to_two_nodes_that_may_both_lie() {
    assert!(spare(keepers(&[0, 1]), rule()).is_empty(), "both may delete them");
}
