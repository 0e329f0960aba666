//! Chains for tests: a committee that holds every key, and so can make any block final.

use std::sync::Arc;

use commonware_codec::Encode;
use commonware_coding::Scheme as _;
use commonware_consensus::{
    marshal::coding::types::hash_context, simplex::scheme::Namespace, types::View,
};
use commonware_cryptography::{
    Sha256, Signer,
    bls12381::primitives::{
        group::{Private, Scalar},
        ops,
        variant::MinSig,
    },
    certificate::Signers,
};
use commonware_math::algebra::Additive;
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use kestrel_trie::Hash;

use crate::{
    AccountKey, Action, Block, Candidate, Certificate, ChainId, Change, ChangeError, Digest, Draft,
    Endpoint, Epochs, Fees, Genesis, Governance, HeadAttestation, Header, MAX_GOVERNORS,
    MAX_TRANSFERS, MeshKey, NodeKey, Readiness, Rules, Signature, Tip, Transfer, Trusting,
    ValidatorSet, Wire,
    engine::{self, Commitment, Context, Proposal, Votes},
    wire::{array, tagged_hash},
};

fn seed(kind: &str, index: usize) -> [u8; 32] {
    tagged_hash(kind, &(index as u64).to_be_bytes())
}

/// The rules of a block of plain transfers, without a trailer or fees.
pub const FREE: Rules = Fees::ZERO.in_block(2, 1);

impl Fees {
    /// The rules of a block that belongs to no chain, with these fees.
    pub const fn in_block(self, protocol: u32, height: u64) -> Rules {
        Rules { protocol, chain_id: ChainId([0; 32]), height, fees: self, limit: MAX_TRANSFERS }
    }
}

impl Rules {
    /// The same on this chain.
    pub const fn on_chain(self, chain_id: ChainId) -> Self {
        Self { chain_id, ..self }
    }
}

/// The key of test account `index`.
pub fn account_key(index: usize) -> AccountKey {
    AccountKey::from_seed(&seed("account", index))
}

/// The key of test governor `index`. A committee has three, of which two must approve.
pub fn governor_key(index: usize) -> AccountKey {
    AccountKey::from_seed(&seed("governor", index))
}

/// The key of test node `index`.
pub fn node_key(index: usize) -> NodeKey {
    NodeKey::from_seed(&seed("node", index))
}

/// Test node `index`, at addresses where nobody listens.
pub fn candidate(index: usize) -> Candidate {
    let host = format!("127.1.{}.{}", index / 256, index % 256);
    let at = |port| Endpoint::new(&host, port).expect("a valid address");
    node_key(index).candidate(at(1), at(2))
}

/// A candidate with the name and the addresses of `genuine`, and with a stranger's vote key.
pub fn usurper(genuine: &Candidate) -> Candidate {
    let it = genuine.validator.clone();
    let stranger = NodeKey::from_seed(&seed("usurper", 0));
    stranger.candidate_named(it.mesh_key, it.mesh_address, it.state_address)
}

/// The signatures of the first `ready` members of `set`, which must be test nodes, for a switch.
pub fn readiness(
    change: &Change,
    chain: &ChainId,
    set: &ValidatorSet,
    ready: usize,
) -> Result<Readiness, ChangeError> {
    let signatures = set.iter().take(ready).map(|member| {
        let key = (0..).map(node_key).find(|key| key.mesh_key() == member.mesh_key)?;
        Some(Readiness::sign(&key, chain, change))
    });
    Readiness::gather(signatures, chain, change, set)
}

/// What test node `index` answers to a poll on `nonce`.
pub fn attestation(
    index: usize,
    chain: &ChainId,
    nonce: Digest,
    height: u64,
    blank: bool,
) -> HeadAttestation {
    let (key, message) = (node_key(index), HeadAttestation::message(chain, &nonce.0, height));
    let signature = Signature(array(&key.mesh().sign(HeadAttestation::namespace(blank), &message)));
    HeadAttestation { validator: key.mesh_key(), height, blank, signature }
}

