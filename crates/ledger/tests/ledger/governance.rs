//! Replacing a validator's key or the governors, and switching to the next protocol.

use kestrel_ledger::{
    Action, Change, ChangeError, Checkpoint, Genesis, Readiness, Trust, ValidatorSet,
    testing::{Committee, candidate, governor_key, node_key, readiness},
};

use crate::{
    ROOT, add, changes::check, committee, enact, finish_epoch, governors, replace, switch,
};

#[test]
fn a_validator_of_the_smallest_set_is_replaced_in_one_step() {
    let mut chain = committee();
    let name = |node| candidate(node).validator.mesh_key;
    let verdict = |action| check(&chain, &chain.change(action));
    assert_eq!(verdict(replace(9, 4)), Err(ChangeError::NotMember(name(9))));
    assert_eq!(verdict(replace(0, 1)), Err(ChangeError::Duplicate(name(1))));
    assert_eq!(verdict(replace(0, 0)), Err(ChangeError::Duplicate(name(0))));

    enact(&mut chain, replace(0, 4));
    let set = finish_epoch(&mut chain).next_set;
    assert_eq!([0, 4].map(|node| set.index_of(&name(node)).is_some()), [false, true]);
}

#[test]
fn the_limit_on_blocks_is_fixed_in_protocol_1_and_governed_from_protocol_2_on() {
    let mut chain = committee();
    let (genesis, lower) = (chain.genesis().clone(), Action::BlockLimit(500.try_into().unwrap()));
    enact(&mut chain, switch(2, 1));
    assert_eq!(check(&chain, &chain.change(lower.clone())), Err(ChangeError::FixedBlockLimit));
    finish_epoch(&mut chain);

    enact(&mut chain, lower);
    assert_eq!(chain.set().block_limit(&genesis), 40_000);
    let set = finish_epoch(&mut chain).next_set;
    let json = serde_json::json!({"chain_id": genesis.chain_id(), "set": set});
    let pinned = Trust::pinned(&genesis, &serde_json::from_value(json).unwrap()).unwrap();
    assert_eq!(pinned.latest().block_limit(&genesis), 500);
    assert!(pinned.verify(&chain.step().certified()).is_ok());
}

#[test]
fn validators_whose_genesis_files_differ_in_the_limit_on_blocks_do_not_meet() {
    let one = committee().genesis().clone();
    let other = one.clone().with_block_limit(500.try_into().unwrap());
    assert_eq!(one.chain_id(), other.chain_id());
    assert_ne!(one.mesh_namespace(), other.mesh_namespace());
}

#[test]
fn replaced_governors_approve_nothing_more() {
    let mut chain = committee();
    let genesis = chain.genesis().clone();
    for unsound in [governors(0, [3]), governors(2, [3]), governors(1, [3, 3]), governors(1, 0..17)]
    {
        assert_eq!(check(&chain, &chain.change(unsound)), Err(ChangeError::BadGovernance));
    }
    enact(&mut chain, governors(2, [3, 4]));

    // In the same epoch, in the next, and for a node that starts from a checkpoint.
    for _ in 0..2 {
        let by_new = chain.change(add(4));
        let mut by_old = Change { approvals: Vec::new(), ..by_new.clone() };
        for key in [0, 1].map(governor_key) {
            by_old.approve(genesis.chain_id(), genesis.governance(), &key).unwrap();
        }
        assert_eq!(check(&chain, &by_old), Err(ChangeError::BadApproval(0)));
        assert_eq!(check(&chain, &by_new), Ok(()));
        finish_epoch(&mut chain);
    }
    let json = serde_json::json!({"chain_id": genesis.chain_id(), "set": chain.set()});
    let checkpoint: Checkpoint = serde_json::from_value(json).unwrap();
    let pinned = Trust::pinned(&genesis, &checkpoint).unwrap();
    assert_eq!(pinned.latest().governance(&genesis).keys[0], governor_key(3).address());
    assert!(pinned.verify(&chain.step().certified()).is_ok());
}

#[test]
fn an_approval_is_bound_to_the_governors_and_the_switch_before_it() {
    for (one, other) in
        [(governors(2, [0, 1, 3]), governors(2, [0, 1, 4])), (switch(2, 5), switch(2, 6))]
    {
        let (mut expected, mut actual) = (committee(), committee());
        enact(&mut expected, one);
        enact(&mut actual, other);
        assert_eq!(check(&actual, &expected.change(add(4))), Err(ChangeError::OtherBase(1)));
    }
}

