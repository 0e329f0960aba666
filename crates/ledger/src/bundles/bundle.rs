//! Bundles: up to 16 transfers of one sender that apply together, followed by the notes that sign them.

use std::collections::BTreeMap;

use sha2::{Digest as _, Sha256};

use super::{
    error::{FormError, require},
    policy::{Policy, Signed},
    terms::{Reference, Terms},
};
use crate::{
    AccountKey, Address, ChainId, Signature, Transfer, TransferId, Unit,
    payments::{
        note::{TAIL, data_of, notes},
        signatures::holds,
    },
};

/// The most transfers in a bundle.
pub const MAX_ROWS: usize = 16;
const TAG: &[u8] = b"kestrel/bundle/v1";

pub(super) fn namespace(chain: &ChainId) -> Vec<u8> {
    [TAG, &chain.0].concat()
}

fn digest(payments: &[Transfer]) -> [u8; 32] {
    let mut hasher = Sha256::new_with_prefix(TAG);
    payments.iter().for_each(|it| it.hash_into(&mut hasher));
    hasher.finalize().into()
}

/// When a bundle lapses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deadline {
    /// See [`Terms::last_height`].
    pub last_height: u64,
    /// See [`Terms::last_second`].
    pub last_second: u64,
}

impl Deadline {
    /// It never does.
    pub const NONE: Self = Self { last_height: u64::MAX, last_second: u64::MAX };

    /// The earliest among some `records`.
    pub fn of<'a>(records: impl IntoIterator<Item = &'a Transfer>) -> Self {
        let terms = records.into_iter().filter_map(|it| it.terms()?.ok());
        terms.fold(Self::NONE, |earliest, it| Self {
            last_height: earliest.last_height.min(it.last_height),
            last_second: earliest.last_second.min(it.last_second),
        })
    }

    /// Whether an honest leader may put its bundle in a block of this height and time, in Unix milliseconds.
    pub fn allows(self, height: u64, timestamp: u64) -> bool {
        height <= self.last_height && timestamp / 1000 <= self.last_second
    }
}

impl Transfer {
    /// Whether it could be a part of a cancel: it pays 1 to its sender, in a bundle, with no reference or deadline.
    pub fn cancels(&self) -> bool {
        let is_idle = self.has_terms() && self.to == self.from && self.amount == 1;
        is_idle && self.reference().is_none() && Deadline::of([self]) == Deadline::NONE
    }
}

impl<'a> Unit<'a> {
    /// Cuts `records` into plain transfers and bundles, and checks the form of each. It ends after a flaw.
    pub fn cut(mut records: &'a [Transfer]) -> impl Iterator<Item = Result<Self, FormError>> {
        std::iter::from_fn(move || {
            let unit = (!records.is_empty()).then(|| Self::first_of(records))?;
            records = unit.map_or(&[], |it| &records[it.records().len()..]);
            Some(unit)
        })
    }

    fn first_of(records: &'a [Transfer]) -> Result<Self, FormError> {
        let first = &records[0];
        if !first.has_terms() {
            require(!first.is_note(), FormError::StrayNote)?;
            require(first.amount > 0, FormError::ZeroAmount)?;
            require(!first.from.is_anyones(), FormError::AnyonesKey)?;
            return Ok(Self::of(&records[..1]));
        }
        let is_open = |it: &&Transfer| it.has_terms() && it.seals() == 0;
        let last = records.iter().take(MAX_ROWS).take_while(is_open).count();
        require(last < MAX_ROWS, FormError::Rows)?;
        let seals = usize::from(records.get(last).map_or(0, Transfer::seals));
        let whole = records.get(..=last + seals).filter(|_| seals > 0).ok_or(FormError::Seals)?;
        // The count in the last transfer decides what is a seal, since that count is what it pays for.
        let (payments, seals) = whole.split_at(last + 1);
        for (it, at) in payments.iter().zip(0..) {
            let is_next = it.from == first.from && Some(it.nonce) == first.nonce.checked_add(at);
            require(is_next, FormError::Rows)?;
            require(it.amount > 0, FormError::ZeroAmount)?;
            it.terms().transpose()?;
        }
        let data = data_of(seals);
        let (size, signed) = authority(first.from, &data)?;
        require(
            notes(digest(payments), &data[..size]).eq(seals.iter().copied()),
            FormError::Seals,
        )?;
        require(!signed.iter().any(|(key, _)| key.is_anyones()), FormError::AnyonesKey)?;
        Ok(Self::of(whole))
    }

    /// Whether it is its sender's word that the payments with its nonces are called off.
    pub fn is_cancel(self) -> bool {
        self.payments().iter().all(Transfer::cancels)
    }

    /// The earliest of its transfers' deadlines.
    pub fn deadline(self) -> Deadline {
        Deadline::of(self.payments())
    }

    /// Whether an honest leader may put it in a block of this height and time, in Unix milliseconds.
    pub fn is_in_time(self, height: u64, timestamp: u64) -> bool {
        self.deadline().allows(height, timestamp)
    }