/// A chain that grows on request.
#[derive(Clone, Debug)]
pub struct Committee {
    genesis: Genesis,
    /// Test nodes 0, 1, 2, ..., as far as a set has needed them.
    keys: Vec<(MeshKey, NodeKey)>,
    head: Arc<Block>,
    set: ValidatorSet,
    has_contexts: bool,
    /// Only with contexts.
    head_commitment: Option<Commitment>,
}

impl Committee {
    /// A chain of the first `validators` test nodes.
    pub fn new(validators: usize, epoch_blocks: u64, state_root: Hash) -> Self {
        Self::of((0..validators).map(candidate).collect(), epoch_blocks, state_root)
    }

    /// The same for test nodes at addresses of the caller's choice.
    pub fn of(validators: Vec<Candidate>, epoch_blocks: u64, state_root: Hash) -> Self {
        let keys = (0..3).map(|index| governor_key(index).address()).collect();
        let epochs = Epochs::new(epoch_blocks).expect("a valid epoch length");
        let genesis =
            Genesis::new(state_root, validators, Governance { threshold: 2, keys }, epochs)
                .expect("a valid genesis")
                .in_first_protocol();
        let (head, set) = (genesis.block().clone(), genesis.validators().clone());
        Self { genesis, keys: Vec::new(), head, set, has_contexts: false, head_commitment: None }
    }

    /// The same chain, not yet begun, with a trusting period.
    pub fn with_trusting(self, trusting: Trusting) -> Self {
        let genesis = self.genesis.with_trusting(Some(trusting)).expect("a valid period");
        Self { head: genesis.block().clone(), genesis, ..self }
    }

    /// The same chain, not yet begun, as one that continues `parent` from the block with this height and digest.
    pub fn continuing(self, parent: &Self, height: u64, digest: Digest) -> Self {
        self.continuing_with(parent, height, digest, [0; 32])
    }

    /// The same with a salt, which says whether [accounts were lost](Genesis::has_every_account).
    pub fn continuing_with(
        self,
        parent: &Self,
        height: u64,
        digest: Digest,
        salt: [u8; 32],
    ) -> Self {
        let genesis = self.genesis.continuing(&parent.genesis, height, digest, salt);
        let genesis = genesis.expect("a valid genesis");
        Self { head: genesis.block().clone(), genesis, ..self }
    }

    /// The same chain, whose commitments hold the hashes of their shards and contexts as a real chain's
    /// do. Those of the vectors hold zeros.
    pub fn with_contexts(self) -> Self {
        Self { has_contexts: true, ..self }
    }

    fn commitment(
        &self,
        header: &Header,
        transfers: &[Transfer],
        set: &ValidatorSet,
    ) -> Commitment {
        let bare = engine::bare_commitment(header.digest(), set);
        if !self.has_contexts {
            return bare;
        }
        let (block, counts) = (Block::seal(header.clone(), transfers.to_vec()), bare.config());
        let coded = [block.encode(), counts.encode()].concat();
        let coded = engine::Coding::encode(&counts, &coded[..], &Sequential);
        let (root, _) = coded.expect("a block can be coded");
        (bare.block(), root, hash_context::<Sha256, _>(&header.context), counts).into()
    }

    /// The genesis.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The newest block.
    pub fn head(&self) -> &Arc<Block> {
        &self.head
    }

    /// The set that signs the next block.
    pub fn set(&self) -> &ValidatorSet {
        &self.set
    }

    /// An approved change that follows those in the chain.
    pub fn change(&self, action: Action) -> Change {
        self.change_after(&[], action)
    }

    /// An approved change that follows those in the chain and then `earlier`.
    pub fn change_after(&self, earlier: &[Change], action: Action) -> Change {
        let carried = self.head.header().carried_changes(self.genesis.epochs());
        let epoch = self.genesis.epochs().of(self.head.height() + 1);
        let set = self.set.apply(&[carried, earlier].concat(), epoch + 1);
        let set = set.expect("earlier changes apply");
        let (chain, governors) = (self.genesis.chain_id(), set.governance(&self.genesis));
        let mut change = Change::new(&set, action);
        let keys = (0..MAX_GOVERNORS).map(governor_key);
        let in_office = keys.filter(|key| governors.keys.contains(&key.address()));
        for key in in_office.take(governors.threshold.into()) {
            change.approve(chain, governors, &key).expect("a governor");
        }
        if let Action::Switch(_) = change.action {
            change.ready = readiness(&change, chain, &set, set.quorum()).ok();
        }
        change
    }

