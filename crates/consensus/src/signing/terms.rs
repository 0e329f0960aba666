//! What questions and answers say of terms.
//!
//! A question shows its sender's term, and a digest of all that it knows. If the answerer knows otherwise, it sends all
//! of its own along. So whoever counts an answer knows every term that its sender knew, and that takes no round trip.

use std::{
    collections::{BTreeSet, HashMap},
    convert::Infallible,
    io,
};

use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::{Hasher, Sha256, ed25519::PublicKey};
use kestrel_ledger::MeshKey;
use kestrel_safety::{Term, Witness};
use kestrel_work::blocking;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    params::{RETRY, TICK},
    roster::Roster,
    terms::{book::TermBook, signed::SignedTerm},
    transport::members::Members,
};

/// The part of a question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Asking {
    pub shown: Option<SignedTerm>,
    pub digest: [u8; 32],
}

/// The part of an answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Telling {
    pub shown: Option<SignedTerm>,
    /// The highest term of the asker's key that is on this disk.
    pub synced: Term,
    /// The highest of each member, unless the asker knows just those.
    pub highest: Vec<SignedTerm>,
}

pub(crate) struct Exchange {
    pub book: TermBook,
    me: MeshKey,
    members: Members,
    /// What each peer last told of keys that are not among the members. It counts once they are: a blank home's first
    /// answers come while it knows only an old set. No more of it is kept, since a liar can make any number of keys.
    of_strangers: Mutex<HashMap<MeshKey, Vec<SignedTerm>>>,
}

impl Exchange {
    pub fn new(book: TermBook, me: MeshKey, members: Members) -> Self {
        Self { book, me, members, of_strangers: Mutex::default() }
    }

    pub fn ask(&self) -> Asking {
        Asking { shown: self.book.shown(), digest: digest(&self.of_members()) }
    }

    /// Fails with the higher term to show to a deposed home, or with none if nobody is to be answered.
    pub fn answer(&self, peer: &PublicKey, asking: Asking) -> Result<Telling, Option<SignedTerm>> {
        let peer = MeshKey::from(peer);
        if !self.learn_shown(peer, asking.shown) {
            return Err(None);
        }
        let state = self.book.state();
        if !state.rule.admits(&peer, asking.shown.map(|it| it.term)) {
            return Err(state.highest.get(&peer).copied());
        }
        drop(state);
        let highest = Some(self.of_members()).filter(|it| digest(it) != asking.digest);
        let (shown, synced) = (self.book.shown(), self.book.synced(&peer));
        Ok(Telling { shown, synced, highest: highest.unwrap_or_default() })
    }

    /// Takes an answer, which has no `telling` if it is from a release without terms. Returns whether to believe it.
    pub fn hear(&self, peer: &PublicKey, telling: Option<Telling>, is_blank: bool) -> bool {
        let (peer, mut witness) = (peer.into(), Witness { shown: None, is_blank, synced: None });
        if let Some(Telling { shown, synced, highest }) = telling {
            if !self.learn_shown(peer, shown) || !self.learn(peer, highest) {
                return false;
            }
            (witness.shown, witness.synced) = (shown.map(|it| it.term), Some(synced));
        }
        self.book.state().rule.hear(peer, witness)
    }

    /// See [`Terms::forget_deposed`](kestrel_safety::Terms::forget_deposed).
    pub fn forget_deposed(&self) -> Vec<PublicKey> {
        let keys = self.book.state().rule.forget_deposed();
        keys.iter().filter_map(|it| PublicKey::decode(it.0.to_vec()).ok()).collect()
    }

    pub fn lacks_answer(&self, peer: &PublicKey) -> bool {
        self.book.state().rule.lacks_answer(&peer.into())
    }

    /// Returns once this home may sign, and its promotion, if any, is durable. `ready` gives the present
    /// roster, if nothing else keeps it from signing.
    pub async fn until_entitled(&self, ready: impl Fn() -> Option<Roster>) -> io::Result<()> {
        self.learn_of_new_members();
        let mut ticks = 0_u64;
        while !self.book.state().rule.may_sign() {
            if let Some(roster) = ready() {
                let voters = Vec::from_iter(roster.voters().iter().map(MeshKey::from));
                let (book, floor) = (self.book.clone(), Term::floor(roster.set.serial()));
                blocking(move || book.advance(&voters, floor)).await?;
                ticks += 1;
            }
            if ticks % 600 == 100 {
                ticks += 1;
                tracing::warn!(
                    "too few other validators are voting to record that this node takes over; \
                     if the chain has halted, see \"Keep a standby\" in the runbook"
                );
            }
            sleep(TICK).await;
            while self.book.state().rule.may_sign() && !self.book.is_own_saved() {
                sleep(TICK).await;
            }
        }
        Ok(())
    }

    pub async fn until_deposed(&self) {
        while !self.book.is_deposed() {
            sleep(TICK).await;
        }
    }

    /// A disk that fails here only keeps this validator from helping with a promotion.
    pub async fn keep_saved(&self) -> Infallible {
        loop {
            sleep(TICK).await;
            self.learn_of_new_members();
            let book = self.book.clone();
            if !book.is_saved()
                && let Err(error) = blocking(move || book.save()).await
            {
                tracing::debug!(%error, "cannot save the validators' terms");
                sleep(RETRY).await;
            }
        }
    }

    fn learn_shown(&self, key: MeshKey, shown: Option<SignedTerm>) -> bool {
        shown.is_none_or(|it| it.key == key && self.book.learn(it))
    }

    /// False if one is forged.
    fn learn(&self, peer: MeshKey, terms: Vec<SignedTerm>) -> bool {
        if terms.is_empty() {
            return true;
        }
        let members = self.members.keys();
        let (known, strange): (Vec<_>, _) =
            terms.into_iter().partition(|it| self.is_member(&members, it));
        self.of_strangers.lock().insert(peer, strange);
        known.into_iter().all(|it| self.book.learn(it))
    }

    fn learn_of_new_members(&self) {
        let members = self.members.keys();
        self.of_strangers.lock().retain(|_, terms| {
            let known = Vec::from_iter(terms.extract_if(.., |it| self.is_member(&members, it)));
            known.into_iter().all(|it| self.book.learn(it)) && !terms.is_empty()
        });
    }

    fn of_members(&self) -> Vec<SignedTerm> {
        let (members, state) = (self.members.keys(), self.book.state());
        state.highest.values().filter(|it| self.is_member(&members, it)).copied().collect()
    }

    fn is_member(&self, others: &BTreeSet<MeshKey>, term: &SignedTerm) -> bool {
        term.key == self.me || others.contains(&term.key)
    }
}

fn digest(terms: &[SignedTerm]) -> [u8; 32] {
    Sha256::hash(&[&terms.encode()]).0
}

#[cfg(test)]
mod tests;
