//! One relay, against others that lie.

use std::{num::NonZero, time::Duration};

use commonware_cryptography::Signer;
use commonware_parallel::Sequential;
use futures::FutureExt;
use kestrel_ledger::{
    Address, Header, Transfer,
    engine::round,
    testing::{Committee, account_key, node_key},
};
use kestrel_trie::Hash;
use tokio::sync::watch;

use super::*;
use crate::{coding::shard_counts, transport::channel::Tap};

const TIMING: Timing = Timing { block: Duration::from_secs(1) };
const SIZE: usize = 7;
/// So many transfers do not travel whole in any set.
const MANY: usize = 2400;

struct Bench {
    relay: Relay<Tap>,
    roster: Roster,
    sent: Arc<Mutex<Vec<IoBuf>>>,
}

impl Bench {
    /// In view 1.
    fn among(validators: usize) -> Self {
        let committee = Committee::new(validators, 100, Hash([0; 32]));
        let roster = Roster::first_of(&committee);
        let progress = Arc::new(Progress::new(Arc::default()));
        progress.begin(&roster);
        let connected = watch::channel(roster.voters().iter().cloned().collect()).1;
        let sent = Arc::<Mutex<Vec<_>>>::default();
        let record = sent.clone();
        let outlet = Tap::new(move |message| record.lock().push(message));
        let routes = Routes::new(connected, 0, TIMING).into();
        let (genesis, strategy) =
            (committee.genesis().clone(), Rayon::new(NonZero::<usize>::MIN).unwrap());
        let (relay, _) =
            Relay::new(outlet, routes, progress, &node_key(0), genesis, strategy, TIMING);
        Self { relay, roster, sent }
    }

    fn transfers(&self, count: usize) -> Slice {
        let paid = account_key(0).transfer(self.relay.genesis.chain_id(), Address([0; 32]), 1, 0);
        Slice::Transfers(vec![paid; count], None)
    }

    fn leader(&self, view: u64) -> &PublicKey {
        self.roster.leader(round(0, view))
    }

    /// As the leader of `view` signs them.
    fn pieces(&self, view: u64, number: u8, slice: &Slice) -> Vec<Piece> {
        let Loads { size, root, each } =
            Loads::of(slice, shard_counts(&self.roster.set), &Sequential);
        let key = (0..).map(node_key).find(|key| key.mesh().public_key() == *self.leader(view));
        let label = Label { round: round(0, view), number, size, root };
        let signature = label.sign(key.unwrap().mesh(), &self.relay.genesis);
        each.into_iter().map(|load| Piece { label, signature: signature.clone(), load }).collect()
    }

    fn gets(&self, peer: usize, piece: &Piece) -> Result<(), Invalid> {
        let message = Message::Piece(piece.clone().into(), None);
        self.relay.receive(&self.roster.voters()[peer], message.encode())
    }

    /// Whether the piece is passed on when its leader asks for that.
    fn passes_on(&self, piece: &Piece) -> bool {
        let audience = Audience { relay: 0, relays: 1, reach: u16::MAX };
        let message = Message::Piece(piece.clone().into(), Some(audience));
        self.relay.receive(self.roster.leader(piece.label.round), message.encode()).unwrap();
        self.has_sent(piece)
    }

    fn has_sent(&self, piece: &Piece) -> bool {
        let sent = std::mem::take(&mut *self.sent.lock());
        sent.contains(&Message::Piece(piece.clone().into(), None).encode())
    }

    fn stream(&self, view: u64) -> Arc<Stream> {
        self.relay.open(&self.roster, round(0, view))
    }

    fn sees_proposal(&self, view: u64) {
        assert!(self.relay.gather(&self.roster, round(0, view)).now_or_never().is_none());
    }

    /// The slices that it would ask anyone for now.
    fn lacks(&self, view: u64) -> u16 {
        let stranger = |_| vec![PrivateKey::from_seed(rand::random()).public_key()];
        self.stream(view).wants(Duration::ZERO, stranger).into_values().sum()
    }
}

#[tokio::test]
async fn only_the_present_turn_and_the_next_are_relayed_and_others_cannot_crowd_them_out() {
    let bench = Bench::among(SIZE);
    let piece = |view| bench.pieces(view, 0, &bench.transfers(MANY)).remove(0);
    let passed = [3, 4, 9, 702, 709, 2, 1].map(|view| bench.passes_on(&piece(view)));
    assert_eq!(passed, [false, false, false, false, false, true, true]);

    // It was this node that was behind.
    bench.stream(3);
    bench.relay.take_early();
    assert!(bench.has_sent(&piece(3)));
}

