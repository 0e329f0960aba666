//! Which of the homes with one key may sign, however long the others have been away.
//!
//! [Tenure](crate::Tenure) keeps two processes from signing at once. But a home that was away while another signed has
//! a sound disk that lacks those votes, and a quorum of such homes would take the chain back. So a home signs under
//! a *term*, and one that takes over takes a higher term. Validators keep the highest term of each key, and pass
//! all on. They neither answer nor believe a home with a lower one, and such a home is *deposed*.
//!
//! A blank home shows no term, and takes the next with its first vote. A standby's *promotion* takes the next, and
//! ends once n - f others that are not blank have synced it. No quorum then answers the old home. The promoted home
//! does not count among them, since it could be deposed in turn without the old one's knowledge.
//!
//! A home takes the next term after each reboot too. An image of it from before then has not been replaced by another
//! home. While its disk is in doubt, it is therefore a blank home, and is not deposed.
//!
//! A newcomer vouches before it has voted, so it shows the first term until it has another. If its key turns out to have a
//! higher one, that may be from before the key left the set. So it is then a blank home, and is not deposed.
//!
//! A home that has a term is *unsure* while it runs as a standby, or once it has missed a handover. It counts as blank and
//! keeps its term, so that its operator can have it [resume](Terms::resume) if nobody knows of a higher one.

use std::collections::BTreeMap;

use crate::fence::quorum;

/// Any two are ordered, even if two homes took the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term {
    /// Raised by a promotion that is not forced, which so outranks the terms that were taken without waiting,
    /// even if nobody has heard of them. It has a [floor](Self::floor).
    pub promotions: u32,
    /// Higher than that of the highest term which its home knew of.
    pub number: u64,
    /// Drawn by that home. The high half stays the same in its later terms, until it is promoted.
    pub draw: u32,
}

impl Term {
    /// That of a key's first home, which nobody need record.
    pub const FIRST: Self = Self { promotions: 0, number: 0, draw: 0 };

    /// The least that a newcomer to the set with this `serial` number takes, and that a promotion there exceeds. It outranks
    /// the terms that a key had before it left, which its new peers may never have heard of.
    pub fn floor(serial: u64) -> Self {
        let promotions = serial.saturating_mul(PROMOTIONS_IN_A_SET).min(1 << 31) as u32;
        Self { promotions, ..Self::FIRST }
    }

    fn is_of_the_same_home(self, other: Self) -> bool {
        (self.promotions, self.draw & HOME) == (other.promotions, other.draw & HOME)
    }
}

/// A key that is promoted more often between two changes only risks a needless deposition once it has left and returned.
const PROMOTIONS_IN_A_SET: u64 = 1 << 10;

/// The bits of a draw that name its home.
const HOME: u32 = 0xffff_0000;

/// What a home's disk says of its own term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Holding {
    /// It has none, and takes one with its first vote.
    Nothing,
    /// It has none, and needs a promotion.
    Standby,
    /// It has signed under this one.
    Term(Term),
}

/// What an answer says of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Witness {
    /// The term that it shows.
    pub shown: Option<Term>,
    /// Such a home may yet leave its key to one that knows nothing of this answer.
    pub is_blank: bool,
    /// The highest term of the asker's key on its disk. `None` from a release without terms, which cannot be waited for.
    pub synced: Option<Term>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Promotion {
    term: Option<Term>,
}

/// What its operator has told a home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Word {
    /// To take over without waiting for the record. Another home may well have signed.
    Force,
    /// That no other home has signed since this one did.
    Resume,
}

/// What one home knows of terms. `K` names a validator.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Terms<K> {
    me: K,
    holding: Holding,
    is_doubted: bool,
    is_newcomer: bool,
    stands_by: bool,
    has_missed_handover: bool,
    promotion: Option<Promotion>,
    word: Option<Word>,
    highest: BTreeMap<K, Term>,
    witnesses: BTreeMap<K, Witness>,
}

