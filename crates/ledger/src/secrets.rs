//! Secret keys. Each comes from a seed of 32 bytes, and prints as its public half only.

use std::fmt;

use commonware_cryptography::{
    Signer,
    bls12381::primitives::{
        group::{Private, Scalar},
        ops,
        variant::MinSig,
    },
    ed25519,
};
use commonware_cryptography_curve25519::signing::SigningKey;
use ed25519_dalek::{VerifyingKey, hazmat};
use sha2::Sha512;

use crate::{
    Address, Candidate, ChainId, Endpoint, MeshKey, Possession, Signature, Transfer, Validator,
    VoteKey, Wire, transfer,
    validator::possession_namespace,
    wire::{array, tagged_hash},
};

/// The Ed25519 key of an account or a governor.
#[derive(Clone)]
pub struct AccountKey {
    key: SigningKey,
    address: Address,
}

impl AccountKey {
    /// The key whose RFC 8032 secret is `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key = SigningKey::from_bytes(seed).expect("any 32 bytes are a key");
        Self { address: Address(array(&key.verifying_key())), key }
    }

    /// A new key from the system's randomness.
    pub fn generate() -> Self {
        Self::from_seed(&rand::random())
    }

    /// The secret, for [`Self::from_seed`]. A key file holds it in hex.
    pub fn seed(&self) -> [u8; 32] {
        array(&self.key.to_bytes())
    }

    /// The public key.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Signs a payment from this account. The same arguments give the same bytes.
    pub fn transfer(&self, chain: &ChainId, to: Address, amount: u64, nonce: u64) -> Transfer {
        let unsigned =
            Transfer { from: self.address, to, amount, nonce, signature: Signature([0; 64]) };
        Transfer {
            signature: self.sign(&transfer::namespace(chain), &unsigned.payload()),
            ..unsigned
        }
    }

    /// Signs a payment with a signature that no other call gives. Two payments that agree in all
    /// their fields share an id, so only the signature in the block tells which one was paid.
    ///
    /// This is hedged Ed25519: random bytes are mixed into the secret from which RFC 8032 derives a
    /// signature's nonce. Verifiers see no difference, and weak randomness cannot reveal the key.
    pub fn unique_transfer(
        &self,
        chain: &ChainId,
        to: Address,
        amount: u64,
        nonce: u64,
    ) -> Transfer {
        let unsigned =
            Transfer { from: self.address, to, amount, nonce, signature: Signature([0; 64]) };
        let mut secret = hazmat::ExpandedSecretKey::from(&self.seed());
        let hedged = [secret.hash_prefix, rand::random()];
        secret.hash_prefix = tagged_hash("kestrel/hedge/v1", hedged.as_flattened());
        let message =
            commonware_utils::union_unique(&transfer::namespace(chain), &unsigned.payload());
        let signature = hazmat::raw_sign::<Sha512>(&secret, &message, &VerifyingKey::from(&secret));
        Transfer { signature: Signature(signature.to_bytes()), ..unsigned }
    }

    pub(crate) fn sign(&self, namespace: &[u8], message: &[u8]) -> Signature {
        Signature(array(&self.key.sign(namespace, message)))
    }
}

/// A node's two keys: one for the mesh, one for votes.
#[derive(Clone)]
pub struct NodeKey {
    mesh: ed25519::PrivateKey,
    vote: Private,
}

impl NodeKey {
    /// Derives both keys.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let mesh = tagged_hash("kestrel/mesh-key/v1", seed);
        Self {
            mesh: Wire::from_bytes(&mesh).expect("any 32 bytes are a key"),
            vote: Private::new(Scalar::map(b"kestrel/vote-key/v1", seed)),
        }
    }

    /// The secret that authenticates it in the mesh.
    pub fn mesh(&self) -> &ed25519::PrivateKey {
        &self.mesh
    }

    /// The secret that signs its votes.
    pub fn vote(&self) -> &Private {
        &self.vote
    }

    /// Its name in a validator set.
    pub fn mesh_key(&self) -> MeshKey {
        MeshKey::from(&self.mesh.public_key())
    }

    /// What governors need in order to add this node to a set.
    pub fn candidate(&self, mesh_address: Endpoint, state_address: Endpoint) -> Candidate {
        let mesh_key = self.mesh_key();
        let vote_key = VoteKey(array(&ops::compute_public::<MinSig>(&self.vote).to_bytes()));
        let proof =
            ops::sign_proof_of_possession::<MinSig>(&self.vote, &possession_namespace(&mesh_key));
        Candidate {
            validator: Validator { mesh_key, vote_key, mesh_address, state_address },
            possession: Possession(array(&proof.to_bytes())),
        }
    }
}

impl fmt::Debug for AccountKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "AccountKey({})", self.address)
    }
}

impl fmt::Debug for NodeKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "NodeKey({})", self.mesh_key())
    }
}
