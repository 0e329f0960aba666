//! Shared accounts. The address is the hash of the policy, so signatures are judged without the state.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::error::{FormError, require};
use crate::{
    Address, Signature,
    wire::{array, tagged_hash},
};

const MAX_KEYS: usize = 16;

/// Each signer, with its signature.
pub(super) type Signed = Vec<(Address, Signature)>;

/// The keys of a shared account, and how many of them must sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Written", try_from = "Written")]
pub struct Policy {
    threshold: u8,
    /// Strictly ascending.
    keys: Vec<Address>,
}

/// A policy in JSON. Its address catches any change to the rest.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    address: String,
    threshold: u8,
    keys: Vec<String>,
}

impl From<Policy> for Written {
    fn from(policy: Policy) -> Self {
        let keys = policy.keys.iter().map(Address::to_string).collect();
        Self { address: policy.address().to_string(), threshold: policy.threshold, keys }
    }
}

impl TryFrom<Written> for Policy {
    type Error = FormError;

    fn try_from(Written { address, threshold, keys }: Written) -> Result<Self, FormError> {
        let keys = keys.iter().map(|it| it.parse().or(Err(FormError::Policy)));
        let policy = Self::new(threshold, keys.collect::<Result<_, _>>()?)?;
        require(address.parse() == Ok(policy.address()), FormError::OtherAccount).map(|()| policy)
    }
}

impl Policy {
    /// From keys in any order. It refuses one for which anyone can sign, which could never be a signer.
    pub fn new(threshold: u8, mut keys: Vec<Address>) -> Result<Self, FormError> {
        require(!keys.iter().any(Address::is_anyones), FormError::AnyonesKey)?;
        keys.sort_unstable();
        Self::of_sorted(threshold, keys)
    }

    fn of_sorted(threshold: u8, keys: Vec<Address>) -> Result<Self, FormError> {
        let fits = (1..=keys.len()).contains(&threshold.into()) && keys.len() <= MAX_KEYS;
        require(fits && keys.is_sorted_by(|one, next| one < next), FormError::Policy)?;
        Ok(Self { threshold, keys })
    }

    /// How many must sign.
    pub fn threshold(&self) -> u8 {
        self.threshold
    }

    /// The keys, ascending.
    pub fn keys(&self) -> &[Address] {
        &self.keys
    }

    /// The shared account.
    pub fn address(&self) -> Address {
        Address(tagged_hash("kestrel/policy/v1", &self.encode()))
    }

    fn encode(&self) -> Vec<u8> {
        let count = (self.keys.len() as u16).to_be_bytes();
        let keys = self.keys.iter().flat_map(|key| key.0);
        [self.threshold].into_iter().chain(count).chain(keys).collect()
    }

    /// The length of what the seals carry.
    pub(super) fn authority_size(&self) -> usize {
        3 + 32 * self.keys.len() + 2 + 64 * usize::from(self.threshold)
    }

    /// What the seals carry, with the first keys that have signed.
    pub(super) fn authority(
        &self,
        signatures: &BTreeMap<Address, Signature>,
    ) -> Result<Vec<u8>, FormError> {
        let signed = (0..).zip(&self.keys).filter_map(|(at, key)| Some((at, signatures.get(key)?)));
        let signed: Vec<(u8, _)> = signed.take(self.threshold.into()).collect();
        require(signed.len() == usize::from(self.threshold), FormError::Signers)?;
        let signers: u16 = signed.iter().map(|(at, _)| 1 << at).sum();
        let signatures = signed.iter().flat_map(|(_, signature)| signature.0);
        Ok(self.encode().into_iter().chain(signers.to_be_bytes()).chain(signatures).collect())
    }

    /// The policy at the start of `data`, and each signer with its signature.
    pub(super) fn read_authority(data: &[u8]) -> Result<(Self, Signed), FormError> {
        let (&[threshold, high, low], rest) = data.split_first_chunk().ok_or(FormError::Policy)?;
        let length = 32 * usize::from(u16::from_be_bytes([high, low]));
        let (keys, rest) = rest.split_at_checked(length).ok_or(FormError::Policy)?;
        let policy = Self::of_sorted(threshold, keys.chunks(32).map(array).map(Address).collect())?;
        let (signers, rest) = rest.split_first_chunk().ok_or(FormError::Seals)?;
        let signers = u32::from(u16::from_be_bytes(*signers));
        let is_exact =
            signers.count_ones() == u32::from(threshold) && signers >> (length / 32) == 0;
        require(is_exact, FormError::Signers)?;
        require(data.len() >= policy.authority_size(), FormError::Seals)?;
        let keys = (0..).zip(&policy.keys).filter(|(at, _)| signers >> at & 1 == 1);
        let signed = keys.zip(rest.as_chunks().0).map(|((_, key), it)| (*key, Signature(*it)));
        let signed = signed.collect();
        Ok((policy, signed))
    }
}
