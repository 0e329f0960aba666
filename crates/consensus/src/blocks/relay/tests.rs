//! One relay of seven validators, against others that lie.

use std::time::Instant;

use commonware_consensus::marshal::coding::types::CodedBlock;
use commonware_parallel::Sequential;
use futures::FutureExt;
use kestrel_ledger::{engine::round, testing::Committee};
use kestrel_trie::Hash;

use super::*;
use crate::{blocks::digested, config::Timing, mesh::Tap};

const SIZE: u64 = 7;

struct Bench {
    relay: Relay<Tap>,
    roster: Roster,
    block: Coded,
    sent: Arc<Mutex<Vec<IoBuf>>>,
}

impl Bench {
    /// In view 1.
    fn new() -> Self {
        let committee = Committee::new(SIZE as usize, 100, Hash([0; 32]));
        let (genesis, set) = (committee.genesis(), committee.set());
        let roster = Roster::first_of(&committee);
        let progress = Arc::new(Progress::new(Arc::default()));
        progress.begin(&roster);
        let timing = Timing { block: Duration::from_secs(1) };
        let connected = watch::channel(roster.voters().iter().cloned().collect()).1;
        let routes = Arc::new(Routes::new(connected, 0, timing));
        let sent = Arc::<Mutex<Vec<_>>>::default();
        let record = sent.clone();
        let outlet = Tap::new(move |message| record.lock().push(message));
        let coding =
            CodedBlock::encode(digested(genesis.block().clone()), shard_counts(set), &Sequential);
        let block = Arc::new(futures::executor::block_on(coding));
        Self { relay: Relay::new(outlet, routes, progress, Duration::ZERO), roster, block, sent }
    }

    fn piece(&self, view: u64, first: u16) -> Piece {
        let shards = vec![self.block.shards(&Sequential)[usize::from(first)].clone()];
        Piece { round: round(0, view), commitment: self.block.commitment(), first, shards }
    }

    fn leader_sends(&self, view: u64) {
        let audience = Audience { relay: 0, relays: 1, reach: 1 };
        let message = Message::Piece(self.piece(view, 0), Some(audience));
        self.relay.receive(self.roster.leader(round(0, view)).clone(), message.encode());
    }

    /// Whether the pieces that are here are enough for the proposal of view 1.
    fn review(&self) -> bool {
        let commitment = self.block.commitment();
        let assembly = Mutex::new(Assembly::new(commitment));
        self.relay.fill(&self.roster, round(0, 1), commitment, &assembly).now_or_never().is_some()
    }

    fn has_passed_on(&self, view: u64) -> bool {
        self.sent.lock().contains(&Message::Piece(self.piece(view, 0), None).encode())
    }
}

#[test]
fn a_validator_cannot_stop_the_relaying_with_pieces_for_its_distant_turns() {
    let bench = Bench::new();
    for turn in 100..120 {
        bench.leader_sends(2 + turn * SIZE);
        bench.review();
    }
    bench.leader_sends(1);
    assert!(bench.has_passed_on(1));
}

#[test]
fn the_coming_leaders_cannot_crowd_out_the_present_one() {
    let bench = Bench::new();
    (2..=SIZE).for_each(|view| bench.leader_sends(view));
    bench.leader_sends(1);
    assert!(bench.has_passed_on(1));
}

#[test]
fn junk_that_a_relay_passed_on_for_another_view_does_not_silence_it() {
    let bench = Bench::new();
    for (relay, first) in bench.roster.voters().iter().zip(0..3) {
        let junk = Piece { first: 6, ..bench.piece(2, first) };
        for piece in [bench.piece(1, first), junk] {
            bench.relay.receive(relay.clone(), Message::Piece(piece, None).encode());
        }
    }
    assert!(bench.review());
}

#[test]
fn newcomers_relay_too_unless_half_of_the_rest_are_sure_to_be_sound() {
    let Bench { relay, roster, .. } = Bench::new();
    let draws = || (1..=SIZE).map(|view| relay.relays(&roster, round(0, view))).collect::<Vec<_>>();
    let start = |index: usize| relay.routes.started(roster.voters()[index].clone(), Instant::now());
    let even = draws();
    (0..3).for_each(start);
    assert_ne!(draws(), even);
    start(3);
    assert_eq!(draws(), even);
}
