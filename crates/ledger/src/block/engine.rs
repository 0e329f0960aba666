//! The consensus engine's types as Kestrel fills them in, and the traits it asks of a block.

use commonware_codec::{Buf, ReadExt};
use commonware_coding::ReedSolomon;
use commonware_consensus::{
    CertifiableBlock, Heightable,
    marshal::coding::types::coding_config_for_participants,
    simplex::{self, scheme::bls12381_multisig},
    types::{Epoch, Height, Round, View, coding},
};
use commonware_cryptography::{
    Digestible, Sha256, bls12381::primitives::variant::MinSig, ed25519, sha256,
};

pub use crate::validators::Votes;
use crate::{Block, ChainId, DecodeError, Digest, ValidatorSet};

/// How blocks are cut into shards.
pub type Coding = ReedSolomon<Sha256>;
/// What validators vote on: a block's digest, its coding root, its context's digest, its shard counts.
pub type Commitment = coding::Commitment<Block, Coding, Sha256>;
/// The round, leader and parent for which a block was made.
pub type Context = simplex::types::Context<Commitment, ed25519::PublicKey>;
/// A commitment in a round.
pub type Proposal = simplex::types::Proposal<Commitment>;
/// How votes are signed.
pub type Scheme = bls12381_multisig::Scheme<ed25519::PublicKey, MinSig>;

/// The namespace under which the engine signs on this chain.
pub fn namespace(chain: &ChainId) -> Vec<u8> {
    [b"kestrel/consensus/v1".as_slice(), &chain.0].concat()
}

/// A commitment that names a block and no shards, where there never were any.
pub(crate) fn bare_commitment(block: Digest, set: &ValidatorSet) -> Commitment {
    let none = sha256::Digest([0; 32]);
    let shards = u16::try_from(set.len()).expect("a set's size is bounded");
    (block.into(), none, none, coding_config_for_participants(shards)).into()
}

/// The engine's name for a view of an epoch.
pub fn round(epoch: u64, view: u64) -> Round {
    Round::new(Epoch::new(epoch), View::new(view))
}

/// No chain reaches this height, epoch or view. Decoders refuse it, so that a sum of two such numbers cannot overflow.
pub const NUMBER_LIMIT: u64 = 1 << 62;

/// A height, epoch or view from a peer, if it is below [`NUMBER_LIMIT`].
pub fn bounded(number: u64) -> Result<u64, DecodeError> {
    let error = DecodeError::Invalid("number", "no chain reaches that height, epoch or view");
    (number < NUMBER_LIMIT).then_some(number).ok_or(error)
}

/// Reads a round whose epoch and view are [`bounded`].
pub fn read_round(buf: &mut impl Buf) -> Result<Round, DecodeError> {
    let read = Round::read(buf)?;
    Ok(round(bounded(read.epoch().get())?, bounded(read.view().get())?))
}

impl Digestible for Block {
    type Digest = sha256::Digest;

    fn digest(&self) -> sha256::Digest {
        Block::digest(self).into()
    }
}

impl Heightable for Block {
    fn height(&self) -> Height {
        Height::new(self.header().height)
    }
}

impl commonware_consensus::Block for Block {
    fn parent(&self) -> sha256::Digest {
        self.header().parent.into()
    }
}

impl CertifiableBlock for Block {
    type Context = Context;

    fn context(&self) -> Context {
        self.header().context.clone()
    }
}
