//! The coming leader reads the accounts of waiting transfers before it builds its block.
//!
//! From the arrival of the parent until the *cut*, the moment at which the block's transfers are
//! chosen, the leader looks into its mempool a few times and loads the keys that are new. The
//! syncer keeps those paths in memory. A transfer whose paths have not come by the cut is left to
//! the next leader, so a slow disk or a slow peer makes a block smaller, and not later.
//!
//! Each load is also a hint, on which the other validators load the same keys.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kestrel_consensus::{MAX_HINT_KEYS, Slot};
use kestrel_ledger::{Address, Transfer};
use kestrel_trie::Key;
use kestrel_work::blocking;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tracing::debug;

use crate::state::State;

/// So many loads run at once, which keeps a disk or a link busy while one of them is being hashed.
const LOADS: usize = 3;
/// The longest time between two looks into the mempool.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The least time that is left for the last load.
const LEAST_LEAD: Duration = Duration::from_millis(15);

/// Reads ahead for the transfers that `candidates` gives, until the slot's cut and for as long
/// after it as `parent` takes. Returns the result of `parent`, and the last candidates.
pub async fn until_cut<T>(
    state: &Arc<State>,
    slot: &Slot,
    candidates: impl Fn() -> Vec<Transfer> + Clone + Send + 'static,
    parent: impl Future<Output = T>,
) -> (T, Vec<Transfer>) {
    let (began, cut) = (Instant::now(), Instant::from(slot.cut));
    let mut looks = Looks { cut, last: None, load_time: Duration::ZERO };
    let (mut reading, mut loads) = (Reading::default(), JoinSet::new());
    let (mut parent, mut executed) = (std::pin::pin!(parent), None);
    let (result, parent_took) = loop {
        while loads.len() < LOADS
            && let Some(keys) = reading.next_batch()
        {
            let _ = slot.hints.send(keys.clone());
            let (state, began) = (state.clone(), Instant::now());
            loads.spawn(async move {
                state.read_ahead(&keys).await;
                began.elapsed()
            });
        }
        let look = looks.next(began);
        let end = if loads.is_empty() { cut } else { slot.deadline.into() };
        tokio::select! {
            biased;
            Some(Ok(took)) = loads.join_next() => looks.load_time = took,
            result = &mut parent, if executed.is_none() => executed = Some((result, began.elapsed())),
            () = sleep_until(look.unwrap_or(cut)), if look.is_some() => {
                looks.last = Some(Instant::now());
                let candidates = candidates.clone();
                reading = blocking(move || reading.with(candidates())).await;
            }
            () = sleep_until(end), if executed.is_some() && look.is_none() => {
                if let Some(executed) = executed {
                    break executed;
                }
            }
        }
    };
    let (keys, unfinished, last_load) = (reading.known.len(), loads.len(), looks.load_time);
    debug!(keys, unfinished, ?last_load, ?parent_took, took = ?began.elapsed(), "read ahead");
    (result, reading.candidates)
}

/// When to look into the mempool. No I/O.
struct Looks {
    cut: Instant,
    last: Option<Instant>,
    /// How long the latest load took.
    load_time: Duration,
}

impl Looks {
    /// Looks are evenly spaced from the `first` on, and the last leaves just enough time to load
    /// what it finds.
    fn next(&self, first: Instant) -> Option<Instant> {
        let Some(last) = self.last else { return Some(first) };
        let lead = LEAST_LEAD + self.load_time * 3 / 2;
        let left = self.cut.saturating_duration_since(last + lead);
        let looks = left.div_duration_f64(LOOK_EVERY).ceil() as u32;
        (left >= LOOK_EVERY / 4).then(|| last + left / looks)
    }
}

/// Which keys of the candidates are still to be loaded. No I/O.
#[derive(Default)]
struct Reading {
    /// As of the last look.
    candidates: Vec<Transfer>,
    /// Every account that a candidate has named.
    known: HashSet<Address>,
    /// In the order of the candidates, so that the first transfers are the first to be ready.
    waiting: VecDeque<Key>,
}

impl Reading {
    fn with(mut self, candidates: Vec<Transfer>) -> Self {
        let named = candidates.iter().flat_map(|transfer| [transfer.from, transfer.to]);
        self.waiting.extend(named.filter(|it| self.known.insert(*it)).map(|it| it.key()));
        Self { candidates, ..self }
    }

    /// The next keys to load, sorted. A backlog is divided into equal batches, so that the cut
    /// finds some of them ready.
    fn next_batch(&mut self) -> Option<Vec<Key>> {
        let size = self.waiting.len().checked_div(self.waiting.len().div_ceil(MAX_HINT_KEYS))?;
        let mut batch: Vec<_> = self.waiting.drain(..size).collect();
        batch.sort_unstable();
        Some(batch)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::account_key;
    use kestrel_ledger::{ChainId, keys};

    use super::*;

    /// In milliseconds, the looks of a turn whose cut is 700 ms away.
    fn looks(load_millis: u64) -> Vec<u128> {
        let (start, load_time) = (Instant::now(), Duration::from_millis(load_millis));
        let mut looks = Looks { cut: start + Duration::from_millis(700), last: None, load_time };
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
    fn each_key_is_loaded_once_and_the_first_transfers_go_first() {
        let paid = account_key(0).transfer(&ChainId([0; 32]), Address([0; 32]), 1, 0);
        let pay = |n: u32| Transfer { to: Address(Key::of(&n.to_be_bytes()).0), ..paid };
        let transfers: Vec<_> = (0..10_000).map(pay).collect();

        let mut reading = Reading::default().with(transfers[..99].to_vec());
        assert_eq!(reading.next_batch(), Some(keys(&transfers[..99])));
        let mut reading = reading.with(transfers.clone());
        let batches: Vec<_> = std::iter::from_fn(|| reading.next_batch()).collect();
        assert_eq!(batches.iter().map(Vec::len).collect::<Vec<_>>(), [4950, 4951]);
        assert!(batches[0].contains(&transfers[99].to.key()));
    }
}
