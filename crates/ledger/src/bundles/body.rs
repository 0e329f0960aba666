//! When a body is valid, and what it does to the state.

use std::sync::LazyLock;

use kestrel_trie::{Key, Leaf, Value};

use super::{
    error::{FormError, require},
    pages::leaf_value,
    trailer::Trailer,
};
use crate::{
    Account, ChainId, Effect, ExecuteError, Fees, MalformedAccount, Rejection, Rules, Touched,
    Transfer, Unit, wire::tagged_hash,
};

/// The most records in a block's units. With the trailer that makes 65,535.
pub const MAX_RECORDS: usize = 65_407;

/// The key of the sum of all fees, which is kept like the balance of an account. No address has it.
pub fn fees_key() -> Key {
    static KEY: LazyLock<Key> = LazyLock::new(|| Key(tagged_hash("kestrel/fees/v1", &[])));
    *KEY
}

/// Whether a leaf of the state is an account's, and neither a block's nor that of the fees.
pub fn is_account(leaf: &Leaf) -> bool {
    leaf.value.as_bytes().len() < 32 && leaf.key != fees_key()
}

/// The key of a block's leaf. It names the chain, so that a refounding overwrites none.
pub fn block_key(chain: &ChainId, height: u64) -> Key {
    Key(tagged_hash("kestrel/block/v1", &[&chain.0[..], &height.to_be_bytes()].concat()))
}

/// Why a body of a sound form does not apply to a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum BodyFault {
    #[error("the transfer at place {place} does not apply: {reason}")]
    Rejected { place: usize, reason: Rejection },
    #[error("the trailer has the wrong bit for place {place}")]
    WrongBit { place: usize },
    #[error(transparent)]
    Malformed(#[from] MalformedAccount),
}

impl From<BodyFault> for ExecuteError {
    fn from(fault: BodyFault) -> Self {
        match fault {
            BodyFault::Rejected { place, reason } => Self::Invalid { index: place, reason },
            BodyFault::WrongBit { place } => Self::WrongBit { index: place },
            BodyFault::Malformed(error) => error.into(),
        }
    }
}

/// The records of a block that keep every rule which needs neither the state nor a signature.
#[derive(Clone, Debug)]
pub struct Body<'a> {
    chain: ChainId,
    height: u64,
    fees: Fees,
    records: &'a [Transfer],
    trailer: Trailer,
}

impl<'a> Body<'a> {
    /// Checks the whole `body` of a block whose header has this `timestamp`.
    pub fn read(body: &'a [Transfer], rules: Rules, timestamp: u64) -> Result<Self, FormError> {
        let (records, trailer) = Trailer::split(body);
        require(records.len() <= rules.limit.min(MAX_RECORDS), FormError::Size)?;
        // It is made anew, so that it has no spare bit and no other tag, time or length.
        let made = |(place, it): (usize, &Transfer)| {
            !it.is_note() && trailer.as_ref().is_some_and(|it| it.made_account(place))
        };
        let trailer =
            Trailer::new(timestamp, &Vec::from_iter(records.iter().enumerate().map(made)));
        require(body[records.len()..] == trailer.records(rules.height), FormError::Trailer)?;
        for unit in Unit::cut(records) {
            require(rules.height <= unit?.deadline().last_height, FormError::PastDeadline)?;
        }
        Ok(Self { chain: rules.chain_id, height: rules.height, fees: rules.fees, records, trailer })
    }

    /// That of a final block, which is not checked again, if it has a trailer.
    pub fn of_final(body: &'a [Transfer], chain: ChainId, height: u64, fees: Fees) -> Option<Self> {
        let (records, trailer) = Trailer::split(body);
        Some(Self { chain, height, fees, records, trailer: trailer? })
    }

    /// In order, for [`units_signed`](crate::units_signed).
    pub fn units(&self) -> impl Iterator<Item = Unit<'a>> + use<'a> {
        Unit::all(self.records)
    }

    fn payments(&self) -> impl Iterator<Item = (usize, &Transfer)> {
        self.records.iter().enumerate().filter(|(_, it)| !it.is_note())
    }

    /// Its leaf, which is set and never added to. An empty body has none.
    pub fn leaf(&self) -> Option<Leaf> {
        let value = leaf_value(self.records, &self.trailer)?;
        Some(Leaf { key: block_key(&self.chain, self.height), value })
    }

