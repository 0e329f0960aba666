//! What a transfer of a bundle has in the place of a signature.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::error::{FormError, require};
use crate::{
    Signature, Transfer,
    payments::note::{TAIL, TERMS_END},
    wire::array,
};

const REFERENCE_BYTES: usize = 38;

/// A payer's text for the payee, such as an invoice's number. It may be empty, and may repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Reference([u8; REFERENCE_BYTES]);

impl Reference {
    /// No text.
    pub const NONE: Self = Self([0; REFERENCE_BYTES]);

    fn new(text: &[u8]) -> Result<Self, FormError> {
        let is_printable = text.iter().all(|byte| (b' '..=b'~').contains(byte));
        require(is_printable && text.len() <= REFERENCE_BYTES, FormError::Reference)?;
        let mut padded = Self::NONE;
        padded.0[..text.len()].copy_from_slice(text);
        Ok(padded)
    }

    /// The text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(unpadded(&self.0)).expect("it is ASCII")
    }
}

fn unpadded(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)]
}

impl FromStr for Reference {
    type Err = FormError;

    fn from_str(text: &str) -> Result<Self, FormError> {
        Self::new(text.as_bytes())
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl Serialize for Reference {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Reference {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// The terms of one transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// No block above this height can hold it.
    pub last_height: u64,
    /// In Unix seconds. An honest leader leaves it out of later blocks, but it is no rule of validity.
    pub last_second: u64,
    /// Tells equal payments apart.
    pub salt: [u8; 8],
    /// See [`Transfer::seals`].
    pub seals: u8,
    /// For the payee.
    pub reference: Reference,
}

impl Terms {
    pub(super) fn to_tail(self) -> Signature {
        let [height, second] = [self.last_height, self.last_second].map(u64::to_be_bytes);
        let fields =
            [&height[..], &second, &self.salt, &[self.seals], &self.reference.0, &[TERMS_END]];
        Signature(array(&fields.concat()))
    }
}

impl Transfer {
    /// Its reference, unless that is empty.
    pub fn reference(&self) -> Option<Reference> {
        Some(self.terms()?.ok()?.reference).filter(|it| *it != Reference::NONE)
    }

    /// Its terms, if it [has any](Self::has_terms). In a final block they are well formed.
    pub fn terms(&self) -> Option<Result<Terms, FormError>> {
        let tail = self.has_terms().then_some(&self.signature.0)?;
        Some(Reference::new(unpadded(&tail[25..TAIL - 1])).map(|reference| Terms {
            last_height: u64::from_be_bytes(array(&tail[..8])),
            last_second: u64::from_be_bytes(array(&tail[8..16])),
            salt: array(&tail[16..24]),
            seals: self.seals(),
            reference,
        }))
    }
}