impl<K: Ord + Clone> Terms<K> {
    /// Those of a home that knows of no other's.
    pub fn new(me: K, holding: Holding) -> Self {
        let (promotion, highest, witnesses) = Default::default();
        let mut terms = Self {
            me,
            holding,
            is_doubted: false,
            is_newcomer: false,
            stands_by: false,
            has_missed_handover: false,
            promotion,
            word: None,
            highest,
            witnesses,
        };
        if let Holding::Term(term) = holding {
            terms.take(term);
        }
        terms
    }

    /// What its disk must say.
    pub fn holding(&self) -> Holding {
        self.holding
    }

    /// Sets whether its disk may be an old image. It must count as blank meanwhile. Taking a term ends that.
    pub fn set_doubted(&mut self, is_doubted: bool) {
        self.is_doubted = is_doubted;
    }

    /// Sets whether it vouches as a [newcomer](crate::Standing::Newcomer). Taking a term ends that.
    pub fn set_newcomer(&mut self, is_newcomer: bool) {
        self.is_newcomer = is_newcomer && self.holding == Holding::Nothing;
    }

    /// Whether it does so although it has since heard of another home. It must then [stop vouching](crate::Guard::stop_vouching).
    pub fn is_false_newcomer(&self) -> bool {
        self.is_newcomer && self.is_unsure()
    }

    /// Has it sign nothing until it is promoted. That changes nothing on its disk.
    pub fn stand_by(&mut self) {
        self.stands_by = true;
    }

    /// Whether it did not [keep its key](crate::Entry::keeps_its_key) in a new set, or was promoted from a sound disk. Its disk must say so.
    pub fn has_missed_handover(&self) -> bool {
        self.has_missed_handover
    }

    /// Sets that. Taking a term ends it.
    pub fn set_missed_handover(&mut self, has_missed: bool) {
        self.has_missed_handover = has_missed;
    }

    /// Whether another home may have signed under a term that this one has not heard of.
    pub fn is_unsure(&self) -> bool {
        let is_second_home = match self.holding {
            Holding::Nothing => self.highest(&self.me) > Term::FIRST,
            Holding::Standby => true,
            Holding::Term(_) => false,
        };
        self.stands_by || self.has_missed_handover || is_second_home
    }

    /// Ends that if it was [told to](Self::allow_resuming), and its own term is the highest that it knows of. Returns whether it did.
    pub fn resume(&mut self) -> bool {
        let own = match self.holding {
            Holding::Nothing => Term::FIRST,
            Holding::Term(term) => term,
            Holding::Standby => return false,
        };
        let resumes =
            self.word == Some(Word::Resume) && self.is_unsure() && own >= self.highest(&self.me);
        if resumes {
            self.end_doubts();
        }
        resumes
    }

    fn end_doubts(&mut self) {
        (self.stands_by, self.has_missed_handover) = (false, false);
        (self.promotion, self.word) = (None, None);
    }

    /// The highest term that `key` is known to have signed.
    pub fn highest(&self, key: &K) -> Term {
        self.highest.get(key).copied().unwrap_or(Term::FIRST)
    }

    /// Records a term that `key` has signed.
    pub fn learn(&mut self, key: K, term: Term) {
        if term > self.highest(&key) {
            self.highest.insert(key, term);
        }
    }

    /// Whether a home of `key` that has `shown` this is answered and believed.
    pub fn admits(&self, key: &K, shown: Option<Term>) -> bool {
        shown.is_none_or(|term| term >= self.highest(key))
    }

    /// The term in this home's questions and answers.
    pub fn shown(&self) -> Option<Term> {
        match (self.promotion, self.holding) {
            (Some(promotion), _) => promotion.term,
            (None, Holding::Term(term)) => {
                let highest = self.highest(&self.me);
                let is_image =
                    self.is_doubted && term < highest && term.is_of_the_same_home(highest);
                (!is_image).then_some(term)
            }
            (None, _) => self.is_newcomer.then_some(Term::FIRST),
        }
    }

    /// Whether another home has taken a higher term.
    pub fn is_deposed(&self) -> bool {
        !self.is_newcomer && !self.admits(&self.me, self.shown())
    }

