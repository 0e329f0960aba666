//! One validator that gets hints, true and false, and the groups that pass them on.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use commonware_cryptography::Signer;
use kestrel_ledger::{
    engine::round,
    testing::{Committee, node_key},
};
use kestrel_trie::Hash;
use tokio::sync::watch;

use super::*;
use crate::{params::Timing, transport::channel::Tap};

#[test]
fn only_the_leaders_hints_are_taken_and_only_those_that_it_sent_itself_are_passed_on() {
    let committee = Committee::new(9, 100, Hash([0; 32]));
    let (roster, progress) = (Roster::first_of(&committee), Progress::new(Arc::default()));
    progress.begin(&roster);
    let connected = watch::channel(roster.voters().iter().cloned().collect()).1;
    let routes = Routes::new(connected, 0, Timing { block: Duration::from_secs(1) });
    let passed_on = Arc::new(AtomicUsize::new(0));
    let count = passed_on.clone();
    let outlet = Tap::new(move |_| _ = count.fetch_add(1, Relaxed));
    let hints =
        Hints::new(outlet, routes.into(), progress.into(), node_key(0), committee.genesis());

    let turn = round(0, 2);
    let is_leader = |key: &NodeKey| key.mesh().public_key() == *roster.leader(turn);
    let leader = (0..9).map(node_key).find(is_leader).unwrap();
    let other = (0..9).map(node_key).find(|key| !is_leader(key)).unwrap();
    let receive = |signer: &NodeKey, sender: &NodeKey, number| {
        let hint = Hint::sign(signer.mesh(), &hints.namespace, turn, number, &[Key::of(b"a")]);
        let taken = hints.receive(&sender.mesh().public_key(), hint.encode());
        (taken.ok().map(|hint| hint.is_some()), passed_on.load(Relaxed))
    };
    assert_eq!(receive(&other, &other, 0), (None, 0));
    assert_eq!(receive(&other, &leader, 0), (None, 0));
    assert_eq!(receive(&leader, &other, 0), (Some(true), 0));
    assert_eq!(receive(&leader, &leader, 1), (Some(true), 1));
    assert_eq!(receive(&leader, &leader, 1), (Some(false), 1));
    assert_eq!(receive(&leader, &leader, MAX_HINTS), (None, 1));
}

#[test]
fn every_validator_is_reached_once_and_nobody_sends_to_many() {
    for size in [21, 60, 300, 1024] {
        let connected: Vec<_> = (0..size).rev().filter(|index| index % 3 != 0).collect();
        let relays = one_of_each_group(&connected, size);
        let groups: Vec<Vec<_>> = relays.iter().map(|it| group_of(*it, size).collect()).collect();
        let most = groups.iter().map(Vec::len).fold(relays.len(), usize::max);
        assert!(most <= size.isqrt() + 2);
        let mut reached = groups.concat();
        reached.retain(|index| connected.contains(index));
        reached.sort_unstable_by(|a, b| b.cmp(a));
        assert_eq!(reached, connected);
    }
}