#[tokio::test]
async fn a_view_gets_one_slice_for_each_number_and_the_bytes_of_one_block() {
    let bench = Bench::among(SIZE);
    let limit = bench.roster.set.block_limit(&bench.relay.genesis);
    let passes = |view, number, count| {
        bench.passes_on(&bench.pieces(view, number, &bench.transfers(count))[0])
    };
    assert!(passes(1, 0, MANY) && !passes(1, 0, MANY) && !passes(1, 0, MANY + 1));
    assert_eq!([7, 2, 5].map(|number| passes(2, number, limit / 2)), [true, true, false]);
}

#[tokio::test]
async fn a_node_that_gets_only_its_own_pieces_learns_of_the_debt() {
    let bench = Bench::among(SIZE);
    for number in 0..2 {
        assert!(bench.passes_on(&bench.pieces(1, number, &bench.transfers(MANY))[0]));
    }
    assert!(bench.relay.unproven.is_in_debt(bench.leader(1), round(0, 2)));
}

#[tokio::test]
async fn a_leader_in_debt_has_little_passed_on_or_asked_for_until_it_proposes() {
    let bench = Bench::among(SIZE);
    bench.relay.unproven.sent(bench.leader(1), round(0, 0), 2 * MANY * Transfer::SIZE);
    let pieces = [0, 1, 2, 3].map(|it| bench.pieces(1, it, &bench.transfers(MANY)).remove(0));
    assert_eq!([0, 1, 2].map(|it| bench.passes_on(&pieces[it])), [true, false, false]);
    assert_eq!(bench.lacks(1), 0);

    // A validator that has just started knows of no debt.
    let want = Message::Want(round(0, 1), 0b10).encode();
    bench.relay.receive(bench.leader(2), want).unwrap();
    assert!(!bench.has_sent(&pieces[1]));

    bench.sees_proposal(1);
    assert!(bench.has_sent(&pieces[2]) && bench.passes_on(&pieces[3]));
    assert_ne!(bench.lacks(1), 0);
}

#[tokio::test]
async fn a_leader_with_two_turns_in_a_row_is_not_in_debt_for_the_one_under_way() {
    let bench = Bench::among(SIZE);
    let (_, now) = bench.relay.progress.current().unwrap();
    bench.relay.unproven.sent(bench.leader(9), now, 10 * MANY * Transfer::SIZE);
    assert!(!bench.relay.open(&bench.roster, round(0, 9)).is_doubted);
    assert!(bench.relay.unproven.is_in_debt(bench.leader(9), round(0, 9)));
}

/// An open bug: see `journal/bugs/joining/bug-leaders-that-waste-their-turns.md`.
#[tokio::test]
#[should_panic(expected = "a full block of junk was passed on")]
async fn a_leader_in_debt_cannot_fill_every_link_by_proposing_its_junk() {
    let bench = Bench::among(SIZE);
    let limit = bench.roster.set.block_limit(&bench.relay.genesis);
    bench.relay.unproven.sent(bench.leader(1), round(0, 0), 100 * limit * Transfer::SIZE);
    bench.sees_proposal(1);
    let piece = bench.pieces(1, 0, &bench.transfers(limit)).remove(0);
    assert!(!bench.passes_on(&piece), "a full block of junk was passed on");
}

#[tokio::test]
async fn at_an_epochs_end_only_pieces_of_the_next_epoch_are_excused() {
    let bench = Bench::among(SIZE);
    let next =
        Roster::new(bench.roster.epoch.next(), bench.roster.set.clone(), &node_key(0).mesh_key());
    bench.relay.expect(&next).unwrap();
    let real = bench.pieces(2, 0, &bench.transfers(1)).remove(0);
    let convicts = |epoch| {
        let forged =
            Piece { label: Label { round: round(epoch, 1), ..real.label }, ..real.clone() };
        bench.relay.convicts(bench.leader(2), Message::Piece(forged.into(), None).encode())
    };
    assert_eq!([0, 1].map(convicts), [true, false]);
}

/// An epoch begins only once the last block is final, and by then a quick node has executed the next one.
#[tokio::test]
async fn slices_that_came_ahead_of_their_epoch_are_still_there_when_it_begins() {
    let (bench, first) = (Bench::among(SIZE), round(1, 1));
    let next = Roster::new(first.epoch(), bench.roster.set.clone(), &node_key(0).mesh_key());
    bench.relay.expect(&next).unwrap();
    let (slice, leader) = (bench.transfers(1), next.leader(first));
    let Loads { size, root, mut each } = Loads::of(&slice, shard_counts(&next.set), &Sequential);
    let key = (0..).map(node_key).find(|key| key.mesh().public_key() == *leader).unwrap();
    let label = Label { round: first, number: 0, size, root };
    let signature = label.sign(key.mesh(), &bench.relay.genesis);
    let piece = Piece { label, signature, load: each.remove(0) };
    bench.relay.receive(leader, Message::Piece(piece.into(), None).encode()).unwrap();
    let stream = Arc::downgrade(&bench.relay.open(&next, first));
    // Until only the relay holds it.
    while stream.strong_count() > 1 {
        sleep(Duration::from_millis(1)).await;
    }

    bench.relay.tick();
    bench.relay.begin(&next);
    bench.relay.progress.begin(&next);
    bench.relay.tick();
    assert_eq!(Vec::from_iter(bench.relay.open(&next, first).slices()), [&slice]);
}

