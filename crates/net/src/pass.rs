//! How a validator shows that it is one, so that strangers cannot take its place in a queue.
//!
//! A pass is its key and its signature of the chain and of the address that it is calling, in hex.
//! It is of no use at any other node. It buys precedence and never trust: whoever can read the
//! traffic can copy it.

use std::collections::HashSet;

use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::{
    Signer, Verifier,
    ed25519::{PrivateKey, PublicKey, Signature},
};
use http::HeaderValue;

use crate::Peer;

const NAMESPACE: &[u8] = b"kestrel/pass/v1";

pub(crate) struct Passes {
    network_id: [u8; 32],
    /// What callers know this node as.
    name: Peer,
    /// Only while this node is a validator.
    own: Option<PrivateKey>,
    validators: HashSet<[u8; 32]>,
}

impl Passes {
    pub(crate) fn new(network_id: [u8; 32], name: Peer) -> Self {
        Self { network_id, name, own: None, validators: HashSet::new() }
    }

    pub(crate) fn set_keys(&mut self, own: &PrivateKey, validators: Vec<([u8; 32], Peer)>) {
        let me = own.public_key();
        let listed = validators.iter().find(|(key, _)| key[..] == me[..]);
        self.own = listed.map(|_| own.clone());
        if let Some((_, name)) = listed {
            self.name = name.clone();
        }
        self.validators = validators.into_iter().map(|(key, _)| key).collect();
    }

    pub(crate) fn sign_for(&self, server: &Peer) -> Option<HeaderValue> {
        let own = self.own.as_ref()?;
        let pass = (own.public_key(), own.sign(NAMESPACE, &self.statement(server)));
        hex::encode(pass.encode()).try_into().ok()
    }

    /// The key that made a pass for this node, whether or not it is a validator's.
    pub(crate) fn signer_of(&self, pass: &HeaderValue) -> Option<[u8; 32]> {
        let bytes = bytes::Bytes::from(hex::decode(pass).ok()?);
        let (key, signature) = <(PublicKey, Signature)>::decode(bytes).ok()?;
        let holds = key.verify(NAMESPACE, &self.statement(&self.name), &signature);
        key[..].try_into().ok().filter(|_| holds)
    }

    pub(crate) fn has_own(&self) -> bool {
        self.own.is_some()
    }

    pub(crate) fn is_validator(&self, key: &[u8; 32]) -> bool {
        self.validators.contains(key)
    }

    fn statement(&self, server: &Peer) -> Vec<u8> {
        [&self.network_id, server.as_str().as_bytes()].concat()
    }
}