    /// Whether no other home is known to have prepared for the office whose [floor](Term::floor) this is. One that has
    /// vouches as a newcomer, and those who could record its replacement may all leave with the old set.
    pub fn may_prepare(&self, floor: Term) -> bool {
        let highest = self.highest(&self.me);
        highest < floor || self.holding == Holding::Term(highest)
    }

    /// Whether terms let this home sign.
    pub fn may_sign(&self) -> bool {
        let awaits_promotion = self.stands_by || self.holding == Holding::Standby;
        self.promotion.is_none() && !awaits_promotion && !self.is_deposed()
    }

    /// The term to take without waiting. It has the `drawn` numbers if those are high enough, so that a clock can order
    /// homes that know nothing of each other.
    pub fn next(&self, drawn: Term) -> Term {
        let Term { promotions, number, .. } = self.highest(&self.me);
        let draw = match (self.promotion, self.holding) {
            (None, Holding::Term(own)) => own.draw & HOME | drawn.draw & !HOME,
            _ => drawn.draw,
        };
        let promotions = promotions.max(drawn.promotions);
        Term { promotions, number: drawn.number.max(number.saturating_add(1)), draw }
    }

    /// Records that this home signs under `term` from now on.
    pub fn take(&mut self, term: Term) {
        (self.holding, self.is_doubted, self.is_newcomer) = (Holding::Term(term), false, false);
        self.end_doubts();
        self.learn(self.me.clone(), term);
    }

    /// Begins a promotion. That takes the key from another home, so a sound disk stays unsure even if it restarts as no standby.
    pub fn promote(&mut self) {
        let is_sound = self.holding != Holding::Standby && !self.is_deposed();
        self.has_missed_handover |= self.stands_by && is_sound;
        (self.promotion, self.word) = (Some(Promotion { term: None }), None);
    }

    /// Has the promotion under way, if any, wait for nobody.
    pub fn force(&mut self) {
        self.word = self.promotion.map(|_| Word::Force);
    }

    /// Whether [`Self::allow_resuming`] could help it.
    pub fn may_resume(&self) -> bool {
        self.has_missed_handover && (self.is_being_promoted() || self.may_sign())
    }

    /// Takes its operator's word that no other home has signed since this one did.
    pub fn allow_resuming(&mut self) {
        if self.may_resume() {
            self.word = Some(Word::Resume);
        }
    }

    /// Whether its promotion waits for nobody.
    pub fn is_forced(&self) -> bool {
        self.word == Some(Word::Force)
    }

    /// Whether a promotion is under way.
    pub fn is_being_promoted(&self) -> bool {
        self.promotion.is_some()
    }

    /// Gives a promotion up. It returns false, and changes nothing, once its term may have deposed the only other home.
    pub fn withdraw(&mut self) -> bool {
        if let Some(Promotion { term: Some(term) }) = self.promotion {
            if !self.is_deposed() {
                return false;
            }
            self.holding = Holding::Term(term);
        }
        (self.promotion, self.word) = (None, None);
        !self.may_sign()
    }

    /// Takes an answer, and returns whether to believe it.
    pub fn hear(&mut self, key: K, witness: Witness) -> bool {
        let is_believed = self.admits(&key, witness.shown) && !self.is_false_newcomer();
        self.witnesses.extend(is_believed.then_some((key, witness)));
        is_believed
    }

    /// Forgets the answers that have turned out to be from deposed homes, and returns their keys.
    pub fn forget_deposed(&mut self) -> Vec<K> {
        let deposed = self.witnesses.iter().filter(|(key, it)| !self.admits(key, it.shown));
        let keys = Vec::from_iter(deposed.map(|(key, _)| key.clone()));
        self.witnesses.retain(|key, _| !keys.contains(key));
        keys
    }

    /// Forgets all answers.
    pub fn forget_witnesses(&mut self) {
        self.witnesses.clear();
    }

    /// Whether a promotion could use another answer from `key`.
    pub fn lacks_answer(&self, key: &K) -> bool {
        self.promotion.is_some_and(|it| !self.has_synced(key, it.term.unwrap_or(Term::FIRST)))
    }

