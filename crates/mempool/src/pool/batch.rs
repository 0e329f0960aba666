//! Lists of whole units. They hold records, so their length is what room and credit count.

use kestrel_ledger::{Transfer, TransferId, Unit};

/// A record with the id of its unit, which is hashed once and outside the lock.
pub(crate) type Identified = (TransferId, Transfer);

pub(crate) fn identify(records: &[Transfer]) -> Vec<Identified> {
    let mut batch = Vec::with_capacity(records.len());
    for (id, unit) in Unit::all(records).map(|unit| (unit.id(), unit)) {
        batch.extend(unit.records().iter().map(|it| (id, *it)));
    }
    batch
}

pub(crate) fn units(batch: &[Identified]) -> impl Iterator<Item = &[Identified]> {
    batch.chunk_by(|one, next| Unit::joins(&one.1, &next.1))
}

pub(crate) fn records(batch: &[Identified]) -> impl Iterator<Item = &Transfer> {
    batch.iter().map(|(_, record)| record)
}

/// The units of `batch` that are to be kept.
pub(crate) fn only(
    batch: &[Identified],
    mut keep: impl FnMut(&[Identified]) -> bool,
) -> Vec<Identified> {
    let mut kept = Vec::with_capacity(batch.len());
    units(batch).filter(|unit| keep(unit)).for_each(|unit| kept.extend_from_slice(unit));
    kept
}

/// The last nonce that a unit's records use.
pub(crate) fn last_nonce<'a>(unit: impl IntoIterator<Item = &'a Transfer>) -> u64 {
    unit.into_iter().take_while(|it| !it.is_note()).last().map_or(0, |it| it.nonce)
}
