//! How a list of records divides into the parts that apply whole or not at all.

use std::{iter, slice};

use crate::{Address, Transfer, TransferId};

/// Records of one sender that are signed, sent and applied together. Under protocols 1 and 2 that is one transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unit<'a>(&'a [Transfer]);

impl<'a> Unit<'a> {
    /// Records whose form has been checked.
    pub(crate) fn of(records: &'a [Transfer]) -> Self {
        Self(records)
    }

    /// The units of `records` under protocols 1 and 2, in order. Protocol 3 has [`Self::cut`].
    pub fn all(records: &'a [Transfer]) -> impl Iterator<Item = Self> {
        records.iter().map(slice::from_ref).map(Self)
    }

    /// `records` in batches that cut no unit. Each ends with the unit that brings it to `size` records.
    pub fn batches(
        mut records: &'a [Transfer],
        size: usize,
    ) -> impl Iterator<Item = &'a [Transfer]> {
        iter::from_fn(move || {
            let (mut units, mut length) = (Self::all(records), 0);
            while let Some(unit) = units.next().filter(|_| length < size.max(1)) {
                length += unit.records().len();
            }
            records.split_off(..length).filter(|batch| !batch.is_empty())
        })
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
