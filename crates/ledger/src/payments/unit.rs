//! How a list of records divides into the parts that apply whole or not at all.

use std::iter;

use crate::{Address, Transfer, TransferId};

/// Records of one sender that are signed, sent and applied together: a plain transfer, or a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unit<'a>(&'a [Transfer]);

impl<'a> Unit<'a> {
    /// The most records in one: 16 transfers, and the seals of 16 signers.
    pub const LONGEST: usize = 41;

    /// Records whose form has been checked.
    pub(crate) fn of(records: &'a [Transfer]) -> Self {
        Self(records)
    }

    /// Whether a record and the `next` are parts of one unit, in a list of units.
    #[inline]
    pub fn joins(record: &Transfer, next: &Transfer) -> bool {
        record.has_terms() || next.is_note()
    }

    /// The units of `records`, in order. It checks no form: [`Self::cut`] and [`units_signed`](crate::units_signed) do.
    pub fn all(records: &'a [Transfer]) -> impl Iterator<Item = Self> + Clone {
        records.chunk_by(Self::joins).map(Self)
    }

    fn is_between(records: &[Transfer], at: usize) -> bool {
        at == 0 || at >= records.len() || !Self::joins(&records[at - 1], &records[at])
    }

    /// The first units of `records` that have `most` records or fewer.
    pub fn within(records: &'a [Transfer], most: usize) -> &'a [Transfer] {
        let end = (0..=most.min(records.len())).rfind(|at| Self::is_between(records, *at));
        &records[..end.unwrap_or(0)]
    }

    /// `records` in batches that cut no unit. Each ends with the unit that brings it to `size` records.
    pub fn batches(
        mut records: &'a [Transfer],
        size: usize,
    ) -> impl Iterator<Item = &'a [Transfer]> {
        iter::from_fn(move || {
            let end = (size.max(1)..).find(|at| Self::is_between(records, *at))?;
            records.split_off(..end.min(records.len())).filter(|batch| !batch.is_empty())
        })
    }

    /// Whether it is one transfer with its own signature.
    pub fn is_plain(self) -> bool {
        matches!(self.0, [only] if only.is_plain())
    }

    /// The id by which a payer knows it. That of a bundle is its first seal's, which covers all terms.
    pub fn id(self) -> TransferId {
        self.0.get(self.payments().len()).unwrap_or(&self.0[0]).id()
    }

    /// Who pays.
    pub fn sender(self) -> Address {
        self.0[0].from
    }

    /// The first of the sender's nonces that it uses.
    pub fn nonce(self) -> u64 {
        self.0[0].nonce
    }

    /// All its records, which count against a block's limit.
    pub fn records(self) -> &'a [Transfer] {
        self.0
    }

    /// Those of its records that move money.
    pub fn payments(self) -> &'a [Transfer] {
        &self.0[..1 + self.0[1..].iter().take_while(|it| !it.is_note()).count()]
    }

    /// Its length in a block or a batch.
    pub fn encoded_size(self) -> usize {
        self.records().len() * Transfer::SIZE
    }
}
