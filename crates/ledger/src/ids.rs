//! Byte strings of fixed length, a type for each meaning. All are lower-case hex in text. Keys and
//! signatures stay compressed here, and become curve points only when something is checked.

use std::{fmt, str::FromStr};

use commonware_cryptography::{ed25519, sha256};

use crate::{
    DecodeError,
    wire::{array, encode_as_array, serde_as_hex},
};

/// Text that is not hex of the right length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {digits} hex digits")]
pub struct ParseHexError {
    digits: usize,
}

macro_rules! byte_strings {
    ($($(#[$doc:meta])* $name:ident[$len:literal];)+) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = ParseHexError;

            fn from_str(text: &str) -> Result<Self, ParseHexError> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text, &mut bytes)
                    .map_err(|_| ParseHexError { digits: 2 * $len })?;
                Ok(Self(bytes))
            }
        }

        encode_as_array!($name[$len]);
        serde_as_hex!($name);
    )+};
}

byte_strings! {
    /// An Ed25519 signature.
    Signature[64];
    /// The hash of a transfer without its signature.
    TransferId[32];
    /// The hash of a genesis. Every signature covers it, so none counts on another chain.
    ChainId[32];
    /// The hash of a header, a block's body or a validator set.
    Digest[32];
    /// The Ed25519 key that names a validator and authenticates it in the validators' mesh.
    MeshKey[32];
    /// The BLS12-381 key, in G2, with which a validator votes.
    VoteKey[96];
    /// Proof that someone holds the secret of a [`VoteKey`].
    Possession[48];
    /// One validator's part of a [`Readiness`](crate::Readiness).
    ReadySignature[48];
}

impl From<Digest> for sha256::Digest {
    fn from(digest: Digest) -> Self {
        Self(digest.0)
    }
}

impl From<sha256::Digest> for Digest {
    fn from(digest: sha256::Digest) -> Self {
        Self(digest.0)
    }
}

impl From<&ed25519::PublicKey> for MeshKey {
    fn from(key: &ed25519::PublicKey) -> Self {
        Self(array(key))
    }
}
