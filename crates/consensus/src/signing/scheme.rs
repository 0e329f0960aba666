//! The engine's signing scheme with the [`Guard`] in front of `sign`. All else passes through.

use std::{collections::BTreeMap, fmt, sync::Arc};

use commonware_consensus::{
    simplex::types::{Certificate, Subject},
    types::Epoch,
};
use commonware_cryptography::{
    Digest,
    certificate::{
        self, AssemblyError, Attestation, Membership, Provider, Scheme, Scoped, Verification,
        Verifier,
    },
    ed25519::PublicKey,
};
use commonware_parallel::Strategy;
use commonware_utils::{N3f1, iter::NonEmpty, ordered::Set};
use kestrel_ledger::{
    Genesis, NodeKey, ValidatorSet,
    engine::{self, Commitment, Scheme as Multisig, Votes},
};
use parking_lot::Mutex;
use rand::CryptoRng;

use super::guard::Guard;

const EPOCHS_KEPT: usize = 4;

/// A certificate of any kind. Each is a way to enter the view after its own.
pub(crate) type AnyCertificate = Certificate<Guarded, Commitment>;

#[derive(Clone)]
pub(crate) struct Guarded {
    /// Shared, because the engine clones its scheme for every view.
    multisig: Arc<Multisig>,
    guard: Arc<Guard>,
}

impl Guarded {
    /// Signs with `key` if that is in `set`, and otherwise only verifies.
    pub fn new(genesis: &Genesis, set: &ValidatorSet, key: &NodeKey, guard: Arc<Guard>) -> Self {
        let namespace = engine::namespace(genesis.chain_id());
        let signer = set
            .index_of(&key.mesh_key())
            .and_then(|_| Multisig::signer(&namespace, set.participants(), key.vote().clone()));
        let multisig = signer.unwrap_or_else(|| Multisig::verifier(&namespace, set.participants()));
        Self { multisig: Arc::new(multisig), guard }
    }
}

impl fmt::Debug for Guarded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Guarded").field("me", &self.me()).finish_non_exhaustive()
    }
}

/// The same vote under the other of the two schemes.
fn recast<A: Scheme, B: Scheme<Signature = A::Signature>>(vote: Attestation<A>) -> Attestation<B> {
    Attestation { signer: vote.signer, signature: vote.signature }
}

impl Verifier for Guarded {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PublicKey;
    type Certificate = Votes;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        certificate: &Votes,
        strategy: &impl Strategy,
    ) -> bool {
        self.multisig.verify_certificate(rng, subject, certificate, strategy)
    }

    fn is_batchable() -> bool {
        Multisig::is_batchable()
    }

    fn max_certificate_size(participants: u32) -> usize {
        Multisig::max_certificate_size(participants)
    }

    fn certificate_codec_config(&self) -> usize {
        self.multisig.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> usize {
        Multisig::certificate_codec_config_unbounded()
    }
}

impl Scheme for Guarded {
    type Signature = <Multisig as Scheme>::Signature;

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        self.guard.permit(&subject, self.participants()).ok()?;
        self.multisig.sign(subject).map(recast)
    }

    fn me(&self) -> Option<Membership> {
        self.multisig.me()
    }

    fn participants(&self) -> &Set<PublicKey> {
        self.multisig.participants()
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        strategy: &impl Strategy,
    ) -> bool {
        self.multisig.verify_attestation(rng, subject, &recast(attestation.clone()), strategy)
    }

    fn verify_attestations<R: CryptoRng, D: Digest, I>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        attestations: I,
        strategy: &impl Strategy,
    ) -> Verification<Self>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: Send>,
    {
        let votes = attestations.into_iter().map(recast);
        let Verification { verified, invalid } =
            self.multisig.verify_attestations(rng, subject, votes, strategy);
        Verification::new(verified.into_iter().map(recast).collect(), invalid)
    }

    fn optimistic_assemble<'a, R: CryptoRng, D: Digest, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Votes, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        certificate::optimistic_assemble(self, rng, subject, pending, verified, strategy)
    }

    fn assemble<I>(
        &self,
        votes: NonEmpty<I>,
        strategy: &impl Strategy,
    ) -> Result<Votes, AssemblyError>
    where
        I: Iterator<Item = Attestation<Self>> + Send,
    {
        let (first, rest) = votes.into_parts();
        self.multisig.assemble(NonEmpty::new(recast(first), rest.map(recast)), strategy)
    }

    fn is_attributable() -> bool {
        Multisig::is_attributable()
    }
}

/// The schemes of the last few epochs, for checking the certificates that come with blocks.
#[derive(Clone, Default)]
pub(crate) struct Schemes(Arc<Mutex<Kept>>);

#[derive(Default)]
struct Kept {
    recent: BTreeMap<Epoch, Arc<Guarded>>,
    of_leap: Option<(Epoch, Arc<Guarded>)>,
}

impl Schemes {
    pub fn ensure(&self, epoch: Epoch, scheme: impl FnOnce() -> Guarded) -> Guarded {
        let schemes = &mut self.0.lock().recent;
        let scheme = Guarded::clone(schemes.entry(epoch).or_insert_with(|| Arc::new(scheme())));
        if schemes.len() > EPOCHS_KEPT {
            schemes.pop_first();
        }
        scheme
    }

    /// Keeps one more scheme, however old it gets, until the next call.
    pub fn keep_for_leap(&self, epoch: Epoch, scheme: Guarded) {
        self.0.lock().of_leap = Some((epoch, Arc::new(scheme)));
    }

    pub fn get(&self, epoch: Epoch) -> Option<Arc<Guarded>> {
        let Kept { recent, of_leap } = &*self.0.lock();
        let of_leap = of_leap.as_ref().filter(|(of, _)| *of == epoch).map(|(_, scheme)| scheme);
        recent.get(&epoch).or(of_leap).cloned()
    }
}

impl Provider for Schemes {
    type Scope = Epoch;
    type Scheme = Guarded;

    fn scoped(&self, epoch: Epoch) -> Option<Scoped<Guarded>> {
        self.get(epoch).map(Scoped::scheme)
    }
}
