//! Where a chain begins: a state root, validators, governors, fees and the length of an epoch. It
//! holds no accounts. The chain id is the hash of all that a client needs to check an answer. The first
//! protocol and the limit on blocks concern only those who vote, and [they meet](Genesis::mesh_namespace)
//! only if they agree on both.

use std::{
    num::{NonZeroU16, NonZeroU32},
    sync::Arc,
};

use commonware_codec::Write;
use commonware_consensus::types::View;
use kestrel_trie::Hash;
use serde::{Deserialize, Serialize};

use crate::{
    Ancestor, BLOCK_LIMIT, Block, Candidate, ChainId, ChangeError, Digest, Epochs, Fees,
    Governance, Header, PROTOCOL, Trusting, ValidatorSet,
    continues::Continues,
    engine::{self, Context},
    params::FIRST_BLOCK_LIMIT,
    validators::Amendments,
    wire::{tagged_hash, write_list},
};

/// A chain's genesis, which is `genesis.json` through serde. Cheap to clone.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "File", into = "File")]
pub struct Genesis(Arc<Parts>);

#[derive(Debug)]
struct Parts {
    file: File,
    epochs: Epochs,
    validators: ValidatorSet,
    block: Arc<Block>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    chain_id: ChainId,
    state_root: Digest,
    epoch_blocks: u64,
    governance: Governance,
    validators: Vec<Candidate>,
    #[serde(default, skip_serializing_if = "Fees::is_zero")]
    fees: Fees,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    trusting: Option<Trusting>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    continues: Option<Continues>,
    /// Chains that began with protocol 1 do not say so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    protocol: Option<NonZeroU32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    block_limit: Option<NonZeroU16>,
}

/// Why something is not a genesis.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum GenesisError {
    #[error("chain_id is not the hash of the rest, so the file was edited or damaged")]
    ChainId,
    #[error("epoch_blocks must lie in {:?}", Epochs::LENGTHS)]
    EpochLength,
    #[error("a trusting period must have {:?} seconds", Trusting::PERIODS_S)]
    TrustingPeriod,
    #[error("continues must name at least one earlier chain, and none twice")]
    Ancestors,
    #[error(transparent)]
    Rules(#[from] ChangeError),
}

impl Genesis {
    /// Makes a genesis. If others made the candidates, call [`Self::check_possession`] too.
    pub fn new(
        state_root: Hash,
        validators: Vec<Candidate>,
        governance: Governance,
        epochs: Epochs,
    ) -> Result<Self, GenesisError> {
        Self::build(File {
            chain_id: ChainId([0; 32]),
            state_root: Digest(state_root.0),
            epoch_blocks: epochs.blocks(),
            governance,
            validators,
            fees: Fees::ZERO,
            trusting: None,
            continues: None,
            protocol: NonZeroU32::new(PROTOCOL),
            block_limit: Some(BLOCK_LIMIT),
        })
    }

    /// The same genesis for a chain that began with protocol 1.
    #[cfg(feature = "testing")]
    pub(crate) fn in_first_protocol(self) -> Self {
        let file = File { protocol: None, block_limit: None, ..self.into() };
        Self::build(file).expect("all else was checked before")
    }

    /// The same genesis for a chain that begins with this protocol.
    pub fn with_protocol(self, protocol: NonZeroU32) -> Self {
        let file = File { protocol: Some(protocol), ..self.into() };
        Self::build(file).expect("all else was checked before")
    }

    /// The same genesis with this limit on the transfers in a block.
    pub fn with_block_limit(self, limit: NonZeroU16) -> Self {
        let file = File { block_limit: Some(limit), ..self.into() };
        Self::build(file).expect("all else was checked before")
    }

    /// The same genesis with these fees, and so with another chain id.
    pub fn with_fees(self, fees: Fees) -> Self {
        Self::build(File { fees, ..self.into() }).expect("all else was checked before")
    }

    /// The same genesis with this trusting period, and so with another chain id.
    pub fn with_trusting(self, trusting: Option<Trusting>) -> Result<Self, GenesisError> {
        Self::build(File { trusting, ..self.into() })
    }

    /// The same genesis for a chain that goes on from the block with this `height` and `digest` of
    /// `parent`. The `salt` must be random.
    pub fn continuing(
        self,
        parent: &Self,
        height: u64,
        digest: Digest,
        salt: [u8; 32],
    ) -> Result<Self, GenesisError> {
        let last = Ancestor { chain_id: *parent.chain_id(), height, digest };
        let ancestors = [parent.ancestors(), &[last]].concat();
        Self::build(File {
            continues: Some(Continues { ancestors, salt: Digest(salt) }),
            ..self.into()
        })
    }

