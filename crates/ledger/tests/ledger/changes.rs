use kestrel_ledger::{
    Action, Candidate, Change, ChangeError, Digest, Header, HeaderError, MAX_CHANGES, Validator,
    testing::{Committee, account_key, candidate, governor_key},
};

use crate::{ROOT, add, committee, enact, finish_epoch, remove};

pub fn check(chain: &Committee, change: &Change) -> Result<(), ChangeError> {
    let carried = chain.head().header().carried_changes(chain.genesis().epochs());
    let epoch = chain.genesis().epochs().of(chain.head().height() + 1);
    chain.set().check_change(carried, change, epoch, chain.genesis())
}

/// The verdict on an honest next header after `spoil` has had it.
fn follows(chain: &Committee, spoil: impl FnOnce(&mut Header)) -> Result<(), HeaderError> {
    let mut header = chain.propose(ROOT, Vec::new(), Vec::new()).header().clone();
    spoil(&mut header);
    header.check_follows(chain.head().header(), chain.set(), chain.genesis())
}

#[test]
fn changes_take_effect_together_at_the_next_epoch() {
    let mut chain = committee();
    let mesh_key = candidate(1).validator.mesh_key;
    let [mesh_address, state_address] = ["new:1", "new:2"].map(|text| text.parse().unwrap());
    for action in [add(4), remove(0), Action::Move { mesh_key, mesh_address, state_address }] {
        let tip = enact(&mut chain, action);
        assert_eq!(&tip.next_set, chain.genesis().validators());
        assert_eq!(follows(&chain, |_| ()), Ok(()));
    }

    let set = finish_epoch(&mut chain).next_set;
    assert_eq!((set.first_epoch(), set.serial(), set.len()), (1, 3, 4));
    let is_member = |node| set.index_of(&candidate(node).validator.mesh_key).is_some();
    assert_eq!([0, 1, 4].map(is_member), [false, true, true]);
    assert_eq!(set.get(set.index_of(&mesh_key).unwrap()).unwrap().state_address.host(), "new");
    assert_eq!(follows(&chain, |header| assert!(header.changes.is_empty())), Ok(()));
    assert_eq!(finish_epoch(&mut chain).next_set, set);
}

#[test]
fn a_change_needs_a_threshold_of_distinct_governors() {
    let chain = committee();
    let (id, governors) = (chain.genesis().chain_id(), chain.genesis().governance());
    let mut change = Change::new(chain.set(), add(4));
    for _ in 0..2 {
        change.approve(id, governors, &governor_key(2)).unwrap();
        assert_eq!(check(&chain, &change), Err(ChangeError::TooFewApprovals { have: 1, need: 2 }));
    }
    let doubled = Change { approvals: change.approvals.repeat(2), ..change.clone() };
    assert_eq!(check(&chain, &doubled), Err(ChangeError::RepeatedApproval));

    let stranger = account_key(0);
    let refused = change.approve(id, governors, &stranger);
    assert_eq!(refused, Err(ChangeError::NotGovernor(stranger.address())));
    change.approve(id, governors, &governor_key(0)).unwrap();
    assert_eq!(check(&chain, &change), Ok(()));
    change.approvals[1].governor = 200;
    assert_eq!(check(&chain, &change), Err(ChangeError::BadApproval(200)));
}

#[test]
fn approvals_count_for_one_action_number_and_chain() {
    let mut chain = committee();
    let change = chain.change(add(4));
    let bad = Err(ChangeError::BadApproval(0));
    assert_eq!(check(&chain, &Change { action: add(5), ..change.clone() }), bad);
    assert_eq!(check(&Committee::new(4, 9, ROOT), &change), bad);

    let early = chain.changes([add(5), add(4)]).remove(1);
    assert_eq!(check(&chain, &early), Err(ChangeError::Early { serial: 1, next: 0 }));

    // Even once the set has the same members again.
    enact(&mut chain, add(4));
    enact(&mut chain, remove(4));
    for _ in 0..2 {
        assert_eq!(check(&chain, &change), Err(ChangeError::Replayed { serial: 0, next: 2 }));
        assert_eq!(check(&chain, &Change { serial: 2, ..change.clone() }), bad);
        finish_epoch(&mut chain);
    }
}