    /// Takes a promotion as far as the answers allow. Call it only while nothing else keeps the home from signing.
    ///
    /// The term is taken only once enough others are there to sync it, so that a promotion in vain deposes nobody.
    /// A key that is yet to be added waits for its own set, since a quorum of these `voters` need not meet any of that.
    pub fn advance(&mut self, voters: &[K], drawn: Term) {
        let (Some(Promotion { term }), is_forced) = (self.promotion, self.is_forced()) else {
            return;
        };
        // Under four validators, there are no n - f others, and no liars.
        let needed = if is_forced { 0 } else { quorum(voters).min(voters.len() - 1) };
        let synced = voters.iter().filter(|it| self.has_synced(it, term.unwrap_or(Term::FIRST)));
        if synced.count() < needed || self.is_deposed() || !voters.contains(&self.me) {
            return;
        }
        match term {
            Some(term) => self.take(term),
            None => {
                let mut term = self.next(drawn);
                term.promotions = term.promotions.saturating_add((!is_forced).into());
                self.learn(self.me.clone(), term);
                self.promotion = Some(Promotion { term: Some(term) });
            }
        }
    }

    fn has_synced(&self, key: &K, term: Term) -> bool {
        self.witnesses.get(key).is_some_and(|it| {
            !it.is_blank && self.admits(key, it.shown) && it.synced.is_none_or(|it| it >= term)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOUND: Witness =
        Witness { shown: Some(Term::FIRST), is_blank: false, synced: Some(Term::FIRST) };
    const DRAWN: Term = Term { draw: 7, ..Term::FIRST };

    fn promoted() -> Terms<usize> {
        let mut terms = Terms::new(0, Holding::Standby);
        terms.promote();
        terms
    }

    /// Has the first of so many `members` hear `others`, who sync whatever it shows.
    fn exchange(terms: &mut Terms<usize>, members: usize, others: &[Witness]) -> bool {
        for _ in 0..2 {
            for (key, witness) in (1..).zip(others) {
                terms.hear(key, Witness { synced: terms.shown().max(SOUND.synced), ..*witness });
            }
            terms.advance(&Vec::from_iter(0..members), DRAWN);
        }
        terms.may_sign()
    }

    #[test]
    fn a_promotion_needs_a_quorum_of_others_or_all_of_them_and_deposes_nobody_without() {
        for (members, needed) in [(2, 1), (3, 2), (4, 3), (6, 5), (7, 5), (300, 201)] {
            let (terms, mut others) = (&mut promoted(), vec![SOUND; needed]);
            others[0].is_blank = true;
            assert!(!exchange(terms, members, &others) && terms.shown().is_none());
            assert!(exchange(terms, members, &vec![SOUND; needed]));
        }
        assert!(exchange(&mut promoted(), 1, &[]));
    }

    #[test]
    fn a_promotion_waits_for_each_sync_unless_it_is_forced_or_the_peer_knows_no_terms() {
        let waiting = &mut promoted();
        (1..4).for_each(|key| assert!(waiting.hear(key, SOUND)));
        assert!(!exchange(waiting, 4, &[SOUND; 2]) && waiting.lacks_answer(&3));
        assert!(!waiting.withdraw(), "its term is out");
        let (mut forced, mut mixed) = (waiting.clone(), waiting.clone());
        forced.force();
        mixed.hear(3, Witness { shown: None, synced: None, ..SOUND });
        assert!(exchange(&mut forced, 4, &[]) && exchange(&mut mixed, 4, &[]));
    }

    #[test]
    fn of_two_homes_that_take_one_number_one_is_deposed() {
        let mut homes = [1, 2].map(|draw| {
            let mut terms = Terms::new(0, Holding::Nothing);
            terms.take(terms.next(Term { draw, ..Term::FIRST }));
            terms
        });
        let taken = homes.each_ref().map(|it| it.highest(&0));
        homes.iter_mut().for_each(|it| taken.iter().for_each(|term| it.learn(0, *term)));
        assert_eq!(taken.map(|it| it.number), [1, 1]);
        assert_eq!(homes.map(|it| it.may_sign()), [false, true]);
    }

    #[test]
    fn a_promotion_outranks_a_term_that_a_blank_home_has_shown_to_nobody() {
        let unheard = Terms::new(0, Holding::Nothing).next(Term { number: u64::MAX, ..DRAWN });
        let terms = &mut promoted();
        assert!(exchange(terms, 4, &[SOUND; 3]) && terms.shown() > Some(unheard));
    }

    #[test]
    fn only_a_disk_in_doubt_outlives_a_higher_term_and_only_one_of_its_own_home() {
        let image = Terms::new(0, Holding::Term(Term { number: 1, draw: 5 << 16, ..Term::FIRST }));
        let drawn = Term { number: 2, draw: u32::MAX, ..Term::FIRST };
        let (own, other) = (image.next(drawn), Terms::new(0, Holding::Nothing).next(drawn));
        for (is_doubted, higher, is_deposed) in [
            (true, own, false),
            (false, own, true),
            (true, other, true),
            (true, Term { promotions: 1, ..own }, true),
        ] {
            let mut terms = image.clone();
            terms.set_doubted(is_doubted);
            terms.learn(0, higher);
            assert_eq!([terms.is_deposed(), terms.shown().is_some()], [is_deposed; 2]);
        }
    }

    #[test]
    fn an_unsure_home_resumes_only_if_it_is_told_to_and_knows_of_no_higher_term() {
        for (tell, known, resumes) in [
            (Terms::allow_resuming as fn(&mut Terms<usize>), 0, true),
            (Terms::allow_resuming, 1, false),
            (Terms::force, 0, false),
            (|_| (), 0, false),
        ] {
            let mut terms = Terms::new(0, Holding::Term(Term::FIRST));
            terms.stand_by();
            terms.promote();
            terms.learn(0, Term { number: known, ..Term::FIRST });
            tell(&mut terms);
            assert_eq!([terms.resume(), !terms.is_unsure(), terms.may_sign()], [resumes; 3]);
        }
    }

    #[test]
    fn a_newcomer_outranks_its_keys_old_promotions_unheard_and_a_later_one_outranks_it_so() {
        let promoted_in = |serial| {
            let terms = &mut promoted();
            (1..4).for_each(|key| assert!(terms.hear(key, SOUND)));
            terms.advance(&[0, 1, 2, 3], Term::floor(serial));
            terms.shown().unwrap()
        };
        let newcomer = Terms::new(0, Holding::Nothing).next(Term::floor(5));
        assert!(promoted_in(4) < newcomer && newcomer < promoted_in(5));
    }

    #[test]
    fn the_standby_of_a_key_that_is_yet_to_be_added_is_promoted_only_in_its_own_set() {
        let terms = &mut promoted();
        (1..5).for_each(|key| assert!(terms.hear(key, SOUND)));
        terms.advance(&[1, 2, 3, 4], DRAWN);
        assert_eq!(terms.shown(), None);
        assert!(exchange(terms, 4, &[SOUND; 3]));
    }

    #[test]
    fn only_one_home_prepares_for_an_office_whatever_homes_its_key_had_before_it_left() {
        let (floor, mut first) = (Term::floor(5), Terms::new(0, Holding::Nothing));
        first.learn(0, Term { promotions: Term::floor(4).promotions + 3, ..DRAWN });
        let mut second = first.clone();
        assert!(first.may_prepare(floor));
        first.take(first.next(floor));
        second.learn(0, first.highest(&0));
        assert!(first.may_prepare(floor) && !second.may_prepare(floor) && second.is_unsure());
    }

    #[test]
    fn an_answer_counts_only_until_its_home_is_known_to_be_deposed() {
        let terms = &mut promoted();
        (1..4).for_each(|key| assert!(terms.hear(key, SOUND)));
        terms.learn(3, Term { number: 1, ..Term::FIRST });
        assert!(!exchange(terms, 4, &[SOUND; 3]));
        assert_eq!(terms.forget_deposed(), [3]);
    }
}