/// Whether a node that expects its set to stay blocks the first leader that the next epoch would have among
/// more validators, for a piece that this one has signed or has `forged`.
fn blocks_a_leader_of_another_set(forged: bool) -> bool {
    let (bench, round) = (Bench::among(SIZE), round(1, 1));
    let next = |size| {
        let set = Committee::new(size, 100, Hash([0; 32])).set().clone();
        Roster::new(round.epoch(), set, &node_key(0).mesh_key())
    };
    let expected = next(SIZE);
    bench.relay.expect(&expected).unwrap();
    let other =
        (SIZE + 1..).map(next).find(|it| it.leader(round) != expected.leader(round)).unwrap();
    let (leader, counts) = (other.leader(round), shard_counts(&other.set));
    let Loads { size, root, mut each } = Loads::of(&bench.transfers(1), counts, &Sequential);
    let key = (0..).map(node_key).find(|key| key.mesh().public_key() == *leader).unwrap();
    let label = Label { round, number: 0, size, root };
    let signature = Label { number: forged.into(), ..label }.sign(key.mesh(), &bench.relay.genesis);
    let piece = Piece { label, signature, load: each.remove(0) };
    bench.relay.convicts(leader, Message::Piece(piece.into(), None).encode())
}

#[tokio::test]
async fn an_honest_leader_of_a_set_that_this_node_has_not_heard_of_is_not_blocked() {
    assert!(!blocks_a_leader_of_another_set(false));
}

/// An open bug: see `journal/bugs/consensus/bug-invalid-pieces-excused.md`.
#[tokio::test]
#[should_panic(expected = "the liar is excused")]
async fn a_liar_is_blocked_for_a_forged_piece_of_the_next_epoch() {
    assert!(blocks_a_leader_of_another_set(true), "the liar is excused");
}

#[tokio::test]
async fn a_slice_counts_only_as_its_leader_signed_it() {
    let bench = Bench::among(SIZE);
    let (slice, other) = (bench.transfers(1), bench.pieces(2, 0, &bench.transfers(1)).remove(0));
    let real = bench.pieces(1, 0, &slice).remove(0);
    assert_eq!(bench.gets(0, &Piece { label: real.label, ..other }), Err(Invalid));
    let renumbered = Piece { label: Label { number: 1, ..real.label }, ..real.clone() };
    assert_eq!(bench.gets(0, &renumbered), Err(Invalid));

    let junk = Load::Whole(vec![0; real.label.size as usize].into());
    bench.gets(1, &Piece { load: junk, ..real.clone() }).unwrap();
    assert_eq!(bench.lacks(1), 1);
    bench.gets(2, &real).unwrap();
    assert_eq!(bench.stream(1).slice(0).await, Some(&slice));
}

#[tokio::test]
async fn a_leader_cannot_have_a_relay_pass_on_a_bad_signature_under_a_label_that_it_knows() {
    let bench = Bench::among(SIZE);
    let [pieces, others] = [1, 2].map(|view| bench.pieces(view, 0, &bench.transfers(MANY)));
    bench.gets(1, &pieces[1]).unwrap();
    assert!(
        !bench.passes_on(&Piece { signature: others[0].signature.clone(), ..pieces[0].clone() })
    );
    assert!(bench.passes_on(&pieces[0]));
}

#[tokio::test]
async fn wrong_and_repeated_shards_neither_count_nor_keep_out_the_right_ones() {
    let bench = Bench::among(SIZE);
    let slice = bench.transfers(MANY);
    let pieces = bench.pieces(1, 0, &slice);
    let send = |peer, index: usize, first| {
        let Load::Shards(_, shards) = pieces[index].load.clone() else { panic!("it is coded") };
        bench
            .gets(peer, &Piece { load: Load::Shards(first, shards), ..pieces[index].clone() })
            .unwrap();
    };
    for (peer, index, first) in
        [(0, 1, 4), (0, 1, 1), (1, 1, u16::MAX), (2, 4, 4), (3, 4, 4), (4, 2, 2)]
    {
        send(peer, index, first);
    }
    assert_eq!(bench.lacks(1), 1);
    send(5, 6, 6);
    assert_eq!(bench.stream(1).slice(0).await, Some(&slice));
}

