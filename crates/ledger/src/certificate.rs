//! A quorum's finalize votes, and the proofs made of them. All of these are mere claims until
//! [`crate::Trust`] has checked them.

use commonware_codec::Encode;
use commonware_consensus::simplex::{scheme::Namespace, types::Finalization};
use commonware_cryptography::{
    bls12381::primitives::{
        group::{G1, G2},
        ops,
        variant::MinSig,
    },
    certificate::Scheme,
};
use commonware_math::algebra::Additive;
use serde::{Deserialize, Serialize};

use crate::{
    Block, ChainId, ChangeError, Digest, Header, MAX_PROOF_HEADERS, MAX_VALIDATORS, Receipt,
    ValidatorSet, Wire,
    engine::{self, Commitment, Proposal, Votes},
    wire::{encode_fields, serde_as_hex},
};

/// Why a proof is not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum ProofError {
    /// The one error that an honest, up-to-date peer causes: fetch the handovers and try again.
    #[error("signed by a validator set that is not known yet")]
    UnknownSet,
    #[error("signed by a validator set that does not sign that epoch")]
    WrongSet,
    #[error("older than the pinned checkpoint")]
    BeforeCheckpoint,
    #[error("the checkpoint belongs to another chain")]
    OtherChain,
    #[error("the certificate is for another block or epoch")]
    OtherBlock,
    #[error("the signers are not a quorum of the validator set")]
    NoQuorum,
    #[error("the certificate's signature does not hold")]
    BadSignature,
    #[error("the headers do not form a chain")]
    BrokenChain,
    #[error("not the last header of an epoch that changed the validator set")]
    NotHandover,
    #[error("a handover that is already behind")]
    OldHandover,
    #[error("a certified change does not apply: {0}")]
    Change(#[from] ChangeError),
}

/// The engine's finalization, byte for byte.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    /// What was signed.
    pub proposal: Proposal,
    /// Who signed, and the sum of their signatures.
    pub votes: Votes,
}

impl Certificate {
    /// The digest of the block that it makes final.
    pub fn block(&self) -> Digest {
        self.proposal.payload.block().into()
    }

    /// The epoch of the votes.
    pub fn epoch(&self) -> u64 {
        self.proposal.round.epoch().get()
    }

    /// The view of the votes. For an epoch's last block it may be later than the header's.
    pub fn view(&self) -> u64 {
        self.proposal.round.view().get()
    }

    /// The signers' indices in their set, ascending.
    pub fn signers(&self) -> impl Iterator<Item = usize> {
        self.votes.signers.iter().map(usize::from)
    }

    /// As the engine takes it.
    pub fn to_finalization<S: Scheme<Certificate = Votes>>(&self) -> Finalization<S, Commitment> {
        Finalization { proposal: self.proposal.clone(), certificate: self.votes.clone() }
    }

    /// Checks that a quorum of `set` signed it.
    pub fn verify(&self, chain: &ChainId, set: &ValidatorSet) -> Result<(), ProofError> {
        let namespace = Namespace::new(&engine::namespace(chain)).finalize;
        signed_by(&self.votes, set, &namespace, &self.proposal.encode())
    }
}

/// Checks that `votes` are those of a quorum of `set` for a message.
pub(crate) fn signed_by(
    votes: &Votes,
    set: &ValidatorSet,
    namespace: &[u8],
    message: &[u8],
) -> Result<(), ProofError> {
    let signers = &votes.signers;
    if signers.len() != set.len() || signers.count() < set.quorum() {
        return Err(ProofError::NoQuorum);
    }
    let key = signers.iter().fold(G2::zero(), |sum, index| sum + set.vote_point(index.into()));
    let signature = G1::from_bytes(&votes.signature.encode());
    let signature = signature.map_err(|_| ProofError::BadSignature)?;
    ops::verify_message::<MinSig>(&key, namespace, message, &signature)
        .map_err(|_| ProofError::BadSignature)
}

impl<S: Scheme<Certificate = Votes>> From<Finalization<S, Commitment>> for Certificate {
    fn from(finalization: Finalization<S, Commitment>) -> Self {
        Self { proposal: finalization.proposal, votes: finalization.certificate }
    }
}

encode_fields!(Certificate { proposal, votes(MAX_VALIDATORS) });

serde_as_hex!(Certificate);

/// A header with a certificate of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certified {
    /// The header.
    pub header: Header,
    /// Its certificate.
    pub certificate: Certificate,
}

encode_fields!(Certified { header, certificate });

/// The last header of an epoch that changed the set, certified by the outgoing set. Other epochs
/// need none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover(pub Certified);

impl Handover {
    /// The outgoing set's last epoch.
    pub fn epoch(&self) -> u64 {
        self.0.header.epoch()
    }
}

encode_fields!(Handover { 0 });

/// Shows that a block is final, which it may have become through a descendant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalProof {
    /// The block's header, then those of its descendants up to the certified one. Usually just one.
    pub headers: Vec<Header>,
    /// The certificate of the last header.
    pub certificate: Certificate,
}

/// A block, and a proof whose first header should be the block's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenBlock {
    /// That it is final.
    pub proof: FinalProof,
    /// The block.
    pub block: Block,
}

encode_fields!(ProvenBlock { proof, block });

/// A receipt with all that it takes to check it against a validator set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenReceipt {
    /// The receipt.
    pub receipt: Receipt,
    /// That some block at or above its own is final.
    pub proof: FinalProof,
    /// The fragment of that block's state that leads to the receipt's leaf.
    pub path: Vec<u8>,
}

// The longest path of a trie has half as many bytes.
encode_fields!(ProvenReceipt { receipt, proof, path[18_000] });

impl From<Certified> for FinalProof {
    fn from(Certified { header, certificate }: Certified) -> Self {
        Self { headers: vec![header], certificate }
    }
}

encode_fields!(FinalProof { headers[MAX_PROOF_HEADERS], certificate });
