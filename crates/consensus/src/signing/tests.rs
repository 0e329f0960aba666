use std::{
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use commonware_codec::{Decode, Encode};
use commonware_consensus::{
    simplex::types::{Finalize, Notarize, Nullify},
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    Signer,
    certificate::{Scheme, Verifier},
};
use commonware_parallel::Sequential;
use futures::FutureExt;
use kestrel_ledger::{
    ChainId,
    engine::{Commitment, Proposal},
    testing::{Committee, node_key},
};
use kestrel_safety::{Answer, Claim, Moment, ROUNDS_KEPT, Sharing};
use kestrel_trie::Hash;

use super::{evidence::Executed, guard::Guard, scheme::Guarded};
use crate::event::Voted;
use crate::terms::book::TermBook;
use crate::vote_store::{Marks, VoteStore};

fn round(view: u64) -> Round {
    Round::new(Epoch::zero(), View::new(view))
}

struct Bench {
    guard: Arc<Guard>,
    scheme: Guarded,
    /// Two different blocks.
    blocks: [Commitment; 2],
}

impl Bench {
    fn new() -> Self {
        Self::with(None)
    }

    fn with(blank_mark: Option<(Arc<Marks>, TermBook)>) -> Self {
        let mut committee = Committee::new(4, 100, Hash([0; 32]));
        let guard = Arc::new(Guard::new(
            node_key(0).mesh().public_key(),
            Round::zero(),
            blank_mark,
            Instant::now(),
        ));
        guard.catch_up(None, committee.genesis(), kestrel_safety::Standing::Lost);
        let scheme =
            Guarded::new(committee.genesis(), committee.set(), &node_key(0), guard.clone());
        let blocks = [(); 2].map(|()| committee.step().certificate.proposal.payload);
        Self { guard, scheme, blocks }
    }

    /// The other three have signed up to this view.
    fn fenced_at(self, view: u64) -> Self {
        let signed = round(view);
        let claim = Claim { signed, ever_signed: Some(signed), timed_out: Round::zero() };
        self.hear_from_all(claim);
        self
    }

    fn hear_from_all(&self, claim: Claim) {
        let (question, voters) =
            (self.guard.read().question(), self.scheme.participants().as_ref());
        let answer = Answer { question, connection: 0, sharing: Sharing::Never, claim };
        for peer in (1..4).map(|index| node_key(index).mesh().public_key()) {
            self.guard.update(|rule| {
                rule.hear(peer, answer, voters, Moment::at(kestrel_work::clock::now()))
            });
        }
    }

    fn execute(&self, view: u64, block: usize) {
        let commitment = self.blocks[block];
        let voted =
            Voted { height: 1, block: commitment.block().into(), state_root: Hash([0; 32]) };
        self.guard.admit(Executed::assumed(round(view), commitment, voted));
    }

    /// Whether a `notarize` and a `finalize` are signed.
    fn signs(&self, view: u64, block: usize) -> [bool; 2] {
        let proposal = Proposal::new(round(view), View::zero(), self.blocks[block]);
        let notarize = Notarize::sign(&self.scheme, proposal.clone());
        [notarize.is_some(), Finalize::sign(&self.scheme, proposal).is_some()]
    }

    fn nullifies(&self, view: u64) -> bool {
        Nullify::sign::<Commitment>(&self.scheme, round(view)).is_some()
    }
}

#[test]
fn only_the_executed_block_is_signed_and_only_in_its_round() {
    let bench = Bench::new().fenced_at(0);
    assert_eq!(bench.signs(5, 0), [false; 2]);
    bench.execute(5, 0);
    assert_eq!([bench.signs(5, 1), bench.signs(6, 0)], [[false; 2]; 2]);
    assert_eq!(bench.signs(5, 0), [true; 2]);
}

#[test]
fn a_second_block_in_a_round_gets_no_notarize_even_once_the_round_is_forgotten() {
    let bench = Bench::new().fenced_at(0);
    (0..2).for_each(|block| bench.execute(5, block));
    assert!(bench.signs(5, 0)[0] && !bench.signs(5, 1)[0]);
    (6..200).for_each(|view| bench.execute(view, 0));
    bench.execute(5, 1);
    assert_eq!(bench.signs(5, 1), [false; 2]);
}

#[test]
fn executing_a_block_does_not_lift_the_fence() {
    let bench = Bench::new().fenced_at(7);
    (7..=9).for_each(|view| bench.execute(view, 0));
    assert_eq!([7, 8, 9].map(|view| bench.signs(view, 0)), [[false; 2], [false; 2], [true; 2]]);
    assert_eq!([7, 8].map(|view| bench.nullifies(view)), [false, true]);
}

#[test]
fn a_nullify_that_the_engine_would_not_journal_waits_for_a_mark() {
    let bench = Bench::new();
    assert!(!bench.nullifies(8));
    let bench = bench.fenced_at(7);
    assert!(!bench.nullifies(8) && bench.guard.read().is_stuck(round(8)));
    bench.guard.update(|rule| rule.marked(round(8)));
    assert!(bench.nullifies(8));
    let Claim { signed, timed_out, .. } =
        bench.guard.read().claim(Duration::ZERO, Moment::at(kestrel_work::clock::now()));
    assert_eq!([signed, timed_out], [round(8); 2]);
}

#[test]
fn a_validator_that_missed_an_epochs_last_views_does_not_vouch_for_that_epoch() {
    let bench = Bench::new();
    bench.guard.begin_epoch(Epoch::new(1));
    assert!(
        bench.guard.read().claim(Duration::ZERO, Moment::at(kestrel_work::clock::now())).signed
            > round(u64::MAX)
    );
}

#[test]
fn one_block_is_not_notarized_on_two_parents() {
    let bench = Bench::new().fenced_at(0);
    bench.execute(5, 0);
    let signed = [3, 4].map(|parent| {
        let proposal = Proposal::new(round(5), View::new(parent), bench.blocks[0]);
        Notarize::sign(&bench.scheme, proposal).is_some()
    });
    assert_eq!(signed, [true, false]);
}

#[test]
fn a_timeout_behind_the_fence_is_not_vouched_for_after_recovering() {
    let bench = Bench::new().fenced_at(7);
    assert!(!bench.nullifies(5));
    assert_eq!(
        bench.guard.read().claim(Duration::ZERO, Moment::at(kestrel_work::clock::now())).timed_out,
        round(5)
    );
    bench.execute(9, 0);
    assert_eq!(bench.signs(9, 0), [true; 2]);
    assert_eq!(
        bench.guard.read().claim(Duration::ZERO, Moment::at(kestrel_work::clock::now())).timed_out,
        Round::zero()
    );
}

#[test]
fn the_guard_remembers_what_it_voted_for_in_the_newest_rounds() {
    let (bench, last) = (Bench::new().fenced_at(0), 5 + ROUNDS_KEPT as u64);
    (5..last).for_each(|view| bench.execute(view, 0));
    assert!(!bench.guard.read().has_notarized(round(5)));
    assert_eq!(bench.signs(5, 0), [true; 2]);
    assert!(bench.guard.read().has_notarized(round(5)));
    let voted =
        |block: usize| bench.guard.read().evidence(round(5), &bench.blocks[block]).is_some();
    assert!(voted(0) && !voted(1));

    bench.execute(last, 0);
    assert!(!voted(0));
}

#[test]
fn the_guard_asks_again_whoever_has_not_answered_and_everyone_while_it_is_stuck() {
    let (bench, peer) = (Bench::new(), node_key(1).mesh().public_key());
    assert!(bench.guard.read().wants_answer(&peer, round(7)));
    let bench = bench.fenced_at(7);
    assert!(
        !bench.guard.read().wants_answer(&peer, round(7)) && !bench.guard.read().is_stuck(round(7))
    );
    assert!(!bench.nullifies(7));
    bench.guard.update(|rule| rule.marked(round(6)));
    assert!(bench.guard.read().wants_answer(&peer, round(7)));

    // A block above the high water clears the next epoch, in which nobody need be asked.
    let (next, stranger) =
        (Round::new(Epoch::new(1), View::new(1)), node_key(9).mesh().public_key());
    assert!(bench.guard.read().wants_answer(&stranger, next));
    bench.guard.observe_final(round(9), bench.scheme.participants());
    assert!(!bench.guard.read().wants_answer(&stranger, next));
}

#[test]
fn after_a_pause_nothing_is_signed_until_new_questions_are_answered() {
    let bench = Bench::new();
    bench.guard.review(Vec::new(), false, round(1), bench.scheme.participants());
    let bench = bench.fenced_at(0);
    let before = bench.guard.read().question();
    bench.execute(5, 0);
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(bench.signs(5, 0), [false; 2]);
    assert_ne!(bench.guard.read().question(), before);
    assert_eq!(bench.fenced_at(0).signs(5, 0), [true; 2]);
}

#[test]
fn without_its_connections_it_only_times_out_the_view_that_it_was_in() {
    let bench = Bench::new().fenced_at(0);
    bench.execute(5, 0);
    bench.guard.review(Vec::new(), false, round(5), bench.scheme.participants());
    assert_eq!(bench.signs(5, 0), [false; 2]);
    assert_eq!([5, 6].map(|view| bench.nullifies(view)), [true, false]);
}

#[test]
fn the_guard_is_blank_only_on_an_empty_disk() {
    let is_blank = |blank: bool| {
        let blank = blank.then(|| blank_mark(tempfile::tempdir().unwrap().path()));
        Guard::new(node_key(0).mesh().public_key(), round(0), blank, Instant::now())
            .read()
            .fence
            .is_blank()
    };
    assert_eq!([true, false].map(is_blank), [true, false]);
}

/// Whether a start finds the disk blank, and its highest round.
fn start(folder: &Path) -> (bool, Round) {
    let marks = marks(folder);
    (marks.is_blank(), marks.highest())
}

fn blank_mark(folder: &Path) -> (Arc<Marks>, TermBook) {
    (marks(folder), TermBook::open(folder, node_key(0), ChainId([0; 32]), false).unwrap())
}

fn marks(folder: &Path) -> Arc<Marks> {
    VoteStore::open(folder).unwrap().marks
}

/// No journal is written here, as after a crash that follows the signature at once.
#[test]
fn the_disk_is_no_longer_blank_and_knows_the_round_by_the_time_that_the_first_vote_is_signed() {
    for is_nullify in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(start(folder.path()), (true, round(0)));
        let bench = Bench::with(Some(blank_mark(folder.path()))).fenced_at(7);
        (8..=9).for_each(|view| bench.execute(view, 0));
        assert_eq!(bench.signs(8, 0), [false; 2]);
        assert_eq!(start(folder.path()), (true, round(0)), "a refused vote proves nothing");
        assert!(if is_nullify { bench.nullifies(9) } else { bench.signs(9, 0) == [true; 2] });
        assert_eq!(start(folder.path()), (false, round(9)));
    }
}

