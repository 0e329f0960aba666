use std::collections::HashMap;

use rand::SeedableRng;

use super::*;

fn peers(ports: std::ops::Range<u16>) -> Vec<Peer> {
    ports.map(|port| SocketAddr::from(([10, 0, 0, 1], port)).into()).collect()
}

fn port(peer: &Peer) -> u16 {
    peer.socket_addr().unwrap().port()
}

/// A book in a world where `rtt` says how far each peer is, or that it is dead.
struct Node<F> {
    book: AddressBook,
    now: Instant,
    rtt: F,
}

impl<F: Fn(u16) -> Option<u64>> Node<F> {
    fn start(seed: u64, seeds: Vec<Peer>, validators: Vec<Peer>, rtt: F) -> Self {
        let now = Instant::now();
        let mut node =
            Self { book: AddressBook::new(SmallRng::seed_from_u64(seed), now), now, rtt };
        let mut greet = node.book.add_seeds(seeds, now);
        node.book.set_validators(validators, now);
        greet.extend(node.book.plan(now));
        node.answer(greet);
        node
    }

    fn answer(&mut self, greeted: Vec<Peer>) {
        for peer in greeted {
            let rtt = (self.rtt)(port(&peer)).map(Duration::from_millis);
            let outcome = rtt.map(|rtt| self.book.measured(&peer, rtt));
            self.book.greeted(&peer, outcome.ok_or(CallError::Unreachable), self.now);
        }
    }

    fn run(&mut self, steps: u32, step: Duration) {
        for _ in 0..steps {
            self.now += step;
            let greet = self.book.plan(self.now);
            self.answer(greet);
        }
    }

    fn members(&self) -> Vec<u16> {
        self.book.working_set().iter().filter(|i| i.connected).map(|i| port(&i.peer)).collect()
    }
}

#[test]
fn a_herd_with_the_same_seeds_spreads_over_all_live_validators() {
    let mut load = HashMap::<u16, usize>::new();
    for seed in 0..100 {
        let mut node = Node::start(seed, peers(0..3), peers(0..300), |p| (p < 200).then_some(50));
        node.run(8, Duration::from_millis(100));
        assert_eq!(node.members().len(), VALIDATOR_QUOTA);
        node.members().into_iter().for_each(|member| *load.entry(member).or_default() += 1);
    }
    let mean = 100 * VALIDATOR_QUOTA / 200;
    assert!(load.len() > 190, "{} validators are used", load.len());
    assert!(load.values().all(|&nodes| nodes <= 3 * mean), "{load:?}");
}

#[test]
fn the_working_set_drifts_towards_near_peers() {
    let rtt = |port: u16| Some(if port.is_multiple_of(3) { 5 } else { 100 });
    let mut near = 0;
    for seed in 0..10 {
        let mut node = Node::start(seed, Vec::new(), peers(0..300), rtt);
        node.run(60, ROTATION);
        near += node.members().iter().filter(|port| port.is_multiple_of(3)).count();
    }
    assert!(near > 10 * VALIDATOR_QUOTA / 2, "{near}");
}

#[test]
fn shunning_liars_reaches_the_one_honest_peer() {
    let mut node = Node::start(1, Vec::new(), peers(0..300), |_| Some(50));
    for _ in 0..300 / VALIDATOR_QUOTA {
        for info in node.book.working_set().iter().filter(|info| port(&info.peer) != 123) {
            node.book.shun(&info.peer, node.now);
        }
        node.run(1, Duration::from_millis(100));
    }
    assert!(node.members().contains(&123));
}

#[test]
fn a_shunned_peer_stays_when_there_is_no_other() {
    let mut node = Node::start(1, peers(0..1), Vec::new(), |_| Some(50));
    node.book.shun(&peers(0..1)[0], node.now);
    node.run(10, ROTATION);
    assert_eq!(node.members(), [0]);
}

