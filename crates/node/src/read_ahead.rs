//! The coming leader reads the accounts of waiting transfers before it builds its block.
//!
//! From the arrival of the parent until the *cut*, the moment at which the block's transfers are
//! chosen, the leader looks into its mempool a few times and loads the keys that are new. The
//! syncer keeps those paths in memory. A transfer whose paths have not come by the cut is left to
//! the next leader, so a slow disk or a slow peer makes a block smaller, and not later.
//!
//! Each load is also a hint, on which the other validators load the same keys. The leader after
//! next begins in the same way but sends no hints, so that a backlog can fill its block.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use kestrel_consensus::{MAX_HINT_KEYS, Slot};
use kestrel_ledger::{Address, Transfer};
use kestrel_trie::Key;
use kestrel_work::blocking;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::debug;

use crate::state::State;

/// Loads that share the cores all end late. So the next begins only when the one before has ended,
/// or has lasted so long that it is probably waiting for a disk or a peer.
const OVERLAP_AFTER: Duration = Duration::from_millis(120);
const MOST_LOADS: usize = 3;
/// The longest time between two looks into the mempool.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The least time that is left for the last load.
const LEAST_LEAD: Duration = Duration::from_millis(15);

/// Looks into the mempool. It blocks.
pub trait Candidates: Fn() -> Vec<Transfer> + Clone + Send + 'static {}
impl<F: Fn() -> Vec<Transfer> + Clone + Send + 'static> Candidates for F {}