#[test]
fn a_switch_needs_a_quorum_that_is_ready_for_that_very_change() {
    let chain = Committee::new(7, 8, ROOT);
    let (id, set, change) = (chain.genesis().chain_id(), chain.set(), chain.change(switch(2, 3)));
    assert_eq!(check(&chain, &change), Ok(()));
    let with = |ready| check(&chain, &Change { ready, ..change.clone() });
    assert_eq!(with(None), Err(ChangeError::TooFewReady { have: 0, need: 5 }));
    assert_eq!(with(chain.change(switch(2, 4)).ready), Err(ChangeError::BadReadiness));
    assert_eq!(readiness(&change, id, set, 4), Err(ChangeError::TooFewReady { have: 4, need: 5 }));

    let strangers = (7..14).map(|node| Some(Readiness::sign(&node_key(node), id, &change)));
    assert!(Readiness::gather(strangers, id, &change, set).is_err());
    // No header could hold it.
    let misplaced = Change { ready: change.ready.clone(), ..chain.change(add(9)) };
    assert_eq!(check(&chain, &misplaced), Err(ChangeError::BadReadiness));
}

fn protocol_in(set: &ValidatorSet, epoch: u64, genesis: &Genesis) -> u32 {
    set.rules(genesis.epochs().first(epoch), genesis).unwrap().protocol()
}

#[test]
fn a_switch_comes_at_its_epoch_and_can_be_moved_or_called_off_until_then() {
    let mut chain = committee();
    let verdict = |chain: &Committee, action| check(chain, &chain.change(action));
    let not_next = |asked, in_force| Err(ChangeError::NotNextProtocol { asked, in_force });
    let protocols = |chain: &mut Committee| {
        let set = finish_epoch(chain).next_set;
        [3, 4, 5].map(|epoch| protocol_in(&set, epoch, chain.genesis()))
    };
    assert_eq!(verdict(&chain, switch(1, 5)), not_next(1, 1));
    assert_eq!(verdict(&chain, switch(3, 5)), not_next(3, 1));
    assert_eq!(verdict(&chain, switch(2, 0)), Err(ChangeError::SwitchTooLate(0)));
    assert_eq!(verdict(&chain, switch(2, 1 << 53)), Err(ChangeError::SwitchTooFar(1 << 53)));

    enact(&mut chain, switch(2, 5));
    assert_eq!(protocols(&mut chain), [1, 1, 2]);
    assert_eq!(verdict(&chain, switch(3, 9)), not_next(3, 1));
    enact(&mut chain, switch(1, 9));
    assert_eq!(protocols(&mut chain), [1, 1, 1]);
    enact(&mut chain, switch(2, 4));
    assert_eq!(protocols(&mut chain), [1, 2, 2]);

    finish_epoch(&mut chain);
    assert_eq!(verdict(&chain, switch(1, 9)), not_next(1, 2));
    assert_eq!(verdict(&chain, switch(2, 9)), not_next(2, 2));
    assert_eq!(verdict(&chain, switch(3, 9)), Ok(()));
}

#[test]
fn a_new_chain_begins_with_protocol_2_and_clients_see_the_same_id_and_set() {
    let old = committee();
    let mut file = serde_json::to_value(old.genesis()).unwrap();
    file["protocol"] = 2.into();
    let new: Genesis = serde_json::from_value(file).unwrap();
    assert_eq!(new.block().header(), old.genesis().block().header());
    let namespaces = [&new, old.genesis()].map(Genesis::mesh_namespace);
    assert_ne!(namespaces[0], namespaces[1]);
    assert_eq!([&new, old.genesis()].map(|it| protocol_in(it.validators(), 0, it)), [2, 1]);

    let verdict = |to| old.set().check_change(&[], &old.change(switch(to, 5)), 0, &new);
    for asked in [1, 2, 4] {
        assert_eq!(verdict(asked), Err(ChangeError::NotNextProtocol { asked, in_force: 2 }));
    }
    assert_eq!(verdict(3), Ok(()));
    let switched = old.set().apply(&[old.change(switch(3, 5))], 1).unwrap();
    assert_eq!([4, 5].map(|epoch| protocol_in(&switched, epoch, &new)), [2, 3]);
}
