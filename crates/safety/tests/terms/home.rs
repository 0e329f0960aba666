//! One home: the real [`Terms`], and what its disk says of votes.

use commonware_consensus::types::{Epoch, Round, View};
use kestrel_safety::{
    Claim, Fence, Holding, Office, Permission, Standing, Term, Terms, Votes, Witness,
};

use crate::{Rule, Setup, world::KEYS};

/// The view of the block.
const BLOCK: u64 = 3;

fn round(view: u64) -> Round {
    Round::new(Epoch::zero(), View::new(view))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Home {
    pub key: usize,
    pub terms: Terms<usize>,
    pub is_blank: bool,
    /// Whether it has signed the block, or begun to vote after it.
    pub is_ahead: bool,
}

/// What a home may sign once it has heard a quorum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Opening {
    AboveTheBlock,
    AgainstTheBlock,
}

impl Home {
    pub fn new(key: usize, holding: Holding) -> Self {
        let is_blank = holding != Holding::Term(Term::FIRST);
        Self { key, terms: Terms::new(key, holding), is_blank, is_ahead: false }
    }

    /// A standby is not.
    pub fn is_on_the_mesh(&self) -> bool {
        self.terms.may_sign() || (self.terms.is_being_promoted() && !self.terms.is_deposed())
    }

    /// Takes the answer of `peer`, who is a liar if it is `None`. That one syncs everything, and knows of nothing.
    pub fn hear(&mut self, setup: &Setup, key: usize, peer: Option<&Self>) -> Option<()> {
        let Some(peer) = peer else {
            self.terms.hear(key, Witness { shown: None, is_blank: false, synced: None });
            return Some(());
        };
        let mut witness = Witness { shown: None, is_blank: !peer.vouches(), synced: None };
        if setup.rule != Rule::NoTerms {
            peer.terms.admits(&self.key, self.terms.shown()).then_some(())?;
            for other in (0..KEYS).filter(|it| setup.rule != Rule::NoHearsay || *it == key) {
                self.terms.learn(other, peer.terms.highest(&other));
            }
            witness.shown = peer.terms.shown();
            witness.synced = Some(peer.terms.highest(&self.key));
        }
        (self.terms.hear(key, witness) && self.terms.forget_deposed().is_empty()).then_some(())
    }

    /// Hears these peers, and returns `None` unless its fence opens on their answers.
    pub fn ask(
        &mut self,
        setup: &Setup,
        peers: &[(usize, Option<&Self>)],
        voters: &[usize],
    ) -> Option<Opening> {
        peers.iter().try_for_each(|(key, peer)| self.hear(setup, *key, *peer))?;
        let mut fence = Fence::new(self.key, self.signed(), !self.vouches());
        fence.catch_up(Epoch::zero(), false);
        for (key, peer) in peers {
            let signed = peer.map_or(round(0), Self::signed);
            let ever_signed = peer.is_none_or(Self::vouches).then_some(signed);
            fence.hear(*key, Claim { signed, ever_signed, timed_out: round(0) });
        }
        let is_open = |view| fence.permission(round(view), voters) == Permission::Everything;
        (is_open(BLOCK + 2) && !self.terms.is_deposed()).then(|| match is_open(BLOCK) {
            true => Opening::AgainstTheBlock,
            false => Opening::AboveTheBlock,
        })
    }

    fn vouches(&self) -> bool {
        Standing::of(Votes::of(self.is_blank, true), self.terms.is_unsure(), Office::Held).vouches()
    }

    fn signed(&self) -> Round {
        round(if self.is_ahead { BLOCK } else { 0 })
    }
}
