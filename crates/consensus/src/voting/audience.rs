//! Shows a [`Rehearsal`] the votes and certificates that other validators send, while somebody asks for one.
//!
//! The engine cannot: it drops whatever comes after its own certificate, which has this node's vote.

use std::{sync::Arc, time::Instant};

use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::{
    Roundable,
    simplex::types::{Certificate, Vote},
    types::{Epoch, Round},
};
use commonware_cryptography::{certificate::Scheme, ed25519::PublicKey};
use commonware_parallel::Sequential;
use commonware_runtime::IoBuf;
use kestrel_ledger::{MeshKey, engine::Commitment};
use parking_lot::Mutex;

use crate::{
    event::Step,
    progress::Progress,
    rehearsal::Rehearsal,
    signing::scheme::{AnyCertificate, Guarded, Schemes},
};

pub(crate) struct Audience {
    pub me: PublicKey,
    pub rehearsal: Arc<Mutex<Rehearsal>>,
    pub schemes: Schemes,
    pub progress: Arc<Progress>,
}

impl Audience {
    /// The mesh vouches for the sender. A vote that would not verify is a lie that fools no more than a true one
    /// that is cast only until the gate has passed.
    pub fn hear_vote(&self, peer: &PublicKey, bytes: &IoBuf) {
        if !self.rehearsal.lock().is_asked(Instant::now()) {
            return;
        }
        let (step, proposal) = match Vote::<Guarded, Commitment>::decode(bytes.clone()) {
            Ok(Vote::Notarize(it)) if self.is_more_than_a_proposal(peer, it.round()) => {
                (Step::Notarize, it.proposal)
            }
            Ok(Vote::Finalize(it)) => (Step::Finalize, it.proposal),
            _ => return,
        };
        self.rehearsal.lock().saw_vote(name(peer), step, proposal, Instant::now());
    }

    /// `None` if it tells nothing.
    pub fn hear_certificate(&self, epoch: Epoch, bytes: &IoBuf) -> Option<()> {
        let now = Instant::now();
        self.rehearsal.lock().is_asked(now).then_some(())?;
        let scheme = self.schemes.get(epoch)?;
        let members = scheme.participants();
        let certificate = AnyCertificate::decode_cfg(bytes.clone(), &members.len()).ok()?;
        let (step, votes) = match &certificate {
            Certificate::Notarization(it) => (Step::Notarize, &it.certificate),
            Certificate::Finalization(it) => (Step::Finalize, &it.certificate),
            Certificate::Nullification(_) => return None,
        };
        let round = certificate.round();
        (round.epoch() == epoch && self.is_recent(round)).then_some(())?;
        let signers = || votes.signers.iter().filter_map(|it| members.get(usize::from(it)));
        let others = signers().filter(|it| **it != self.me);
        let others =
            others.filter(|it| step == Step::Finalize || self.is_more_than_a_proposal(it, round));
        let others = Vec::from_iter(others.map(name));
        let is_final_without_it = step == Step::Finalize
            && signers().all(|it| *it != self.me)
            && self.rehearsal.lock().lacks_final(round);
        let is_news = is_final_without_it || self.rehearsal.lock().lacks(step, &others, now);
        (is_news && certificate.verify(&mut rand::rng(), &*scheme, &Sequential)).then_some(())?;
        let mut rehearsal = self.rehearsal.lock();
        rehearsal.saw_signers(step, &others, now);
        if is_final_without_it {
            rehearsal.saw_final_without_it(round, now);
        }
        Some(())
    }

    /// An old certificate may be from before the question, and anyone can send it again.
    fn is_recent(&self, round: Round) -> bool {
        let (round, finalized) = ((round.epoch(), round.view().get()), self.progress.finalized());
        (round.0, round.1.saturating_add(1)) >= (finalized.epoch(), finalized.view().get())
    }

    /// A leader's `notarize` does not show that it votes for the blocks of others.
    fn is_more_than_a_proposal(&self, voter: &PublicKey, round: Round) -> bool {
        let roster = self.progress.current().filter(|(it, _)| it.epoch == round.epoch());
        roster.is_some_and(|(it, _)| it.leader(round) != voter)
    }
}

fn name(key: &PublicKey) -> MeshKey {
    MeshKey(key[..].try_into().expect("a public key has 32 bytes"))
}