    /// Whether it is just one unit, of a sound form.
    pub fn is_sound(self) -> bool {
        Self::first_of(self.records()).is_ok_and(|it| it.records().len() == self.records().len())
    }

    /// The digest that a sound bundle's signers have signed, and each of them with its signature.
    pub(super) fn signed_digest(self) -> Option<([u8; 32], Signed)> {
        let seals = &self.records()[self.payments().len()..];
        let digest = seals.first().filter(|_| self.is_sound())?.to.0;
        Some((digest, authority(self.sender(), &data_of(seals)).ok()?.1))
    }
}

/// How much of `data` is in use, and the signatures in it.
fn authority(sender: Address, data: &[u8]) -> Result<(usize, Signed), FormError> {
    if let Ok(signature) = data.try_into() {
        return Ok((TAIL, vec![(sender, Signature(signature))]));
    }
    let (policy, signed) = Policy::read_authority(data)?;
    require(policy.address() == sender, FormError::OtherAccount)?;
    Ok((policy.authority_size(), signed))
}

/// A bundle that is collecting its signatures.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unsealed {
    payments: Vec<Transfer>,
    policy: Option<Policy>,
    signatures: BTreeMap<Address, Signature>,
}

impl Unsealed {
    /// Pays `rows` of a recipient, an amount and a reference from a key's own account, from `nonce` on.
    /// The `salt` must be random.
    pub fn new(
        from: Address,
        nonce: u64,
        rows: &[(Address, u64, Reference)],
        Deadline { last_height, last_second }: Deadline,
        salt: [u8; 8],
    ) -> Result<Self, FormError> {
        let fits = (1..=MAX_ROWS).contains(&rows.len());
        require(fits && nonce.checked_add(rows.len() as u64).is_some(), FormError::Rows)?;
        require(rows.iter().all(|row| row.1 > 0), FormError::ZeroAmount)?;
        let pay = |(at, &(to, amount, reference))| {
            let seals = u8::from(at + 1 == rows.len());
            let signature = Terms { last_height, last_second, salt, seals, reference }.to_tail();
            Transfer { from, to, amount, nonce: nonce + at as u64, signature }
        };
        let payments = rows.iter().enumerate().map(pay).collect();
        Ok(Self { payments, policy: None, signatures: BTreeMap::new() })
    }

    /// The same from a shared account.
    pub fn shared(
        policy: Policy,
        nonce: u64,
        rows: &[(Address, u64, Reference)],
        deadline: Deadline,
        salt: [u8; 8],
    ) -> Result<Self, FormError> {
        let mut bundle = Self::new(policy.address(), nonce, rows, deadline, salt)?;
        let last = bundle.payments.last_mut().expect("it has a row");
        let (terms, seals) =
            (last.terms().expect("it has")?, policy.authority_size().div_ceil(TAIL));
        last.signature = Terms { seals: seals as u8, ..terms }.to_tail();
        Ok(Self { policy: Some(policy), ..bundle })
    }

    /// A random salt.
    pub fn new_salt() -> [u8; 8] {
        rand::random()
    }

    /// The very bytes that each signer signs with Ed25519.
    pub fn message(&self, chain: &ChainId) -> Vec<u8> {
        commonware_utils::union_unique(&namespace(chain), &digest(&self.payments))
    }

    /// That key's signature, to be [added](Self::add).
    pub fn signature(&self, chain: &ChainId, key: &AccountKey) -> Signature {
        key.sign(&namespace(chain), &digest(&self.payments))
    }

    /// All that a signature covers, beside the chain.
    pub fn payments(&self) -> &[Transfer] {
        &self.payments
    }

    /// The bundle's id, whoever signs it.
    pub fn id(&self) -> TransferId {
        notes(digest(&self.payments), &[0]).next().expect("a byte takes a note").id()
    }

    /// Signs it, and returns the signature for the other signers to [add](Self::add).
    pub fn sign(&mut self, chain: &ChainId, key: &AccountKey) -> Result<Signature, FormError> {
        let signature = self.signature(chain, key);
        require(self.may_sign(&key.address()), FormError::Signers)?;
        self.signatures.insert(key.address(), signature);
        Ok(signature)
    }

    /// Takes a signature, if it holds and its key may sign.
    pub fn add(
        &mut self,
        chain: &ChainId,
        key: Address,
        signature: Signature,
    ) -> Result<(), FormError> {
        let holds = holds(&key, &namespace(chain), &digest(&self.payments), &signature);
        require(self.may_sign(&key) && holds, FormError::Signers)?;
        self.signatures.insert(key, signature);
        Ok(())
    }

    fn may_sign(&self, key: &Address) -> bool {
        self.policy.as_ref().map_or(*key == self.payments[0].from, |it| it.keys().contains(key))
    }

    /// All its records, once enough keys have signed.
    pub fn seal(&self) -> Result<Vec<Transfer>, FormError> {
        let authority = match &self.policy {
            Some(policy) => policy.authority(&self.signatures)?,
            None => self.signatures.values().next().ok_or(FormError::Signers)?.0.into(),
        };
        Ok(self.payments.iter().copied().chain(notes(digest(&self.payments), &authority)).collect())
    }
}