#[test]
fn an_approval_does_not_apply_after_another_change_than_the_governors_expected() {
    let (mut expected, mut actual) = (committee(), committee());
    enact(&mut expected, add(4));
    enact(&mut actual, add(5));
    let removal = expected.change(remove(0));
    // In the epoch of the first change, and in the next.
    for _ in 0..2 {
        assert_eq!(check(&expected, &removal), Ok(()));
        assert_eq!(check(&actual, &removal), Err(ChangeError::OtherBase(1)));
        let rebased = Change { base: actual.change(remove(0)).base, ..removal.clone() };
        assert_eq!(check(&actual, &rebased), Err(ChangeError::BadApproval(0)));
        assert!(follows(&actual, |header| header.changes.push(removal.clone())).is_err());
        finish_epoch(&mut expected);
        finish_epoch(&mut actual);
    }
}

#[test]
fn impossible_changes_are_refused() {
    let mut chain = committee();
    let name = |node| candidate(node).validator.mesh_key;
    let verdict = |chain: &Committee, action| check(chain, &chain.change(action)).unwrap_err();
    assert_eq!(verdict(&chain, add(3)), ChangeError::Duplicate(name(3)));
    assert_eq!(verdict(&chain, remove(9)), ChangeError::NotMember(name(9)));
    assert_eq!(verdict(&chain, remove(0)), ChangeError::TooFewValidators);

    // Changes earlier in the epoch count.
    enact(&mut chain, add(4));
    assert_eq!(verdict(&chain, add(4)), ChangeError::Duplicate(name(4)));
    enact(&mut chain, remove(0));
    assert_eq!(verdict(&chain, remove(1)), ChangeError::TooFewValidators);
}

#[test]
fn a_proof_of_possession_cannot_be_borrowed() {
    let chain = committee();
    let (own, other) = (candidate(4), candidate(5));
    let validator = Validator { vote_key: other.validator.vote_key, ..own.validator.clone() };
    for possession in [own.possession, other.possession] {
        let change =
            chain.change(Action::Add(Candidate { validator: validator.clone(), possession }));
        assert_eq!(check(&chain, &change), Err(ChangeError::BadPossession(validator.mesh_key)));
    }
}

#[test]
fn an_epoch_takes_a_bounded_number_of_changes_and_none_at_its_end() {
    let mut chain = Committee::new(4, 8, ROOT);
    let changes = chain.changes((0..=MAX_CHANGES).map(|i| add(4 + i)));
    let overfull = follows(&chain, |header| header.changes = changes.clone());
    assert_eq!(overfull, Err(ChangeError::EpochClosed.into()));
    let tip = chain.extend(ROOT, Vec::new(), changes);
    assert_eq!(tip.block.header().changes.len(), MAX_CHANGES);

    let mut chain = committee();
    let change = chain.change(add(4));
    while chain.head().height() < 5 {
        assert_eq!(follows(&chain, |header| header.changes.push(change.clone())), Ok(()));
        chain.step();
    }
    let late = follows(&chain, |header| header.changes.push(change.clone()));
    assert_eq!(late, Err(ChangeError::EpochClosed.into()));
    assert!(chain.propose(ROOT, Vec::new(), vec![change]).header().changes.is_empty());
}

#[test]
fn a_header_must_follow_its_parent() {
    let mut chain = committee();
    enact(&mut chain, add(4));
    let (junk, time) = (Digest([9; 32]), chain.head().header().timestamp);
    assert_eq!(follows(&chain, |h| h.height += 1), Err(HeaderError::Height));
    assert_eq!(follows(&chain, |h| h.parent = junk), Err(HeaderError::Parent));
    assert_eq!(follows(&chain, |h| h.timestamp = time - 1), Ok(()));
    assert_eq!(follows(&chain, |h| h.set = junk), Err(HeaderError::Set));
    assert_eq!(follows(&chain, |h| h.changes.clear()), Err(HeaderError::LostChange));
    let bare = Change { approvals: Vec::new(), ..chain.change(add(5)) };
    let unapproved = follows(&chain, |h| h.changes.push(bare));
    assert_eq!(unapproved, Err(ChangeError::TooFewApprovals { have: 0, need: 2 }.into()));

    let last = finish_epoch(&mut chain);
    let old_context = last.block.header().context.clone();
    assert_eq!(follows(&chain, |h| h.context = old_context), Err(HeaderError::Epoch));

    // Nor can the outgoing set stay on, even where the checker is wrong about who signs.
    let next = chain.propose(ROOT, Vec::new(), Vec::new());
    let stays = Header { set: last.set.digest(), ..next.header().clone() };
    let verdict = stays.check_follows(last.block.header(), &last.set, chain.genesis());
    assert_eq!(verdict, Err(HeaderError::Set));
}
