//! What a caller asks to have paid, and the bundles that do it. No I/O but the signer's.

use std::{io, ops::RangeInclusive};

use kestrel_ledger::{
    Address, ChainId, Deadline, MAX_ROWS, Reference, Signature, Transfer, Unit, Unsealed, Wire,
    decimal,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::Signer;
use crate::{Error, InvalidPayment};

/// What one recipient gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    /// Who is paid.
    pub to: Address,
    /// How much.
    #[serde(with = "decimal")]
    pub amount: u64,
    /// Text for the recipient, which anyone can read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
    /// Whether it is paid together with the part before it, or not at all. Such a *split* has up to 16 parts.
    #[serde(skip)]
    pub is_joined: bool,
}

impl Part {
    /// Without a reference, and by itself.
    pub fn new(to: Address, amount: u64) -> Self {
        Self { to, amount, reference: None, is_joined: false }
    }

    /// Whether it takes a bundle.
    pub fn has_terms(&self) -> bool {
        self.reference.is_some() || self.is_joined
    }

    /// Those of one unit's transfers.
    pub fn all(payments: &[Transfer]) -> impl Iterator<Item = Self> {
        let part = |(at, it): (usize, &Transfer)| Self {
            reference: it.reference(),
            is_joined: at > 0,
            ..Self::new(it.to, it.amount)
        };
        payments.iter().enumerate().map(part)
    }

    pub(super) fn rows(parts: impl IntoIterator<Item = Self>) -> Vec<(Address, u64, Reference)> {
        parts
            .into_iter()
            .map(|it| (it.to, it.amount, it.reference.unwrap_or(Reference::NONE)))
            .collect()
    }
}

/// The records of one bundle whose form is sound. In JSON they are hex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Bundle(pub Vec<Transfer>);

impl Bundle {
    /// From a key's own account.
    pub fn sign(
        signer: &dyn Signer,
        chain: &ChainId,
        nonce: u64,
        parts: impl IntoIterator<Item = Part>,
        (deadline, salt): (Deadline, [u8; 8]),
    ) -> Result<Self, Error> {
        let mut bundle =
            Unsealed::new(signer.address(), nonce, &Part::rows(parts), deadline, salt)?;
        add_signature(&mut bundle, chain, signer)?;
        Ok(Self(bundle.seal()?))
    }

    /// Bundles that use up some nonces, by paying 1 to oneself with each. Without a reference they are *cancels*.
    pub fn to_oneself(
        signer: &dyn Signer,
        chain: &ChainId,
        nonces: RangeInclusive<u64>,
        reference: Option<Reference>,
        salt: [u8; 8],
    ) -> Result<Vec<Transfer>, Error> {
        let part = Part { reference, ..Part::new(signer.address(), 1) };
        let sign = |first| {
            let parts = (first..=*nonces.end()).take(MAX_ROWS).map(|_| part);
            Ok(Self::sign(signer, chain, first, parts, (Deadline::NONE, salt))?.0)
        };
        Ok(nonces.clone().step_by(MAX_ROWS).map(sign).collect::<Result<Vec<_>, Error>>()?.concat())
    }

    pub fn unit(&self) -> Unit<'_> {
        Unit::cut(&self.0).flatten().next().expect("its form was checked")
    }

    /// The same parts and salt from another nonce on. All who hold it and the key sign the same transfers.
    pub fn successor(
        &self,
        signer: &dyn Signer,
        chain: &ChainId,
        nonce: u64,
    ) -> Result<Self, Error> {
        let terms = self.0[0].terms().expect("it is a bundle")?;
        Self::sign(
            signer,
            chain,
            nonce,
            Part::all(self.unit().payments()),
            (Deadline::NONE, terms.salt),
        )
    }
}

/// A signature from elsewhere is checked, which takes twice as long as making one.
pub(super) fn add_signature(
    bundle: &mut Unsealed,
    chain: &ChainId,
    signer: &dyn Signer,
) -> Result<Signature, Error> {
    if let Some(key) = signer.key() {
        return Ok(bundle.sign(chain, key)?);
    }
    let signature = signer.sign(chain, bundle).map_err(Error::Signer)?;
    let added = bundle.add(chain, signer.address(), signature).map(|()| signature);
    added.map_err(|_| Error::Signer(io::Error::other("the signer's signature does not hold")))
}

impl From<kestrel_ledger::FormError> for Error {
    fn from(flaw: kestrel_ledger::FormError) -> Self {
        Self::InvalidPayment(InvalidPayment::Form(flaw))
    }
}

impl Serialize for Bundle {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(Vec::from_iter(self.0.iter().flat_map(Wire::to_bytes)), serializer)
    }
}

impl<'de> Deserialize<'de> for Bundle {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(deserializer)?;
        let records = bytes.chunks(Transfer::SIZE).map(Transfer::from_bytes);
        let records = records.collect::<Result<Vec<_>, _>>().map_err(de::Error::custom)?;
        let unit = Unit::cut(&records).flatten().next();
        let is_one =
            records.len() > 1 && unit.is_some_and(|it| it.records().len() == records.len());
        is_one.then_some(Self(records)).ok_or_else(|| de::Error::custom("expected one bundle"))
    }
}
