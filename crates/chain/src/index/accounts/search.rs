//! Reads the payments of one address: the runs say where they are, and the archive has their records.

use std::{cell::OnceCell, io, mem::take, ops::RangeInclusive, sync::Arc, time::Instant};

use kestrel_ledger::{Address, ChainId, Digest, Group, Receipt, Transfer, Wire};

use super::{
    run::{Outline, POSITION_BITS, Run, first_entry},
    runs::Runs,
    section::intact,
};
use crate::{
    demand::wait_for, demanded::Asker, error::Absent, params::DEMAND_PATIENCE, record::Record,
    shared::Shared,
};

/// One search looks into so many runs at most, and reads so many records of addresses with an equal hash.
const MAX_RUNS: usize = 512;
const MAX_STRANGERS: usize = 64;

/// Which payments are wanted. A *position* is a height times 65,536, plus a place.
#[derive(Clone, Debug)]
pub struct Wanted {
    /// Those to or from this address.
    pub address: Address,
    /// From the height 1 on.
    pub positions: RangeInclusive<u64>,
    /// Whether the newest come first.
    pub is_descending: bool,
    /// At least 1.
    pub limit: usize,
    /// The chain's id, if receipts are wanted.
    pub receipts: Option<ChainId>,
}

/// A payment in a final block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    /// Its block.
    pub height: u64,
    /// Among that block's records.
    pub place: u16,
    /// That block's.
    pub timestamp: u64,
    /// The record.
    pub transfer: Transfer,
    /// If the block shows it.
    pub made_account: Option<bool>,
}

/// The first of the payments that were wanted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rows {
    /// In the order that was asked for.
    pub rows: Vec<Row>,
    /// If they are wanted, those of the rows whose blocks have a trailer.
    pub receipts: Vec<Receipt>,
    /// The positions that have no others. They begin at the end that was asked for, and have no gap.
    pub searched: RangeInclusive<u64>,
}

/// A group of records that has the hash which the index keeps.
struct Read {
    height: u64,
    number: usize,
    block: Outline,
    bits: [u8; 8],
    records: Vec<Transfer>,
    /// Those of all the block's groups, if it is to give receipts.
    hashes: Option<Vec<Digest>>,
}

pub(super) struct Search<'a> {
    shared: &'a Arc<Shared>,
    wanted: Wanted,
    /// The positions that are still to be searched.
    rest: RangeInclusive<u64>,
    rows: Vec<Row>,
    receipts: Vec<Receipt>,
    strangers: usize,
    last: Option<Read>,
    /// When it first needed a whole block.
    began_to_fetch: OnceCell<Instant>,
    pub damaged: Option<Arc<Run>>,
}

impl<'a> Search<'a> {
    pub fn new(shared: &'a Arc<Shared>, wanted: Wanted) -> Self {
        let (rest, rows, receipts) = (wanted.positions.clone(), Vec::new(), Vec::new());
        let (last, began_to_fetch, damaged) = Default::default();
        Self { shared, wanted, rest, rows, receipts, strangers: 0, last, began_to_fetch, damaged }
    }

    /// It ends before a block that the index or the archive lacks, and fails if that is the first. Blocks on the disk.
    pub fn run(&mut self, runs: &Runs) -> Result<Rows, Absent> {
        let ending = self
            .walk(runs)
            .map_err(|it| if self.is_at_a_lost_block() { Absent::Dropped } else { it });
        let (low, high) = self.wanted.positions.clone().into_inner();
        let searched = match self.wanted.is_descending {
            true => self.rest.end() + 1..=high,
            false => low..=self.rest.start() - 1,
        };
        ending.or_else(|absent| if searched.is_empty() { Err(absent) } else { Ok(()) })?;
        Ok(Rows { rows: take(&mut self.rows), receipts: take(&mut self.receipts), searched })
    }

    fn walk(&mut self, runs: &Runs) -> Result<(), Absent> {
        let floor = self.shared.floor();
        for _ in 0..MAX_RUNS {
            if self.rest.is_empty() || self.is_full() {
                break;
            }
            let (low, high) = self.rest.clone().into_inner();
            let height = self.next_height();
            if height < floor {
                return Err(Absent::Dropped);
            }
            let run = runs.at(height).ok_or(Absent::NotYet)?;
            let (first, last) = run.heights().into_inner();
            let within = low.max(first.max(floor) << 16)..=high.min(last << 16 | 0xffff);
            self.search(run, within).unwrap_or_else(|_| {
                self.damaged = Some(run.clone());
                Err(Absent::NotYet)
            })?;
        }
        Ok(())
    }

    fn next_height(&self) -> u64 {
        *if self.wanted.is_descending { self.rest.end() } else { self.rest.start() } >> 16
    }

    /// Whether the operator has declared the next block lost, and it has not turned up.
    fn is_at_a_lost_block(&self) -> bool {
        let (shared, height) = (self.shared, self.next_height());
        let is_declared = shared.copies.declared_lost.lock().contains(&height);
        is_declared && !shared.archive.blocks.inventory().holds(height)
    }

