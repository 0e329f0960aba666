//! Mempools that talk over real sockets.

#![allow(clippy::unwrap_used, reason = "a test")]

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use kestrel_ledger::{
    Action, Address, Tip, Transfer, Wire,
    testing::{Committee, account_key, candidate, node_key},
};
use kestrel_mempool::{Config, Fate, Host, Mempool, Round};
use kestrel_net::{Lane, Network, ServiceId};
use kestrel_trie::{Fragment, Hash, Position};
use tokio::{sync::watch, time::sleep};

const VALIDATORS: usize = 7;
const FOLLOWER: usize = VALIDATORS;

/// A node whose state has no accounts.
struct Node {
    tip: watch::Receiver<Option<Tip>>,
    voting: bool,
}

impl Node {
    fn height(&self) -> u64 {
        self.tip.borrow().as_ref().map_or(0, Tip::height)
    }
}

impl Host for Node {
    fn round(&self) -> Option<Round> {
        self.voting.then(|| Round { epoch: 0, view: self.height() + 1 })
    }

    async fn accounts(&self, _: &[Address]) -> Option<(u64, Fragment)> {
        Some((self.height(), Fragment::from_leaves(Position::ROOT, &[]).ok()?))
    }
}

struct Cluster {
    committee: Committee,
    tip: watch::Sender<Option<Tip>>,
    networks: Vec<Network>,
    mempools: Vec<Mempool>,
}

impl Cluster {
    fn new() -> Self {
        let listen = ([127, 0, 0, 1], 0).into();
        let config =
            kestrel_net::Config { network_id: [0; 32], listen, advertise: None, seeds: Vec::new() };
        let networks: Vec<_> =
            (0..=FOLLOWER).map(|_| Network::bind(config.clone()).unwrap()).collect();
        let at = |index: usize| networks[index].address().as_str().parse().unwrap();
        let members = (0..VALIDATORS).map(|index| node_key(index).candidate(at(index), at(index)));
        let committee = Committee::of(members.collect(), 1000, Hash::EMPTY);
        let tip = watch::Sender::new(None);
        let start = |(index, network): (usize, &Network)| {
            let mempool = Mempool::new(committee.genesis(), Config::default());
            let node = Node { tip: tip.subscribe(), voting: index != FOLLOWER };
            mempool.start(network.clone(), node_key(index).mesh_key(), tip.subscribe(), node);
            mempool
        };
        let mempools = networks.iter().enumerate().map(start).collect();
        Self { committee, tip, networks, mempools }
    }

    fn leader(&self, view: u64) -> usize {
        let key = self.committee.set().leader(0, view).mesh_key;
        (0..VALIDATORS).find(|&index| node_key(index).mesh_key() == key).unwrap()
    }

    fn pay(&self) -> Transfer {
        account_key(0).transfer(self.committee.genesis().chain_id(), Address([1; 32]), 1, 0)
    }

    fn announce(&self, tip: Tip) {
        let block = Arc::clone(&tip.block);
        self.mempools.iter().for_each(|mempool| mempool.on_final(&block));
        self.tip.send_replace(Some(tip));
    }
}

async fn eventually(holds: impl Fn() -> bool) {
    for _ in 0..6000 {
        if holds() {
            return;
        }
        sleep(Duration::from_millis(10)).await;
    }
    panic!("it never came to hold");
}

#[tokio::test]
async fn a_followers_transfer_and_change_get_past_dead_leaders() {
    let mut cluster = Cluster::new();
    [1, 2].into_iter().for_each(|view| cluster.networks[cluster.leader(view)].close());
    let (transfer, change) = (cluster.pay(), cluster.committee.change(Action::Add(candidate(9))));
    let follower = cluster.mempools[FOLLOWER].clone();
    assert_eq!(follower.submit(vec![transfer]).await, Ok(Vec::new()));
    follower.submit_change(change.clone()).await.unwrap();
    for view in [3, 4] {
        let leader = &cluster.mempools[cluster.leader(view)];
        eventually(|| leader.candidates(9) == [transfer] && leader.changes() == [change.clone()])
            .await;
    }

    let tip = cluster.committee.extend(Hash::EMPTY, vec![transfer], vec![change]);
    cluster.announce(tip);
    assert_eq!(follower.fate(&transfer.id()), Some(Fate::Final { height: 1 }));
    eventually(|| follower.own_changes().is_empty()).await;
}

#[tokio::test]
async fn an_unfunded_transfer_ends_up_parked() {
    let mut cluster = Cluster::new();
    let (transfer, follower) = (cluster.pay(), cluster.mempools[FOLLOWER].clone());
    follower.submit(vec![transfer]).await.unwrap();
    for _ in 0..5 {
        let tip = cluster.committee.step();
        cluster.announce(tip);
    }
    eventually(|| follower.fate(&transfer.id()) == Some(Fate::Parked)).await;
}

#[tokio::test]
async fn a_leader_keeps_nothing_that_a_peer_forged() {
    let cluster = Cluster::new();
    let (leader, address) = (&cluster.mempools[0], cluster.networks[0].address());
    let send = async |request: Vec<u8>| {
        let (network, service) = (&cluster.networks[FOLLOWER], ServiceId::new("mempool"));
        network.call(address, service, Lane::Urgent, Bytes::from(request)).await.unwrap()
    };
    // Epoch 0, view 9, no changes, one transfer.
    let call = |transfer: Transfer| {
        [0u64.to_bytes(), 9u64.to_bytes(), vec![0, 1], transfer.to_bytes()].concat()
    };
    let forged = Transfer { amount: 2, ..cluster.pay() };
    send(vec![0xff; 100]).await;
    send(call(forged)).await;
    assert_eq!(leader.candidates(9), []);
    send(call(cluster.pay())).await;
    assert_eq!(leader.candidates(9), [cluster.pay()]);
    assert!(leader.all_signed(&[cluster.pay()]) && !leader.all_signed(&[cluster.pay(), forged]));
}
