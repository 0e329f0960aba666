//! One relay, against others that lie.

use std::time::Instant;

use commonware_consensus::marshal::coding::types::CodedBlock;
use commonware_parallel::Sequential;
use futures::FutureExt;
use kestrel_ledger::{Header, engine::round, testing::Committee};
use kestrel_trie::Hash;

use super::*;
use crate::{coding::digested, params::Timing, transport::channel::Tap};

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
        Self::among(SIZE as usize)
    }

    fn among(validators: usize) -> Self {
        let committee = Committee::new(validators, 100, Hash([0; 32]));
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
        let width = Cut::both(self.block.config())[0].width.into();
        let shards = self.block.shards(&Sequential)[first.into()..][..width].into();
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

#[test]
fn among_300_a_piece_is_passed_on_only_by_a_drawn_relay_and_to_an_honest_audience() {
    let bench = Bench::among(300);
    let Bench { relay, roster, .. } = &bench;
    relay.routes.record(roster.voters().iter());
    let everyone = Audience { relay: 0, relays: 1, reach: u16::MAX };
    let mut relayed = 0;
    for view in 1..=300 {
        let round = round(0, view);
        let piece = (Arc::new(bench.piece(view, 0)), Some(everyone));
        relay.pass_on(roster, roster.leader(round), &piece);
        relayed += usize::from(bench.has_passed_on(view));

        let drawn = relay.routes.draw(roster, round, Job::Relay);
        let is_drawn = drawn[..=60].contains(&roster.me().unwrap());
        assert!(!is_drawn || bench.has_passed_on(view));
        for (cut, most) in Cut::both(bench.block.config()).into_iter().zip([125, 126]) {
            if let Some(audience) = relay.agreed(roster, round, cut, everyone) {
                assert_eq!((0..300).filter(|&index| audience.includes(index)).count(), most);
            }
        }
    }
    assert!((60..=80).contains(&relayed), "a relay in {relayed} views of 300");
}

#[tokio::test]
async fn a_whole_block_counts_only_from_its_leader_and_only_if_it_is_the_one_proposed() {
    let strategy = Rayon::new(std::num::NonZero::<usize>::MIN).unwrap();
    let (round, Bench { roster, block, .. }) = (round(0, 1), Bench::new());
    let outcome = async |from: &PublicKey, sent: &Block| {
        let Bench { relay, .. } = Bench::new();
        relay.receive(from.clone(), Message::Whole(round, sent.encode()).encode());
        let is_held = relay.whole.borrow().contains_key(&round);
        is_held.then_some(())?;
        Some(relay.whole(round, block.commitment(), &strategy).await.is_some())
    };
    let other = Block::seal(Header { timestamp: 7, ..block.inner().header().clone() }, Vec::new());
    assert_eq!(outcome(roster.leader(round), block.inner()).await, Some(true));
    assert_eq!(outcome(roster.leader(round), &other).await, Some(false));
    assert_eq!(outcome(roster.leader(self::round(0, 2)), block.inner()).await, None);
}