    /// Checks `file` and gives it its true chain id.
    fn build(mut file: File) -> Result<Self, GenesisError> {
        let epochs = Epochs::new(file.epoch_blocks).ok_or(GenesisError::EpochLength)?;
        file.governance.check()?;
        let members = file.validators.iter().map(|candidate| candidate.validator.clone());
        let validators = ValidatorSet::new(0, 0, members, Amendments::default())?;

        let mut bytes = Vec::new();
        (file.state_root, file.epoch_blocks, file.governance.clone()).write(&mut bytes);
        write_list(&file.validators, &mut bytes);
        // Each optional setting has a tag, and is left out at its default.
        if !file.fees.is_zero() {
            (1u8, file.fees.transfer, file.fees.account).write(&mut bytes);
        }
        if let Some(Trusting { period_s, since_ms }) = file.trusting {
            if !Trusting::PERIODS_S.contains(&period_s) {
                return Err(GenesisError::TrustingPeriod);
            }
            (2u8, period_s, since_ms).write(&mut bytes);
        }
        if let Some(continues) = &file.continues {
            if !continues.is_sound() {
                return Err(GenesisError::Ancestors);
            }
            3u8.write(&mut bytes);
            continues.write(&mut bytes);
        }
        file.chain_id = ChainId(tagged_hash("kestrel/genesis/v1", &bytes));

        let block = Arc::new(first_block(&file, &validators));
        Ok(Self(Arc::new(Parts { file, epochs, validators, block })))
    }

    /// Checks every validator's proof of possession. That is a pairing each, so it is done once,
    /// when an operator adopts the file, and not at every start.
    pub fn check_possession(&self) -> Result<(), GenesisError> {
        match self.0.file.validators.iter().find(|candidate| !candidate.proves_possession()) {
            Some(bad) => Err(ChangeError::BadPossession(bad.validator.mesh_key).into()),
            None => Ok(()),
        }
    }

    /// The hash of the genesis.
    pub fn chain_id(&self) -> &ChainId {
        &self.0.file.chain_id
    }

    /// The chains that this one continues, oldest first. Most chains have none.
    pub fn ancestors(&self) -> &[Ancestor] {
        self.0.file.continues.as_ref().map_or(&[], |it| &it.ancestors)
    }

    /// The one of them that has this id.
    pub fn ancestor(&self, chain_id: &ChainId) -> Option<&Ancestor> {
        self.ancestors().iter().find(|it| it.chain_id == *chain_id)
    }

    /// Whether it is known that no refounding has left out an account. One that was begins again with nonce 0.
    pub fn has_every_account(&self) -> bool {
        self.0.file.continues.as_ref().is_none_or(Continues::has_every_account)
    }

    /// The id of the oldest ancestor, or else this chain's. No refounding changes it.
    pub fn first_chain_id(&self) -> &ChainId {
        self.ancestors().first().map_or(self.chain_id(), |it| &it.chain_id)
    }

    /// The state at height 0.
    pub fn state_root(&self) -> Hash {
        self.0.block.header().state_root
    }

    /// The first validator set.
    pub fn validators(&self) -> &ValidatorSet {
        &self.0.validators
    }

    /// The same with their proofs of possession, in the file's order.
    pub fn candidates(&self) -> &[Candidate] {
        &self.0.file.validators
    }

    /// The first governors.
    pub fn governance(&self) -> &Governance {
        &self.0.file.governance
    }

    /// What transfers cost.
    pub fn fees(&self) -> Fees {
        self.0.file.fees
    }

    /// How long a genesis or a checkpoint may be believed. `None` is for ever.
    pub fn trusting(&self) -> Option<Trusting> {
        self.0.file.trusting
    }

    /// The protocol that the chain begins with.
    pub fn protocol(&self) -> u32 {
        self.0.file.protocol.map_or(1, NonZeroU32::get)
    }

    /// The most transfers in a block, until the governors [change that](ValidatorSet::block_limit).
    pub(crate) fn block_limit(&self) -> NonZeroU16 {
        self.0.file.block_limit.unwrap_or(FIRST_BLOCK_LIMIT)
    }

    /// What validators must agree on to open a connection for votes: the chain, its first protocol and
    /// limit, and the kind of messages that came with protocol 2.
    pub fn mesh_namespace(&self) -> Vec<u8> {
        let mut bytes = [&engine::namespace(self.chain_id())[..], b"_MESH_2"].concat();
        (self.protocol(), self.block_limit().get()).write(&mut bytes);
        bytes
    }

    /// How heights fall into epochs.
    pub fn epochs(&self) -> Epochs {
        self.0.epochs
    }

    /// Block 0, which is final without a certificate.
    pub fn block(&self) -> &Arc<Block> {
        &self.0.block
    }
}

/// Its parent is the chain id, so every later header commits to the whole genesis.
fn first_block(file: &File, validators: &ValidatorSet) -> Block {
    let none = Digest([0; 32]);
    let header = Header {
        height: 0,
        parent: Digest(file.chain_id.0),
        timestamp: 0,
        state_root: Hash(file.state_root.0),
        body: none,
        set: validators.digest(),
        context: Context {
            round: engine::round(0, 0),
            leader: validators.mesh_point(0).clone(),
            parent: (View::zero(), engine::bare_commitment(none, validators)),
        },
        changes: Vec::new(),
    };
    Block::seal(header, Vec::new())
}

impl TryFrom<File> for Genesis {
    type Error = GenesisError;

    fn try_from(file: File) -> Result<Self, GenesisError> {
        let claimed = file.chain_id;
        let genesis = Self::build(file)?;
        if *genesis.chain_id() == claimed { Ok(genesis) } else { Err(GenesisError::ChainId) }
    }
}

impl From<Genesis> for File {
    fn from(genesis: Genesis) -> Self {
        genesis.0.file.clone()
    }
}
