//! Turns a chain's first accounts into a state root or a store, in bounded memory.
//!
//! The trie wants leaves in key order. Keys are hashes, so dealing them into 256 temporary files by
//! their first byte gives equal shares, and only one share at a time is sorted in memory.

mod file;

use std::{
    fs::File,
    io::{BufWriter, Read, Seek, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_ledger::{Account, Address, Population};
use kestrel_store::Store;
use kestrel_trie::{Hash, Key, Leaf, stream};
use rayon::prelude::*;

use crate::table::Control;

/// An address or a key, then a big-endian balance.
type Record = [u8; RECORD];
const RECORD: usize = 40;

/// Accounts whose supply fits 64 bits, dealt into files that vanish when closed.
pub struct Accounts {
    shares: Vec<BufWriter<File>>,
    count: u64,
    empty: u64,
    supply: u64,
    /// The file that they came from, if it can be read again.
    source: Option<(PathBuf, Control)>,
}

#[derive(Debug, thiserror::Error)]
#[error("the address whose SHA-256 is {} is listed twice", hex::encode(self.0.0))]
struct ListedTwice(Key);

impl Accounts {
    /// Reads an accounts file, in any order. `scratch` needs room for 40 bytes an account.
    pub fn read(path: &Path, scratch: &Path) -> Result<Self> {
        Self::read_checked(path, scratch, Control { total: None, is_binding: false }, |_, _| Ok(()))
    }

    /// The same for a chain that is being founded, whose money must not start where anyone can take it.
    pub fn read_to_found(path: &Path, total: Option<u64>, scratch: &Path) -> Result<Self> {
        Self::read_checked(
            path,
            scratch,
            Control { total, is_binding: true },
            |address, balance| {
                ensure!(
                    balance == 0 || !address.is_anyones(),
                    "anyone can spend from {}, without a key: leave it out",
                    address.to_hex()
                );
                Ok(())
            },
        )
    }

    fn read_checked(
        path: &Path,
        scratch: &Path,
        control: Control,
        check: impl Fn(Address, u64) -> Result<()>,
    ) -> Result<Self> {
        let mut accounts = Self::new(scratch)?;
        file::read(path, control, |address, balance| {
            check(address, balance).and_then(|()| accounts.push(address.key(), balance))
        })
        .with_context(|| format!("cannot take the accounts from {}", path.display()))?;
        Ok(Self { source: path.is_file().then(|| (path.into(), control)), ..accounts })
    }

    /// Works out a test network's accounts, on all cores.
    pub fn derive(population: &Population, scratch: &Path) -> Result<Self> {
        const BATCH: u64 = 1 << 18;
        let mut accounts = Self::new(scratch)?;
        for start in (0..population.accounts).step_by(BATCH as usize) {
            let batch = start..population.accounts.min(start + BATCH);
            let keys: Vec<Key> =
                batch.into_par_iter().map(|index| population.address(index).key()).collect();
            keys.into_iter().try_for_each(|key| accounts.push(key, population.balance))?;
        }
        Ok(accounts)
    }

    fn new(scratch: &Path) -> Result<Self> {
        let shares = (0..=u8::MAX)
            .map(|_| Ok(BufWriter::with_capacity(1 << 16, tempfile::tempfile_in(scratch)?)))
            .collect::<Result<_>>()
            .with_context(|| format!("cannot write in {}", scratch.display()))?;
        Ok(Self { shares, count: 0, empty: 0, supply: 0, source: None })
    }

    fn push(&mut self, key: Key, balance: u64) -> Result<()> {
        self.supply =
            self.supply.checked_add(balance).context("the balances add up to more than 64 bits")?;
        self.count += 1;
        self.empty += u64::from(balance == 0);
        let share = &mut self.shares[usize::from(key.0[0])];
        share.write_all(&key.0)?;
        Ok(share.write_all(&balance.to_be_bytes())?)
    }

    /// The sum of the balances.
    pub fn supply(&self) -> u64 {
        self.supply
    }

    /// How many have a balance of 0.
    pub fn empty(&self) -> u64 {
        self.empty
    }

    /// One line by which an operator can tell that the file was read as it was meant.
    pub fn totals(&self) -> String {
        format!("{} accounts, with a supply of {}", self.count, self.supply)
    }

    /// The state root. Nothing is stored.
    pub fn root(self) -> Result<Hash> {
        self.feed(|leaves| Ok(stream::root(leaves)?))
    }

    /// Writes a new store whose height 0 is these accounts, and returns its root.
    pub fn store(self, path: &Path, config: kestrel_store::Config) -> Result<Hash> {
        let store = Store::open(path, config)?;
        self.feed(|leaves| Ok(store.load(leaves)?.root()))
    }

    /// A share that cannot be read ends the leaves early, and its error replaces the result.
    fn feed(
        self,
        consume: impl FnOnce(&mut dyn Iterator<Item = Leaf>) -> Result<Hash>,
    ) -> Result<Hash> {
        ensure!(self.supply > 0, "the accounts hold no money, and a chain can never mint any");
        let mut failure = None;
        let shares = self.shares.into_iter().map(sorted);
        let records = shares.map_while(|share| share.map_err(|error| failure = Some(error)).ok());
        let root = consume(&mut records.flatten().map(|record| {
            let (key, balance) = split(&record);
            Leaf { key: Key(key), value: Account { balance, nonce: 0 }.to_value() }
        }));
        let Some(failure) = failure else { return root };
        if let (Some(ListedTwice(key)), Some((path, control))) =
            (failure.downcast_ref(), self.source)
        {
            name_second_record(&path, control, key)?;
        }
        Err(failure)
    }
}

/// Only keys are sorted, so the address and its line are looked up afterwards.
fn name_second_record(path: &Path, control: Control, key: &Key) -> Result<()> {
    let mut count = 0;
    file::read(path, control, |address, _| {
        count += u32::from(address.key() == *key);
        ensure!(count < 2, "{} is listed twice: keep one of its records", address.to_hex());
        Ok(())
    })
}

fn sorted(share: BufWriter<File>) -> Result<Vec<Record>> {
    let mut file = share.into_inner()?;
    let mut records = vec![[0; RECORD]; usize::try_from(file.stream_position()?)? / RECORD];
    file.rewind()?;
    file.read_exact(records.as_flattened_mut())?;
    records.par_sort_unstable_by_key(|record| Key(split(record).0));
    if let Some(pair) = records.windows(2).find(|pair| split(&pair[0]).0 == split(&pair[1]).0) {
        bail!(ListedTwice(Key(split(&pair[0]).0)));
    }
    Ok(records)
}

fn split(record: &Record) -> ([u8; 32], u64) {
    (record.as_chunks().0[0], u64::from_be_bytes(record.as_chunks().0[4]))
}
