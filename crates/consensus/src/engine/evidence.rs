//! Turns the engine's reports of votes that contradict each other into proof. The engine has checked neither vote.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use commonware_codec::{Decode, Encode};
use commonware_consensus::{
    Epochable, Viewable,
    simplex::types::{Activity, Finalize, Notarize, Nullify, Vote},
};
use commonware_cryptography::certificate::Attestation;
use commonware_parallel::Sequential;
use kestrel_ledger::{ValidatorSet, engine::Commitment};
use parking_lot::Mutex;

use crate::{
    event::{Conflict, SignedVote, Step},
    signing::scheme::Guarded,
};

/// Each check takes two pairings, and a liar can send such votes in every view.
const CHECK_EVERY: Duration = Duration::from_secs(5);

type Pair = [Vote<Guarded, Commitment>; 2];

/// For one epoch.
pub(crate) struct Evidence {
    scheme: Guarded,
    set: ValidatorSet,
    checked: Mutex<HashMap<usize, Instant>>,
}

impl Evidence {
    pub fn new(scheme: Guarded, set: ValidatorSet) -> Arc<Self> {
        Arc::new(Self { scheme, set, checked: Mutex::default() })
    }

    /// If `activity` is a conflict that is worth checking, the check. That blocks for milliseconds.
    pub fn check(
        self: &Arc<Self>,
        activity: &Activity<Guarded, Commitment>,
    ) -> Option<impl FnOnce() -> Option<Conflict> + use<>> {
        let votes = pair(activity)?;
        let (signer, mut checked) = (usize::from(parts(&votes[0]).2.signer), self.checked.lock());
        checked.get(&signer).is_none_or(|at| at.elapsed() >= CHECK_EVERY).then_some(())?;
        checked.insert(signer, Instant::now());
        let (this, activity) = (self.clone(), activity.clone());
        Some(move || {
            activity.verify(&mut rand::rng(), &this.scheme, &Sequential).then_some(())?;
            Some(Conflict {
                validator: this.set.get(signer)?.clone(),
                epoch: activity.epoch().get(),
                view: activity.view().get(),
                votes: votes.each_ref().map(signed),
            })
        })
    }
}

/// The engine shows the two votes only in their encoding.
fn pair(activity: &Activity<Guarded, Commitment>) -> Option<Pair> {
    fn split<A, B>(both: &impl Encode) -> Option<(A, B)>
    where
        (A, B): Decode<Cfg = ((), ())>,
    {
        Decode::decode_cfg(both.encode(), &((), ())).ok()
    }
    match activity {
        Activity::ConflictingNotarize(both) => {
            split::<Notarize<_, _>, _>(both).map(|(a, b)| [a, b].map(Vote::Notarize))
        }
        Activity::ConflictingFinalize(both) => {
            split::<Finalize<_, _>, _>(both).map(|(a, b)| [a, b].map(Vote::Finalize))
        }
        Activity::NullifyFinalize(both) => {
            split::<Nullify<_>, _>(both).map(|(a, b)| [Vote::Nullify(a), Vote::Finalize(b)])
        }
        _ => None,
    }
}

fn signed(vote: &Vote<Guarded, Commitment>) -> SignedVote {
    let (step, proposal, attestation) = parts(vote);
    SignedVote { step, proposal, signature: attestation.signature.encode().to_vec() }
}

fn parts(vote: &Vote<Guarded, Commitment>) -> (Step, Vec<u8>, &Attestation<Guarded>) {
    match vote {
        Vote::Notarize(it) => (Step::Notarize, it.proposal.encode().to_vec(), &it.attestation),
        Vote::Finalize(it) => (Step::Finalize, it.proposal.encode().to_vec(), &it.attestation),
        Vote::Nullify(it) => (Step::Nullify, Vec::new(), &it.attestation),
    }
}