    fn is_full(&self) -> bool {
        self.rows.len() >= self.wanted.limit || self.strangers >= MAX_STRANGERS
    }

    /// The outer error is damage to the run.
    fn search(&mut self, run: &Run, within: RangeInclusive<u64>) -> io::Result<Result<(), Absent>> {
        let Wanted { address, is_descending, .. } = self.wanted;
        let (base, (low, high)) = (first_entry(&run.salt(), &address), within.into_inner());
        for entry in run.entries(base | u128::from(low)..=base | u128::from(high), is_descending)? {
            let position = (entry? % (1 << POSITION_BITS)) as u64;
            self.pass(if is_descending { position + 1 } else { position - 1 });
            if self.is_full() {
                return Ok(Ok(()));
            }
            match self.row(run, position >> 16, position as u16)? {
                Ok(row) if [row.transfer.from, row.transfer.to].contains(&address) => {
                    self.receipts.extend(self.receipt(row.place));
                    self.rows.push(row)
                }
                Ok(_) => self.strangers += 1,
                Err(absent) => return Ok(Err(absent)),
            }
            self.pass(position);
        }
        self.pass(if is_descending { low } else { high });
        Ok(Ok(()))
    }

    /// Notes that all up to and with `position` is searched.
    fn pass(&mut self, position: u64) {
        self.rest = match self.wanted.is_descending {
            true => *self.rest.start()..=position - 1,
            false => position + 1..=*self.rest.end(),
        };
    }

    fn row(&mut self, run: &Run, height: u64, place: u16) -> io::Result<Result<Row, Absent>> {
        let (number, at) = (usize::from(place) / Group::SIZE, usize::from(place));
        let read = match self.last.take().filter(|it| (it.height, it.number) == (height, number)) {
            Some(read) => read,
            None => match self.read(run, height, number)? {
                Ok(read) => read,
                Err(absent) => return Ok(Err(absent)),
            },
        };
        let Read { block, bits, records, .. } = self.last.insert(read);
        let transfer = *records.get(at % Group::SIZE).ok_or(io::ErrorKind::InvalidData)?;
        let made = Group { number, records, bits: *bits }.made_account(at);
        let made_account = (block.all_records > block.records).then_some(made);
        Ok(Ok(Row { height, place, timestamp: block.timestamp, transfer, made_account }))
    }

    /// For a record of the group that was read last.
    fn receipt(&self, place: u16) -> Option<Receipt> {
        let Read { height, number, block, bits, records, hashes } = self.last.as_ref()?;
        let (named, group) = (
            (self.wanted.receipts?, *height, block.timestamp),
            Group { number: *number, records, bits: *bits },
        );
        Some(Receipt::new(named, block.records as u16, place, group, hashes.clone()?))
    }

    /// A page may name a thousand blocks that are not on the disk, so it ends early.
    fn whole_block(&self, height: u64) -> Result<Record, Absent> {
        let (shared, began) = (self.shared.clone(), self.began_to_fetch.get_or_init(Instant::now));
        let demand = async move { shared.demand(height, Asker::Client).await };
        let has_time = began.elapsed() < DEMAND_PATIENCE / 5;
        has_time.then(|| wait_for(demand)).flatten().unwrap_or(Err(Absent::NotYet))
    }

    /// Reads only the group's own 9 KB if those are sound. Otherwise the archive judges the whole block.
    fn read(&self, run: &Run, height: u64, number: usize) -> io::Result<Result<Read, Absent>> {
        let block = run.outline(height)?;
        let (hash, bits) = run.group(&block, number)?;
        let places = number * Group::SIZE..block.records.min((number + 1) * Group::SIZE);
        intact(!places.is_empty())?;
        let fits = |records: &Vec<Transfer>| Group { number, records, bits }.hash() == hash;
        let [back, length] =
            [block.all_records - places.start, places.len()].map(|it| it * Transfer::SIZE);
        let part = self.shared.archive.blocks.unchecked_part(height, back, length);
        let decode = |bytes: Vec<u8>| {
            bytes.chunks(Transfer::SIZE).map(|it| Transfer::from_bytes(it).ok()).collect()
        };
        let records = match part.and_then(decode).filter(fits) {
            Some(records) => records,
            None => match self.whole_block(height) {
                Ok(whole) => {
                    let records = whole.block.records().get(places).map(Vec::from);
                    records.filter(fits).ok_or(io::ErrorKind::InvalidData)?
                }
                Err(absent) => return Ok(Err(absent)),
            },
        };
        let has_receipts = self.wanted.receipts.is_some() && block.all_records > block.records;
        let hashes = has_receipts.then(|| run.group_hashes(&block)).transpose()?;
        Ok(Ok(Read { height, number, block, bits, records, hashes }))
    }
}