#[test]
fn a_flood_of_gossip_is_bounded_and_displaces_only_itself() {
    let mut node = Node::start(1, peers(0..1), peers(1..5), |_| Some(50));
    let [honest, liar] = [1, 2].map(|port| Source::Gossip(peers(port..port + 1).remove(0)));
    node.book.learn(peers(100..110), &honest, node.now);
    for batch in peers(1000..3000).chunks(24) {
        node.book.learn(batch.to_vec(), &liar, node.now);
    }
    assert!(node.book.entries.len() <= MAX_LEARNED + 5);
    assert!(peers(0..5).iter().chain(&peers(100..110)).all(|p| node.book.entries.contains_key(p)));
    assert!(
        node.book.sample(100, Scope::Private).iter().all(|peer| port(peer) < 5),
        "gossiped is not passed on"
    );
}

#[test]
fn a_stranger_cannot_send_a_node_further_inside_than_it_is_itself() {
    let (mut book, now) =
        (AddressBook::new(SmallRng::seed_from_u64(1), Instant::now()), Instant::now());
    let named = |names: &str| names.split(' ').map(|n| n.parse().unwrap()).collect::<Vec<Peer>>();
    let stranger = Source::Itself([198, 51, 100, 7].into());
    book.learn(
        named("127.0.0.1:22 10.0.0.5:80 169.254.169.254:80 evil.example:80"),
        &stranger,
        now,
    );
    assert_eq!(book.sample(10, Scope::Private), []);
    assert_eq!(book.plan(now), named("evil.example:80"));
    assert_eq!(book.gossiped(&named("evil.example:80")[0]), Some(Scope::Public));

    book.learn(named("127.0.0.1:22 10.0.0.5:80"), &Source::Itself([10, 0, 0, 9].into()), now);
    assert_eq!(book.plan(now), named("10.0.0.5:80"));
}

/// Greets for a minute, while a stranger announces 200 new names a second. Nobody answers. Returns
/// those that were greeted, of a book that first holds the stranger's names and then learns `honest`.
fn greeted_beside_a_stranger(honest: Vec<Peer>) -> Vec<Peer> {
    let (mut now, mut greeted) = (Instant::now(), Vec::new());
    let mut book = AddressBook::new(SmallRng::seed_from_u64(1), now);
    for step in 0..240 {
        let names = peers(1000 + 50 * step..1050 + 50 * step);
        book.learn(names, &Source::Itself([10, 0, 0, 1].into()), now);
        if step == 200 {
            book.learn(honest.clone(), &Source::Itself([10, 0, 0, 2].into()), now);
        }
        while let planned @ [_, ..] = &book.plan(now)[..] {
            planned.iter().for_each(|it| book.greeted(it, Err(CallError::WrongNetwork), now));
            greeted.extend_from_slice(planned);
        }
        now += Duration::from_millis(250);
    }
    greeted
}

#[test]
fn a_stranger_with_ever_new_names_is_dialled_four_times_a_second_and_hides_nobody() {
    let greeted = greeted_beside_a_stranger(peers(1..2));
    assert!(greeted.len() <= 33 + 4 * 60, "{} were dialled", greeted.len());
    assert!(greeted.contains(&peers(1..2)[0]), "the honest peer was never greeted");
}

/// Each greeting to a validator holds its place until its dial times out.
#[test]
fn validators_whose_packets_are_dropped_do_not_keep_a_seed_from_being_greeted() {
    let (began, seed) = (Instant::now(), peers(1000..1001).remove(0));
    let mut book = AddressBook::new(SmallRng::seed_from_u64(1), began);
    book.set_validators(peers(0..300), began);
    let greeted = book.add_seeds(vec![seed.clone()], began);
    let mut waiting = Vec::from_iter(greeted.into_iter().map(|peer| (began, peer)));
    let (step, mut last_try) = (Duration::from_millis(50), began);
    for now in (0..1200).map(|tick| began + step * tick) {
        for (_, peer) in waiting.extract_if(.., |(ends, _)| *ends <= now) {
            book.greeted(&peer, Err(CallError::Unreachable), now);
        }
        for peer in book.plan(now) {
            let takes = if peer == seed { Duration::ZERO } else { crate::params::DIAL_TIMEOUT };
            last_try = if peer == seed { now } else { last_try };
            waiting.push((now + takes, peer));
        }
        assert!(waiting.len() <= MAX_GREETINGS);
        assert!(now - last_try <= DIAL_AGAIN + 2 * step, "no try since {:?}", last_try - began);
    }
}
