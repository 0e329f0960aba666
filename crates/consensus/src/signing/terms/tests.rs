use std::{fs, path::Path};

use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::{Signer, ed25519::PublicKey};
use futures::FutureExt;
use kestrel_ledger::{
    Genesis,
    testing::{Committee, node_key},
};
use kestrel_safety::{Holding, Term};
use kestrel_trie::Hash;
use tempfile::{TempDir, tempdir};

use super::{Exchange, Telling};
use crate::{
    params::TICK,
    roster::Roster,
    terms::{
        book::{TermBook, change_key, forget_own_term},
        signed::SignedTerm,
    },
    transport::members::Members,
    vote_store::{MARKS_FOLDER, VoteStore},
};

const SECOND: Term = Term { promotions: 1, ..Term::FIRST };

fn genesis(validators: usize) -> Genesis {
    Committee::new(validators, 100, Hash([0; 32])).genesis().clone()
}

fn key(node: usize) -> PublicKey {
    node_key(node).mesh().public_key()
}

fn signed(node: usize, term: Term) -> SignedTerm {
    SignedTerm::new(&node_key(node), genesis(4).chain_id(), term)
}

fn open(folder: &Path, node: usize, is_standby: bool) -> TermBook {
    TermBook::open(folder, node_key(node), *genesis(4).chain_id(), is_standby).unwrap()
}

struct Home {
    folder: TempDir,
    members: Members,
    terms: Exchange,
}

/// One of four, whose disk is as a release without terms has left it.
fn home(node: usize, is_blank: bool) -> Home {
    let (folder, members) = (tempdir().unwrap(), Members::default());
    members.follow(&key(node), &genesis(4), None);
    let book = open(folder.path(), node, false);
    book.begin(is_blank);
    Home { folder, terms: Exchange::new(book, node_key(node).mesh_key(), members.clone()), members }
}

fn telling(highest: &[SignedTerm]) -> Option<Telling> {
    Some(Telling { shown: None, synced: Term::FIRST, highest: highest.into() })
}

#[test]
fn a_home_with_a_lower_term_is_refused_and_disbelieved_and_stays_deposed_after_a_restart() {
    let (old, peer) = (home(0, false), home(1, false));
    let stale = old.terms.answer(&key(1), peer.terms.ask()).unwrap();
    assert!(peer.terms.hear(&key(0), Some(stale.clone()), false));
    assert!(peer.terms.hear(&key(2), telling(&[signed(0, SECOND)]), false));
    assert_eq!(peer.terms.forget_deposed(), [key(0)]);
    assert!(!peer.terms.hear(&key(0), Some(stale), false));

    old.terms.book.learn_of_twin(peer.terms.answer(&key(0), old.terms.ask()).unwrap_err().unwrap());
    old.terms.book.save().unwrap();
    assert!(open(old.folder.path(), 0, false).is_deposed());
    assert!(
        peer.terms.answer(&key(0), home(0, true).terms.ask()).is_ok(),
        "a blank home shows none"
    );
}

#[test]
fn only_its_own_keys_signature_for_this_chain_deposes_a_home() {
    let (this, real) = (home(0, false), signed(0, SECOND).to_string());
    let raised = format!("{}f{}", &real[..70], &real[71..]).parse().unwrap();
    let renamed = format!("{}{}", &real[..64], &signed(3, SECOND).to_string()[64..]);
    let elsewhere = SignedTerm::new(&node_key(0), genesis(5).chain_id(), SECOND);
    for forgery in [raised, renamed.parse().unwrap(), elsewhere] {
        this.terms.book.learn_of_twin(forgery);
        assert!(!this.terms.hear(&key(3), telling(&[forgery]), false));
        assert!(!this.terms.book.is_deposed());
    }
}

#[test]
fn a_deposed_home_cannot_show_the_term_of_another_key() {
    let (peer, shown) = (home(1, false), Some(signed(3, SECOND)));
    assert!(peer.terms.hear(&key(2), telling(&[signed(0, SECOND)]), false));
    let told = Telling { shown, synced: Term::FIRST, highest: Vec::new() };
    assert!(!peer.terms.hear(&key(0), Some(told.clone()), false));
    assert!(peer.terms.hear(&key(3), Some(told), false));
}

#[test]
fn a_peer_says_that_it_has_synced_a_term_only_once_it_has_and_passes_it_on_only_to_those_who_lack_it()
 {
    let (peer, other) = (home(1, false), home(2, false));
    let mut asking = home(0, true).terms.ask();
    asking.shown = Some(signed(0, SECOND));
    assert_eq!(peer.terms.answer(&key(0), asking).unwrap().synced, Term::FIRST);
    peer.terms.book.save().unwrap();
    assert_eq!(peer.terms.answer(&key(0), asking).unwrap().synced, SECOND);

    let book = open(peer.folder.path(), 1, false);
    let restarted = Exchange::new(book, node_key(1).mesh_key(), peer.members);
    for expected in [&[signed(0, SECOND)][..], &[]] {
        let told = restarted.answer(&key(2), other.terms.ask()).unwrap();
        assert_eq!(told.highest, expected);
        assert!(other.terms.hear(&key(1), Some(told), false));
    }
}

#[test]
fn the_terms_of_other_keys_count_once_those_are_members_and_fill_no_disk_before() {
    let this = home(0, true);
    assert!(this.terms.hear(&key(1), telling(&[signed(4, SECOND)]), false));
    assert!(this.terms.book.is_saved());
    this.members.follow(&key(0), &genesis(5), None);
    this.terms.until_entitled(|| None).now_or_never().unwrap().unwrap();
    assert_eq!(this.terms.book.state().rule.highest(&node_key(4).mesh_key()), SECOND);
}

