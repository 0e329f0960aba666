//! When a body is valid, and what it does to the state.

use kestrel_trie::{Key, Leaf, Value};

use super::{
    bundle::namespace,
    error::{FormError, require},
    pages::{Group, block_value, root},
    trailer::Trailer,
};
use crate::{
    Account, ChainId, Effect, Fees, MalformedAccount, Rejection, Rules, Touched, Transfer, Unit,
    payments::{
        signatures::{Claim, claims_hold},
        transfer,
    },
    wire::tagged_hash,
};

/// The most records in a block's units. With the trailer that makes 65,535.
pub const MAX_RECORDS: usize = 65_407;

/// The key of the sum of all fees, which is kept like the balance of an account. No address has it.
pub fn fees_key() -> Key {
    Key(tagged_hash("kestrel/fees/v1", &[]))
}

/// The key of a block's leaf. It names the chain, so that a refounding overwrites none.
pub fn block_key(chain: &ChainId, height: u64) -> Key {
    Key(tagged_hash("kestrel/block/v1", &[&chain.0[..], &height.to_be_bytes()].concat()))
}

/// Whether all signatures of these units hold. Those of bundles and of plain transfers share one batch.
pub fn units_signed<'a>(chain: &ChainId, units: impl IntoIterator<Item = Unit<'a>>) -> bool {
    let (plain, bundled) = (transfer::namespace(chain), namespace(chain));
    let mut claims = Vec::new();
    for unit in units {
        match unit.signed_digest() {
            None => claims.push(Claim::of(&plain, &unit.records()[0])),
            Some((digest, signed)) => claims.extend(
                signed.iter().map(|(key, signature)| Claim::new(&bundled, &digest, key, signature)),
            ),
        }
    }
    claims_hold(&claims)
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

/// The records of a block that keep every rule which needs neither the state nor a signature.
#[derive(Clone, Debug)]
pub struct Body<'a> {
    rules: Rules,
    records: &'a [Transfer],
    units: Vec<Unit<'a>>,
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
        let units = Unit::cut(records).collect::<Result<Vec<_>, _>>()?;
        let is_in_time = units.iter().all(|it| rules.height <= it.deadline().last_height);
        require(is_in_time, FormError::PastDeadline)?;
        Ok(Self { rules, records, units, trailer })
    }

    /// In order, for [`units_signed`].
    pub fn units(&self) -> &[Unit<'a>] {
        &self.units
    }

    fn payments(&self) -> impl Iterator<Item = (usize, &Transfer)> {
        self.records.iter().enumerate().filter(|(_, it)| !it.is_note())
    }

    /// Its leaf, which is set and never added to. An empty body has none.
    pub fn leaf(&self) -> Option<Leaf> {
        let count = u16::try_from(self.records.len()).ok().filter(|it| *it > 0)?;
        let groups = Group::all(self.records, Some(&self.trailer)).map(|it| it.hash());
        let value = block_value(self.trailer.timestamp, count, root(groups.collect()));
        Some(Leaf { key: block_key(&self.rules.chain_id, self.rules.height), value })
    }

    /// All else that it does if it applies, read off its records and bits. The sum of the fees stops at 2^64 - 1.
    pub fn effects(&self) -> impl Iterator<Item = Effect> {
        let (fees, key) = (self.rules.fees, fees_key());
        let paid = self.payments().flat_map(move |(place, it)| {
            let fee = fees.of(it, self.trailer.made_account(place));
            let ([from, to], amount) = (it.keys(), i128::from(it.amount));
            let fee = i128::from(fee.unwrap_or(u64::MAX));
            [(from, 1, -amount - fee), (to, 0, amount), (key, 0, fee)]
        });
        paid.map(|(key, nonce, balance)| Effect { key, nonce, balance })
    }

    /// The new leaves, ascending. `read` gives the values that the state has for some ascending keys, and is
    /// called once. Signatures are not checked here.
    pub fn execute<E: From<BodyFault>>(
        &self,
        read: impl FnOnce(&[Key]) -> Result<Vec<Option<Value>>, E>,
    ) -> Result<Vec<Leaf>, E> {
        let Some(own) = self.leaf() else { return Ok(Vec::new()) };
        let Touched { mut keys, places, .. } =
            Touched::by(&Vec::from_iter(self.payments().map(|(_, it)| *it)));
        let sum = keys.partition_point(|it| *it < fees_key());
        keys.insert(sum, fees_key());
        let decode = |value: &Option<Value>| value.as_ref().map(Account::from_value).transpose();
        let accounts = read(&keys)?.iter().map(decode).collect::<Result<Vec<_>, _>>();
        let mut accounts = accounts.map_err(BodyFault::from)?;

        let mut burned = accounts[sum].unwrap_or_default();
        for ((place, it), places) in self.payments().zip(places) {
            let places = places.map(|at| at + usize::from(at >= sum));
            let (made, fee) = pay(self.rules.fees, it, &mut accounts, places)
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