    /// A run of approved changes, each following the one before.
    pub fn changes(&self, actions: impl IntoIterator<Item = Action>) -> Vec<Change> {
        actions.into_iter().fold(Vec::new(), |mut run, action| {
            run.push(self.change_after(&run, action));
            run
        })
    }

    /// A child of the head, which stays where it is.
    pub fn propose(&self, root: Hash, transfers: Vec<Transfer>, changes: Vec<Change>) -> Block {
        let (parent, epochs) = (self.head.header(), self.genesis.epochs());
        let epoch = epochs.of(parent.height + 1);
        let parent_view = if epochs.is_last(parent.height) { 0 } else { parent.view() };
        let view = parent_view + 1;
        let context = Context {
            round: engine::round(epoch, view),
            leader: self.set.mesh_point(self.set.leaders(epoch).of(view)).clone(),
            parent: (
                View::new(parent_view),
                self.head_commitment
                    .unwrap_or_else(|| engine::bare_commitment(parent.digest(), &self.set)),
            ),
        };
        let timestamp = parent.timestamp + 1000;
        let draft = Draft { context, timestamp, state_root: root, transfers, changes };
        Block::child(parent, &self.set, &self.genesis, draft)
    }

    /// Makes a child of the head final.
    pub fn extend(&mut self, root: Hash, transfers: Vec<Transfer>, changes: Vec<Change>) -> Tip {
        self.finalize(self.propose(root, transfers, changes))
    }

    /// Makes this child of the head final.
    pub fn finalize(&mut self, block: Block) -> Tip {
        let (block, set) = (Arc::new(block), self.set.clone());
        let commitment = self.commitment(block.header(), block.records(), &set);
        let certificate = self.sign(block.header(), commitment, &set, 0..set.quorum());
        self.set = set.next(block.header(), &self.genesis).expect("the changes were checked");
        self.head = block.clone();
        self.head_commitment = self.has_contexts.then_some(certificate.proposal.payload);
        Tip { block, certificate, set, next_set: self.set.clone() }
    }

    /// Makes an empty block final.
    pub fn step(&mut self) -> Tip {
        self.extend(self.head.header().state_root, Vec::new(), Vec::new())
    }

    /// Has these members of `set` sign any header, right or wrong.
    pub fn certify(
        &mut self,
        header: &Header,
        set: &ValidatorSet,
        signers: impl IntoIterator<Item = usize>,
    ) -> Certificate {
        self.sign(header, self.commitment(header, &[], set), set, signers)
    }

    fn sign(
        &mut self,
        header: &Header,
        commitment: Commitment,
        set: &ValidatorSet,
        signers: impl IntoIterator<Item = usize>,
    ) -> Certificate {
        let proposal = Proposal::new(header.context.round, header.context.parent.0, commitment);
        let signers: Vec<usize> = signers.into_iter().collect();
        // One signature by the sum of the secrets is the sum of the signatures.
        let mut secret = Scalar::zero();
        for &index in &signers {
            let name = set.get(index).expect("a member").mesh_key;
            self.key_of(&name).vote().expose(|scalar| secret += scalar);
        }
        let namespace = Namespace::new(&engine::namespace(self.genesis.chain_id())).finalize;
        let signature =
            ops::sign_message::<MinSig>(&Private::new(secret), &namespace, &proposal.encode());
        let signers = signers.into_iter().map(Participant::from_usize);
        let votes = Votes {
            signers: Signers::new(set.len() as u32, signers).expect("distinct members"),
            signature: Wire::from_bytes(&signature.encode()).expect("a signature"),
        };
        Certificate { proposal, votes }
    }

    fn key_of(&mut self, name: &MeshKey) -> NodeKey {
        loop {
            if let Some((_, key)) = self.keys.iter().find(|(known, _)| known == name) {
                return key.clone();
            }
            assert!(self.keys.len() < 10_000, "{name} is not a test node");
            let key = node_key(self.keys.len());
            self.keys.push((key.mesh_key(), key));
        }
    }
}
