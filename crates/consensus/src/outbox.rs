//! Sends this node's votes and certificates.
//!
//! Votes go to every validator, and each is reported to the application as it leaves. Since every
//! validator then assembles the certificates itself, those go to a few peers only, for whoever
//! missed the votes.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Roundable,
    simplex::types::Vote,
    types::{Epoch, Round},
};
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::IoBuf;
use kestrel_ledger::engine::Commitment;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;

use crate::{
    Event, Step,
    guard::{Guard, Guarded},
    host::Host,
    mesh::{Connected, Outlet},
};

const CERTIFICATE_PEERS: usize = 4;
const VOTES_REMEMBERED: usize = 256;

pub(crate) struct Outbox {
    pub votes: Outlet,
    pub certificates: Outlet,
    pub connected: Connected,
    pub guard: Arc<Guard>,
    pub host: Arc<dyn Host>,
    pub sent: Mutex<Sent>,
}

#[derive(Default)]
pub(crate) struct Sent {
    votes: BTreeSet<(Round, Step)>,
    last: Option<Instant>,
}

impl Outbox {
    /// Takes a vote that the engine has encoded.
    pub fn encoded_vote(&self, bytes: IoBuf) {
        self.vote(&Vote::decode(bytes).expect("the engine encodes its own votes"));
    }

    pub fn vote(&self, vote: &Vote<Guarded, Commitment>) {
        let round = vote.round();
        let (step, proposal, attestation) = match vote {
            Vote::Notarize(v) => (Step::Notarize, Some(&v.proposal), &v.attestation),
            Vote::Finalize(v) => (Step::Finalize, Some(&v.proposal), &v.attestation),
            Vote::Nullify(v) => (Step::Nullify, None, &v.attestation),
        };
        let is_new = self.remember(round, step);
        // Only a `nullify` is repeated on purpose. A `notarize` may be signed both by the engine
        // and as a late vote.
        if is_new || step == Step::Nullify {
            self.votes.in_epoch(round.epoch()).send(Recipients::All, vote.encode(), true);
        }
        if is_new {
            self.host.observe(Event::Vote {
                step,
                epoch: round.epoch().get(),
                view: round.view().get(),
                proposal: proposal.map(|proposal| proposal.encode().to_vec()).unwrap_or_default(),
                signature: attestation.signature.encode().to_vec(),
                voted: proposal.and_then(|proposal| self.guard.voted(round, &proposal.payload)),
            });
        }
    }

    pub fn has_voted_within(&self, time: Duration) -> bool {
        self.sent.lock().last.is_some_and(|last| last.elapsed() < time)
    }

    pub fn certificate(&self, epoch: Epoch, bytes: IoBuf) {
        let connected = self.connected.borrow().clone();
        let few = connected.sample(&mut rand::rng(), CERTIFICATE_PEERS).cloned().collect();
        self.certificates.in_epoch(epoch).send(Recipients::Some(few), bytes, true);
    }

    fn remember(&self, round: Round, step: Step) -> bool {
        let mut sent = self.sent.lock();
        sent.last = Some(Instant::now());
        if sent.votes.len() >= VOTES_REMEMBERED {
            sent.votes.pop_first();
        }
        sent.votes.insert((round, step))
    }
}
