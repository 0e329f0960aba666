//! Whose votes a disk holds, by their signatures.

use std::{io, path::Path};

use bytes::Bytes;
use commonware_codec::Decode;
use commonware_consensus::{
    simplex::types::{Artifact, Subject},
    types::Round,
};
use commonware_cryptography::{
    Signer,
    bls12381::primitives::{ops::compute_public, variant::MinSig},
    certificate::{Attestation, Scheme as _},
};
use commonware_parallel::Sequential;
use commonware_utils::{Participant, ordered::BiMap};
use kestrel_disk::Folder;
use kestrel_ledger::{
    ChainId, MAX_VALIDATORS, NodeKey,
    engine::{Commitment, Scheme, namespace},
};

use super::{marks::highest_in, pages, read};

/// Whether `key` has signed the newest vote in this [`Config::directory`](crate::Config::directory).
/// `None` if no vote can be read there. It blocks, and changes nothing.
pub fn has_signed_last_vote(directory: &Path, key: &NodeKey, chain: &ChainId) -> Option<bool> {
    last_vote(directory, key, chain).map(|(_, is_own)| is_own)
}

/// The votes of one key on one chain that a disk lacks.
#[derive(Clone)]
pub struct LaterVotes {
    above: Option<Round>,
    key: NodeKey,
    chain: ChainId,
}

impl LaterVotes {
    /// Those above all in this [`Config::directory`](crate::Config::directory).
    pub fn than(directory: &Path, key: &NodeKey, chain: &ChainId) -> io::Result<Self> {
        Ok(Self { above: highest_in(directory)?, key: key.clone(), chain: *chain })
    }

    /// Whether one can be read in another such folder. It blocks, and changes nothing.
    pub fn are_in(&self, directory: &Path) -> bool {
        last_vote(directory, &self.key, &self.chain)
            .is_some_and(|(round, is_own)| is_own && Some(round) > self.above)
    }
}

/// The round of the newest vote that can be read, and whether `key` has signed it.
fn last_vote(directory: &Path, key: &NodeKey, chain: &ChainId) -> Option<(Round, bool)> {
    let found = read(&Folder::unlocked(directory).ok()?, directory, Round::zero()).ok()?;
    let own = [(key.mesh().public_key(), compute_public::<MinSig>(key.vote()))];
    let alone = Scheme::verifier(&namespace(chain), BiMap::try_from(own).ok()?);
    found.views.iter().rev().find_map(|(round, view)| {
        let (.., contents) = pages::parse(Some(view), 0);
        let is_own = pages::records(&contents).find_map(|(.., record)| has_signed(&alone, record));
        Some((*round, is_own?))
    })
}

/// `None` unless the record is a vote. `alone` is a set with one member.
fn has_signed(alone: &Scheme, record: &[u8]) -> Option<bool> {
    let record = Bytes::copy_from_slice(record);
    let record = Artifact::<Scheme, Commitment>::decode_cfg(record, &MAX_VALIDATORS).ok()?;
    let (subject, vote) = match &record {
        Artifact::Notarize(it) => (Subject::Notarize { proposal: &it.proposal }, &it.attestation),
        Artifact::Finalize(it) => (Subject::Finalize { proposal: &it.proposal }, &it.attestation),
        Artifact::Nullify(it) => (Subject::Nullify { round: it.round }, &it.attestation),
        _ => return None,
    };
    let vote = Attestation { signer: Participant::new(0), ..vote.clone() };
    Some(alone.verify_attestation(&mut rand::rng(), subject, &vote, &Sequential))
}