#[tokio::test]
async fn junk_that_a_relay_passed_on_for_other_views_does_not_silence_it() {
    let bench = Bench::among(SIZE);
    let slice = bench.transfers(MANY);
    for (relay, piece) in bench.pieces(1, 0, &slice).iter().enumerate().take(3) {
        for (view, number) in
            [2, 3].into_iter().flat_map(|view| (0..MAX_SLICES).map(move |it| (view, it)))
        {
            bench.gets(relay, &bench.pieces(view, number, &bench.transfers(1))[0]).unwrap();
        }
        bench.gets(relay, piece).unwrap();
    }
    assert_eq!(bench.lacks(1), 0);
    assert_eq!(bench.stream(1).slice(0).await, Some(&slice));
}

#[tokio::test]
async fn a_missed_slice_is_asked_for_and_given_once_by_whoever_has_it() {
    let [short, holder] = [SIZE; 2].map(Bench::among);
    let Slice::Transfers(transfers, _) = short.transfers(3) else { unreachable!() };
    let header = Header { timestamp: 7, ..short.relay.genesis.block().header().clone() };
    let sent: Vec<Transfer> = transfers.clone();
    let block = Block::seal(header, transfers);
    let slices = [short.transfers(1), short.transfers(2), Slice::closing(&block, &sent)];
    let pieces =
        [0, 1, 2].map(|number| short.pieces(1, number, &slices[usize::from(number)]).remove(0));
    pieces.iter().for_each(|piece| holder.gets(1, piece).unwrap());
    [0, 2].into_iter().for_each(|number| short.gets(1, &pieces[number]).unwrap());
    assert_eq!(short.lacks(1), 0b10);

    let want = Message::Want(round(0, 1), 0b10).encode();
    let ask = || {
        holder.relay.receive(&holder.roster.voters()[3], want.clone()).unwrap();
        holder.has_sent(&pieces[1])
    };
    assert!(ask() && !ask());
    short.gets(2, &pieces[1]).unwrap();
    assert_eq!(short.relay.gather(&short.roster, round(0, 1)).await, Some(block));
}

#[tokio::test]
async fn what_relays_confirm_lets_a_leader_send_more() {
    let bench = Bench::among(SIZE);
    let view =
        (1..).find(|view| Some(bench.roster.turn(*view).leader) == bench.roster.me()).unwrap();
    let stream = bench.stream(view);
    let at_first = bench.relay.allows(stream.round);
    bench.relay.spread(&stream, 0, bench.relay.cut(&stream, bench.transfers(MANY)).await);
    for relay in bench.relay.relays(&stream, 0) {
        bench.relay.receive(&relay, Message::Got(stream.round, 0).encode()).unwrap();
    }
    assert!(![0, at_first].contains(&bench.relay.allows(stream.round)));
}

#[test]
fn newcomers_relay_too_unless_half_of_the_rest_are_sure_to_be_sound() {
    let bench = Bench::among(SIZE);
    let Bench { relay, roster, .. } = &bench;
    let draws = || Vec::from_iter((1..=7).map(|view| relay.relays(&bench.stream(view), 0)));
    let start = |index: usize| relay.routes.started(roster.voters()[index].clone(), Instant::now());
    let even = draws();
    (0..3).for_each(start);
    assert_ne!(draws(), even);
    start(3);
    assert_eq!(draws(), even);
}

#[tokio::test]
async fn among_300_a_piece_is_passed_on_only_by_a_drawn_relay_and_to_an_honest_audience() {
    let bench = Bench::among(300);
    let Bench { relay, roster, .. } = &bench;
    relay.routes.record(roster.voters().iter());
    let everyone = Audience { relay: 0, relays: 1, reach: u16::MAX };
    let mut relayed = 0;
    for view in 1..=300 {
        let (stream, number) = (bench.stream(view), (view % 2) as u8);
        let has_passed_on = bench.passes_on(&bench.pieces(view, number, &bench.transfers(30))[0]);
        relayed += usize::from(has_passed_on);

        let drawn = relay.routes.draw(roster, stream.round, Job::Relay(number));
        assert!(!drawn[..=60].contains(&roster.me().unwrap()) || has_passed_on);
        if let Some(audience) = relay.agreed(&stream, number, everyone) {
            assert_eq!((0..300).filter(|&index| audience.includes(index)).count(), 125);
        }
    }
    assert!((60..=80).contains(&relayed), "a relay in {relayed} views of 300");
}