    /// All else that it does if it applies, read off its records and bits. The sum of the fees stops at 2^64 - 1.
    pub fn effects(&self) -> impl Iterator<Item = Effect> {
        let made = |place| self.trailer.made_account(place);
        let fee = |(place, it)| i128::from(self.fees.of(it, made(place)).unwrap_or(u64::MAX));
        let burned = Effect { key: fees_key(), nonce: 0, balance: self.payments().map(fee).sum() };
        let paid = self.payments().flat_map(move |(place, it)| it.effects(self.fees, made(place)));
        paid.chain((!self.records.is_empty()).then_some(burned))
    }

    /// The new leaves, ascending. `read` gives the values that the state has for some ascending keys, and is
    /// called once. Signatures are not checked here.
    pub fn execute<E: From<BodyFault>>(
        &self,
        read: impl FnOnce(&[Key]) -> Result<Vec<Option<Value>>, E>,
    ) -> Result<Vec<Leaf>, E> {
        self.execute_touching(&Touched::by(self.records), read)
    }

    /// The same, given the accounts that it touches.
    pub(crate) fn execute_touching<E: From<BodyFault>>(
        &self,
        Touched { keys, places }: &Touched,
        read: impl FnOnce(&[Key]) -> Result<Vec<Option<Value>>, E>,
    ) -> Result<Vec<Leaf>, E> {
        let Some(own) = self.leaf() else { return Ok(Vec::new()) };
        let sum = keys.partition_point(|it| *it < fees_key());
        let keys = [&keys[..sum], &[fees_key()], &keys[sum..]].concat();
        let decode = |value: &Option<Value>| value.as_ref().map(Account::from_value).transpose();
        let accounts = read(&keys)?.iter().map(decode).collect::<Result<Vec<_>, _>>();
        let mut accounts = accounts.map_err(BodyFault::from)?;

        let mut burned = accounts[sum].unwrap_or_default();
        for ((place, it), places) in self.payments().zip(places) {
            let places = places.map(|at| at + usize::from(at >= sum));
            let (made, fee) = pay(self.fees, it, &mut accounts, places)
                .map_err(|reason| BodyFault::Rejected { place, reason })?;
            if made != self.trailer.made_account(place) {
                return Err(BodyFault::WrongBit { place }.into());
            }
            // An error here would halt a chain whose supply is above 2^64, for good.
            burned.balance = burned.balance.saturating_add(fee);
        }
        accounts[sum] = Some(burned);

        let values = accounts.into_iter().map(|it| it.expect("each was paid or paid").to_value());
        let mut leaves = Vec::with_capacity(keys.len() + 1);
        leaves.extend(keys.into_iter().zip(values).map(|(key, value)| Leaf { key, value }));
        leaves.insert(leaves.partition_point(|it| it.key < own.key), own);
        Ok(leaves)
    }
}

/// Applies one transfer. Returns whether it made an account, and its fee.
fn pay(
    fees: Fees,
    transfer: &Transfer,
    accounts: &mut [Option<Account>],
    places: [usize; 2],
) -> Result<(bool, u64), Rejection> {
    let made = accounts[places[1]].is_none_or(Account::is_empty);
    let fee = fees.of(transfer, made);
    let cost = fee.and_then(|it| it.checked_add(transfer.amount));
    Account::settle(transfer, cost, accounts, places).map(|()| (made, fee.unwrap_or(0)))
}

impl Unit<'_> {
    /// Applies it whole, and adds to `made` the trailer's bit for each of its records. After an error nothing has
    /// changed. `places` says for each payment where its sender and its recipient are in `accounts`.
    pub fn apply(
        self,
        fees: Fees,
        accounts: &mut [Option<Account>],
        places: &[[usize; 2]],
        made: &mut Vec<bool>,
    ) -> Result<(), Rejection> {
        let (payments, bits) = (self.payments(), made.len());
        let undo = if payments.len() > 1 { places.as_flattened() } else { &[] };
        let before = Vec::from_iter(undo.iter().map(|&at| (at, accounts[at])));
        for (it, places) in payments.iter().zip(places) {
            match pay(fees, it, accounts, *places) {
                Ok((bit, _)) => made.push(bit),
                Err(reason) => {
                    before.into_iter().for_each(|(at, account)| accounts[at] = account);
                    made.truncate(bits);
                    return Err(reason);
                }
            }
        }
        made.resize(bits + self.records().len(), false);
        Ok(())
    }
}