#[test]
fn the_first_vote_puts_the_next_term_and_all_others_on_the_disk_and_a_copy_is_a_new_home() {
    let this = home(0, true);
    let (folder, book) = (this.folder.path(), &this.terms.book);
    assert!(this.terms.hear(&key(1), telling(&[signed(0, SECOND), signed(2, SECOND)]), false));
    let marks = VoteStore::open(folder).unwrap().marks;
    book.end_blankness_at(&marks, Round::new(Epoch::zero(), View::new(7))).unwrap();
    let (taken, again) = (book.shown().unwrap(), open(folder, 0, false));
    assert!(taken.term > SECOND && again.shown() == Some(taken) && !again.is_deposed());
    assert_eq!(again.state().rule.highest(&node_key(2).mesh_key()), SECOND);

    book.save().unwrap();
    let names = fs::read_dir(folder.join(MARKS_FOLDER)).unwrap().count();
    assert_eq!(names, 3, "a round and two terms");
    forget_own_term(folder, &node_key(0).mesh_key()).unwrap();
    let copy = open(folder, 0, false);
    assert!(copy.shown().is_none() && copy.state().rule.next(Term::FIRST) > taken.term);
}

#[test]
fn a_start_with_a_wrong_key_leaves_the_right_one_its_term() {
    let this = home(0, true);
    let (folder, book) = (this.folder.path(), &this.terms.book);
    let marks = VoteStore::open(folder).unwrap().marks;
    book.end_blankness_at(&marks, Round::new(Epoch::zero(), View::new(7))).unwrap();
    forget_own_term(folder, &node_key(4).mesh_key()).unwrap();
    open(folder, 4, false).save().unwrap();
    let back = open(folder, 0, false);
    back.begin(false);
    assert!(!back.is_deposed() && back.shown() == book.shown());
}

#[test]
fn a_standby_that_is_started_without_its_flag_waits_as_a_promotion_does() {
    let folder = tempdir().unwrap();
    let standby = open(folder.path(), 0, true);
    assert!(!standby.is_being_promoted() && !standby.state().rule.may_sign());
    standby.save().unwrap();
    let book = open(folder.path(), 0, false);
    assert!(book.is_being_promoted());
    book.force();
    (0..2).for_each(|_| book.advance(&[node_key(0).mesh_key()], Term::FIRST).unwrap());
    book.save().unwrap();
    assert!(matches!(open(folder.path(), 0, false).state().rule.holding(), Holding::Term(_)));
}

#[test]
fn a_newcomer_outranks_the_home_that_its_key_had_before_it_left() {
    let (old, new) = (home(0, false), home(0, true));
    let marks = VoteStore::open(new.folder.path()).unwrap().marks;
    new.terms.book.end_blankness_at(&marks, Round::new(Epoch::new(3), View::zero())).unwrap();
    old.terms.book.learn_of_twin(new.terms.book.shown().unwrap());
    assert!(old.terms.book.is_deposed());
}

#[test]
fn what_a_home_has_missed_or_given_up_holds_for_its_key_and_no_other() {
    let folder = tempdir().unwrap();
    let ([own, other], folder) = ([0, 4].map(|it| node_key(it).mesh_key()), folder.path());
    let standby = open(folder, 0, true);
    standby.miss_handover();
    standby.mark_votes_as_lacking().unwrap();
    assert!(VoteStore::open(folder).unwrap().marks.is_damaged());

    change_key(folder, &own, &other).unwrap();
    let new = open(folder, 4, false);
    assert!(
        new.may_sign() && !new.is_unsure() && !VoteStore::open(folder).unwrap().marks.is_damaged()
    );
    new.begin(false);
    new.save().unwrap();

    change_key(folder, &other, &own).unwrap();
    let back = open(folder, 0, false);
    assert!(back.is_being_promoted() && back.has_missed_handover());
}

#[test]
fn a_sound_disk_is_blank_by_the_time_that_it_holds_the_term_of_a_promotion() {
    let folder = tempdir().unwrap();
    let marks = VoteStore::open(folder.path()).unwrap().marks;
    marks.end_blankness_at(Round::new(Epoch::zero(), View::new(7))).unwrap();
    let book = open(folder.path(), 0, true);
    book.promote();
    for is_blank in [false, true] {
        book.advance(&[node_key(0).mesh_key()], Term::FIRST).unwrap();
        assert_eq!([book.may_sign(), book.is_marked_blank().unwrap()], [is_blank; 2]);
    }
}

#[tokio::test]
async fn a_liar_that_keeps_raising_its_term_holds_up_no_promotion() {
    let folder = tempdir().unwrap();
    let book = open(folder.path(), 0, true);
    book.promote();
    book.force();
    let terms = Exchange::new(book.clone(), node_key(0).mesh_key(), Members::default());
    let lie = async {
        for number in 1..400 {
            book.save().unwrap();
            book.learn(signed(3, Term { number, ..Term::FIRST }));
            tokio::time::sleep(TICK).await;
        }
    };
    let roster = Roster::first_of(&Committee::new(4, 100, Hash([0; 32])));
    tokio::select! {
        entitled = terms.until_entitled(|| Some(roster.clone())) => entitled.unwrap(),
        () = lie => panic!("it waits for the liar's terms"),
    }
    assert!(open(folder.path(), 0, false).may_sign(), "its own is saved");
}