/// Reads ahead for `candidates` until it is dropped.
pub async fn before_parent(state: &State, candidates: impl Candidates) {
    let mut reading = Reading::default();
    loop {
        let candidates = candidates.clone();
        reading = blocking(move || reading.with(candidates())).await;
        while let Some((_, keys)) = reading.next_batch() {
            state.read_ahead(keys).await;
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Reads ahead for `candidates` until the slot's cut, and for as long after it as `parent` takes.
/// Returns the result of `parent`, and the candidates that have been read.
pub async fn until_cut<T>(
    state: &Arc<State>,
    slot: &Slot,
    candidates: impl Candidates,
    parent: impl Future<Output = T>,
) -> (T, Vec<Transfer>) {
    let (began, cut) = (Instant::now(), Instant::from(slot.cut));
    let mut looks = Looks::until(cut);
    let (mut reading, mut looking, mut loads) =
        (Reading::default(), JoinSet::new(), JoinSet::new());
    let (mut parent, mut executed) = (std::pin::pin!(parent), None);
    let (result, parent_took) = loop {
        let look = looks.next(began).filter(|_| looking.is_empty());
        let load = reading.next_load(began);
        let end = if reading.is_done() && looking.is_empty() { cut } else { slot.deadline.into() };
        tokio::select! {
            biased;
            result = &mut parent, if executed.is_none() => executed = Some((result, began.elapsed())),
            Some(Ok(batch)) = loads.join_next() => looks.load_time = reading.loaded(batch),
            Some(Ok(found)) = looking.join_next() => {
                reading = blocking(move || reading.with(found)).await;
                looks.look_time = looks.last.map_or(Duration::ZERO, |last| last.elapsed());
            }
            () = sleep_until(look.unwrap_or(cut)), if look.is_some() => {
                looks.last = Some(Instant::now());
                looking.spawn_blocking(candidates.clone());
            }
            () = sleep_until(load.unwrap_or(cut)), if load.is_some() => {
                let (Some((batch, keys)), state) = (reading.next_batch(), state.clone()) else { continue };
                let _ = slot.hints.send(keys.clone());
                reading.loading.insert(batch, Instant::now());
                loads.spawn(async move {
                    state.read_ahead(keys).await;
                    batch
                });
            }
            () = sleep_until(end), if executed.is_some() => {
                if let Some(executed) = executed {
                    break executed;
                }
            }
        }
    };
    drop(loads);
    let (keys, read, Looks { look_time, load_time, .. }) =
        (reading.keys.len(), reading.read(), looks);
    debug!(keys, read, ?look_time, ?load_time, ?parent_took, took = ?began.elapsed(), "read ahead");
    (result, blocking(move || reading.into_read()).await)
}

/// When to look into the mempool. No I/O.
struct Looks {
    cut: Instant,
    last: Option<Instant>,
    /// How long the latest look and the latest load took.
    look_time: Duration,
    load_time: Duration,
}

impl Looks {
    fn until(cut: Instant) -> Self {
        Self { cut, last: None, look_time: Duration::ZERO, load_time: Duration::ZERO }
    }

    /// Looks are evenly spaced from the `first` on, and the last leaves just enough time to load
    /// what it finds.
    fn next(&self, first: Instant) -> Option<Instant> {
        let Some(last) = self.last else { return Some(first) };
        let lead = LEAST_LEAD + (self.look_time + self.load_time) * 3 / 2;
        let left = self.cut.saturating_duration_since(last + lead);
        let looks = left.div_duration_f64(LOOK_EVERY).ceil() as u32;
        (left >= LOOK_EVERY / 4).then(|| last + left / looks)
    }
}

/// Which keys of the candidates have been loaded. No I/O.
#[derive(Default)]
struct Reading {
    /// As of the last look.
    candidates: Vec<Transfer>,
    /// Those of every account that a candidate has named. They are in the order of the candidates,
    /// so that the first transfers are the first to be ready.
    keys: Vec<Key>,
    /// Where each account stands in `keys`.
    places: HashMap<Address, usize>,
    /// So many keys have been given out in batches.
    taken: usize,
    /// The batches that are being loaded, by the place of their first key, and when each began.
    loading: BTreeMap<usize, Instant>,
}

impl Reading {
    fn with(mut self, candidates: Vec<Transfer>) -> Self {
        for address in candidates.iter().flat_map(|transfer| [transfer.from, transfer.to]) {
            self.places.entry(address).or_insert_with(|| {
                self.keys.push(address.key());
                self.keys.len() - 1
            });
        }
        Self { candidates, ..self }
    }

    /// When the next batch may be loaded, if there is one. `past` stands for at once.
    fn next_load(&self, past: Instant) -> Option<Instant> {
        let after_newest = self.loading.values().last().map(|began| *began + OVERLAP_AFTER);
        let may_begin = self.taken < self.keys.len() && self.loading.len() < MOST_LOADS;
        may_begin.then(|| after_newest.unwrap_or(past))
    }

    /// The next keys to load, with the place of the first. A backlog is divided into equal batches.
    fn next_batch(&mut self) -> Option<(usize, Vec<Key>)> {
        let (first, left) = (self.taken, self.keys.len() - self.taken);
        self.taken += left.checked_div(left.div_ceil(MAX_HINT_KEYS))?;
        Some((first, self.keys[first..self.taken].to_vec()))
    }

    /// Returns how long the batch took.
    fn loaded(&mut self, batch: usize) -> Duration {
        self.loading.remove(&batch).map_or(Duration::ZERO, |began| began.elapsed())
    }

    /// How many of the first keys have been loaded.
    fn read(&self) -> usize {
        self.loading.keys().next().copied().unwrap_or(self.taken)
    }

    fn is_done(&self) -> bool {
        self.read() == self.keys.len()
    }

    /// The candidates whose two accounts have been loaded.
    fn into_read(mut self) -> Vec<Transfer> {
        let read = self.read();
        if !self.is_done() {
            self.candidates.retain(|it| self.places[&it.from].max(self.places[&it.to]) < read);
        }
        self.candidates
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::ChainId;
    use kestrel_ledger::testing::account_key;

    use super::*;

    /// In milliseconds, the looks of a turn whose cut is 700 ms away.
    fn looks(load_millis: u64) -> Vec<u128> {
        let (start, load_time) = (Instant::now(), Duration::from_millis(load_millis));
        let mut looks = Looks { load_time, ..Looks::until(start + Duration::from_millis(700)) };
        let next = || {
            looks.last = Some(looks.next(start)?);
            looks.last.map(|at| (at - start).as_millis())
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn the_last_look_is_as_late_as_its_load_allows() {
        assert_eq!(looks(0), [0, 228, 456, 685]);
        assert_eq!(looks(190), [0, 200, 400]);
        assert_eq!(looks(900), [0]);
    }

    #[test]
    fn each_key_is_loaded_once_and_only_transfers_that_were_read_are_proposed() {
        let paid = account_key(0).transfer(&ChainId([0; 32]), Address([0; 32]), 1, 0);
        let pay = |n: u32| Transfer { to: Address(Key::of(&n.to_be_bytes()).0), ..paid };
        let transfers: Vec<_> = (0..10_000).map(pay).collect();

        let mut reading = Reading::default().with(transfers[..99].to_vec());
        assert_eq!(reading.next_batch().map(|(_, keys)| keys.len()), Some(100));
        let mut reading = reading.with(transfers.clone());
        let batches: Vec<_> = std::iter::from_fn(|| reading.next_batch()).collect();
        let sizes: Vec<_> = batches.iter().map(|(first, keys)| (*first, keys.len())).collect();
        assert_eq!(sizes, [(100, 4950), (5050, 4951)]);

        reading.loading.insert(5050, Instant::now());
        assert_eq!(reading.into_read(), transfers[..5049]);
    }
}