#[test]
fn a_nullify_of_a_dead_view_leaves_the_disk_blank() {
    let folder = tempfile::tempdir().unwrap();
    start(folder.path());
    let bench = Bench::with(Some(blank_mark(folder.path())));
    let claim = Claim { signed: round(7), ever_signed: Some(round(7)), timed_out: round(7) };
    bench.hear_from_all(claim);
    assert!(bench.nullifies(7));
    assert!(start(folder.path()).0);
}

#[test]
fn nothing_is_signed_if_the_blank_mark_cannot_be_removed() {
    let folder = tempfile::tempdir().unwrap();
    let bench = Bench::with(Some(blank_mark(folder.path()))).fenced_at(7);
    fs::remove_dir_all(folder.path().join("marks")).unwrap();
    fs::write(folder.path().join("marks"), "no folder").unwrap();
    bench.execute(9, 0);
    assert_eq!((bench.signs(9, 0), bench.nullifies(10)), ([false; 2], false));
    assert!(bench.guard.failed().now_or_never().is_some());
}

#[test]
fn a_vote_or_a_certificate_holds_only_for_what_was_signed() {
    let (bench, rng) = (Bench::new().fenced_at(0), &mut rand::rng());
    let mut vote = Nullify::sign::<Commitment>(&bench.scheme, round(5)).unwrap();
    assert_eq!(bench.scheme.me().map(|me| me.index()), Some(vote.attestation.signer));
    assert!(vote.verify::<_, Commitment>(rng, &bench.scheme, &Sequential));
    vote.round = round(6);
    assert!(!vote.verify::<_, Commitment>(rng, &bench.scheme, &Sequential));

    let certificate = Committee::new(4, 100, Hash([0; 32])).step().certificate;
    let mut finalization = certificate.to_finalization::<Guarded>();
    assert!(finalization.verify(rng, &bench.scheme, &Sequential));
    let encoded = finalization.certificate.encode();
    assert!(encoded.len() <= Guarded::max_certificate_size(4));
    for most in
        [bench.scheme.certificate_codec_config(), Guarded::certificate_codec_config_unbounded()]
    {
        let decoded = Decode::decode_cfg(encoded.clone(), &most);
        assert_eq!(decoded.ok().as_ref(), Some(&finalization.certificate));
    }
    finalization.proposal.payload = bench.blocks[1];
    assert!(!finalization.verify(rng, &bench.scheme, &Sequential));
}
