//! The coming leader reads the accounts of waiting transfers before it builds its block.
//!
//! From the arrival of the parent until the *cut*, the moment at which the block's transfers are
//! chosen, the leader polls its mempool a few times and loads the keys that are new. The
//! syncer keeps those paths in memory. A transfer whose paths have not come by the cut is left to
//! the next leader, so a slow disk or a slow peer makes a block smaller, and hardly later.
//!
//! Each load is also a hint, on which the other validators load the same keys. The leader after
//! next does the same for the transfers of both coming blocks. So behind a backlog all validators
//! read a block ahead, and no leader has two blocks to read in the time of one.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use kestrel_consensus::{MAX_HINT_KEYS, Slot};
use kestrel_ledger::{Address, Block, Transfer};
use kestrel_mempool::Mempool;
use kestrel_trie::{Key, Position};
use kestrel_work::{blocking, finished};
use rand::seq::IndexedRandom;
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tracing::debug;

use crate::params::{CUT_GRACE, LEAST_LEAD, MOST_LEAD, OVERLAP_AFTER, POLL_INTERVAL};
use crate::state::State;

/// A batch is of use only once all of it is read, so it has no more keys than a core reads in
/// about 70 ms, for each core.
const BATCH_KEYS_A_CORE: usize = 2048;
/// How many loads may be under way at once.
const MOST_LOADS: usize = 3;
/// So many keys of a hint are compared with its block.
const SAMPLE: usize = 64;

/// Later than consensus waits for the parent of a coming turn.
const FAR_OFF: Duration = Duration::from_secs(10);

type Hints = UnboundedSender<Vec<Key>>;

/// The transfers that wait for a place in a child of the `pending` blocks.
pub struct Waiting {
    pub mempool: Mempool,
    pub pending: Vec<Arc<Block>>,
    /// How many of them are to be read.
    pub limit: usize,
}

impl Waiting {
    /// Twice as many as are to be read. Behind a backlog the order changes as more arrive, and what
    /// was read for an earlier poll or on another leader's hint can fill the block. It blocks.
    fn candidates(&self) -> Vec<Transfer> {
        self.mempool.candidates_after(&self.pending, 2 * self.limit)
    }
}

/// Reads what the leader of `view` has hinted. It stops if that view's block shows the hint to be
/// false, so that the block's own keys and the next turn have the disk and the link.
pub async fn on_hint(state: &State, view: u64, keys: Vec<Key>) {
    let (began, count, block) = (Instant::now(), keys.len(), state.keys_of(view));
    // The keys are in the leader's order, so a sample at fixed places could be all true.
    let sample: Vec<_> = keys.sample(&mut rand::rng(), SAMPLE).copied().collect();
    let refuted = async {
        if is_mostly_in(&sample, &block.await) {
            std::future::pending().await
        }
    };
    let is_false = tokio::select! {
        () = state.read_ahead(keys) => false,
        () = refuted => true,
    };
    debug!(keys = count, is_false, took = ?began.elapsed(), "read a hint");
}

/// Whether at least half of the `hinted` prefixes are those of `sorted` keys.
fn is_mostly_in(hinted: &[Key], sorted: &[Key]) -> bool {
    let is_in = |prefix: &&Key| !Position::of(prefix, u64::BITS as usize).select(sorted).is_empty();
    2 * hinted.iter().filter(is_in).count() >= hinted.len()
}

/// Reads ahead for a turn whose parent has yet to come. It ends by being dropped.
pub async fn before_parent(state: &Arc<State>, waiting: Waiting, hints: &Hints) {
    let cut = Instant::now() + FAR_OFF;
    read(state, waiting, hints, (cut, cut), std::future::ready(())).await;
}

/// Reads ahead until the slot's cut, and for as long after it as `parent` takes. Returns the result
/// of `parent`, and the last candidates, of which some may not have been read.
pub async fn until_cut<T>(
    state: &Arc<State>,
    waiting: Waiting,
    slot: &Slot,
    parent: impl Future<Output = T>,
) -> (T, Vec<Transfer>) {
    read(state, waiting, &slot.hints, (slot.cut.into(), slot.deadline.into()), parent).await
}

async fn read<T>(
    state: &Arc<State>,
    waiting: Waiting,
    hints: &Hints,
    (cut, mut deadline): (Instant, Instant),
    parent: impl Future<Output = T>,
) -> (T, Vec<Transfer>) {
    let (began, limit, waiting) = (Instant::now(), waiting.limit, Arc::new(waiting));
    let (mut polls, mut reading) = (Polls::until(cut), Reading::default());
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let batch = MAX_HINT_KEYS.min(cores * BATCH_KEYS_A_CORE);
    let (mut polling, mut loading) = (JoinSet::new(), JoinSet::new());
    let mut loads_began = HashMap::<_, Instant>::new();
    let (mut parent, mut executed) = (std::pin::pin!(parent), None);
    let (result, parent_took) = loop {
        // Behind a backlog a poll is dear, and finds nothing that could be read any sooner.
        let poll =
            polls.next(began).filter(|_| polling.is_empty() && reading.waiting.len() <= batch);
        let load =
            loads_began.values().max().map_or(Instant::now(), |newest| *newest + OVERLAP_AFTER);
        let may_load = !reading.waiting.is_empty()
            && loading.len() < MOST_LOADS
            && (load < deadline + CUT_GRACE / 2 || executed.is_none());
        let end = if loading.is_empty() && polling.is_empty() { cut } else { deadline + CUT_GRACE };
        tokio::select! {
            biased;
            result = &mut parent, if executed.is_none() => {
                // The loads have given way to the parent until now.
                deadline = deadline.max(Instant::now());
                executed = Some((result, began.elapsed()));
            }
            Some(Ok((load, ()))) = loading.join_next_with_id() => {
                polls.load_time = loads_began.remove(&load).map_or(Duration::ZERO, |at| at.elapsed());
            }
            Some(Ok(found)) = polling.join_next() => {
                let (state, hints) = (state.clone(), hints.clone());
                reading = blocking(move || reading.with(found, limit, |new| to_load(&state, &hints, new))).await;
                polls.poll_time = polls.last.map_or(Duration::ZERO, |last| last.elapsed());
            }
            () = until(poll.unwrap_or(cut)), if poll.is_some() => {
                polls.last = Some(Instant::now());
                let waiting = waiting.clone();
                polling.spawn_blocking(move || waiting.candidates());
            }
            () = until(load), if may_load => {
                let (Some(keys), state) = (reading.next_batch(batch), state.clone()) else { continue };
                let _ = hints.send(keys.clone());
                // It outlasts the turn, since what this block leaves is for the next.
                let load = tokio::spawn(async move { state.read_ahead(keys).await });
                let task = loading.spawn(finished(load));
                loads_began.insert(task.id(), Instant::now());
            }
            () = until(end), if executed.is_some() => {
                if let Some(executed) = executed {
                    break executed;
                }
            }
        }
    };
    let (keys, waiting, unfinished) = (reading.known.len(), reading.waiting.len(), loading.len());
    let (Polls { poll_time, load_time, .. }, took, late) = (polls, began.elapsed(), cut.elapsed());
    debug!(
        keys,
        waiting,
        unfinished,
        ?poll_time,
        ?load_time,
        ?parent_took,
        ?took,
        ?late,
        "read ahead"
    );
    (result, reading.candidates)
}

/// Those of the `new` keys that are not in memory. The others are hinted at once, for any validator
/// that missed the hint on which this one read them. It blocks.
fn to_load(state: &State, hints: &Hints, new: Vec<Key>) -> Vec<Key> {
    let Some(head) = state.head() else { return new };
    let lacking = state.syncer.to_read_ahead(&head, new.clone());
    let (to_load, held): (_, Vec<_>) =
        new.into_iter().partition(|key| lacking.binary_search(key).is_ok());
    held.chunks(MAX_HINT_KEYS).for_each(|keys| _ = hints.send(keys.to_vec()));
    to_load
}

/// Ready at once for a time that has come, which tokio's timer may not be.
async fn until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

/// When to poll the mempool. No I/O.
struct Polls {
    cut: Instant,
    last: Option<Instant>,
    /// How long the latest poll and the latest load took.
    poll_time: Duration,
    load_time: Duration,
}

impl Polls {
    fn until(cut: Instant) -> Self {
        Self { cut, last: None, poll_time: Duration::ZERO, load_time: Duration::ZERO }
    }

    /// Polls are evenly spaced from the `first` on, and the last leaves just enough time to load
    /// what it finds.
    fn next(&self, first: Instant) -> Option<Instant> {
        let Some(last) = self.last else { return Some(first) };
        let lead = (self.poll_time + self.load_time).clamp(LEAST_LEAD, MOST_LEAD);
        let left = self.cut.saturating_duration_since(last + lead);
        let polls = left.div_duration_f64(POLL_INTERVAL).ceil() as u32;
        (left >= POLL_INTERVAL / 4).then(|| last + left / polls)
    }
}

/// Which keys of the candidates are still to be loaded. No I/O.
#[derive(Default)]
struct Reading {
    /// As of the last poll.
    candidates: Vec<Transfer>,
    /// Every account that a candidate has named.
    known: HashSet<Address>,
    /// In the order of the candidates, so that the first transfers are the first to be ready.
    waiting: VecDeque<Key>,
}

impl Reading {
    /// Adds what `to_load` leaves of the new keys among the first `limit` of the `candidates`.
    fn with(
        mut self,
        candidates: Vec<Transfer>,
        limit: usize,
        to_load: impl FnOnce(Vec<Key>) -> Vec<Key>,
    ) -> Self {
        let named = candidates.iter().take(limit).flat_map(|transfer| [transfer.from, transfer.to]);
        let new = named.filter(|it| self.known.insert(*it)).map(|it| it.key()).collect();
        self.waiting.extend(to_load(new));
        Self { candidates, ..self }
    }

    /// The next keys to load. A backlog is divided into equal batches of at `most` keys.
    fn next_batch(&mut self, most: usize) -> Option<Vec<Key>> {
        let size = self.waiting.len().checked_div(self.waiting.len().div_ceil(most))?;
        Some(self.waiting.drain(..size).collect())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::ChainId;
    use kestrel_ledger::testing::account_key;

    use super::*;

    /// In milliseconds, the polls of a turn whose cut is 700 ms away.
    fn polls(load_millis: u64) -> Vec<u128> {
        let (start, load_time) = (Instant::now(), Duration::from_millis(load_millis));
        let mut polls = Polls { load_time, ..Polls::until(start + Duration::from_millis(700)) };
        let next = || {
            polls.last = Some(polls.next(start)?);
            polls.last.map(|at| (at - start).as_millis())
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn the_last_poll_is_as_late_as_its_load_allows() {
        assert_eq!(polls(0), [0, 228, 456, 685]);
        assert_eq!(polls(100), [0, 200, 400, 600]);
        assert_eq!(polls(900), [0, 183, 366, 550]);
    }

    #[test]
    fn a_hint_is_false_if_most_of_its_prefixes_are_not_the_blocks() {
        let mut block: Vec<_> = (0..3).map(|n| Key::of(&[n])).collect();
        block.sort_unstable();
        let hinted = [0, 1, 7, 8, 9].map(|n| Position::of(&Key::of(&[n]), 64).first_key());
        assert!(is_mostly_in(&hinted[..4], &block) && !is_mostly_in(&hinted, &block));
    }

    #[test]
    fn each_key_is_loaded_once_and_the_first_transfers_go_first() {
        let paid = account_key(0).transfer(&ChainId([0; 32]), Address([0; 32]), 1, 0);
        let pay = |n: u32| Transfer { to: Address(Key::of(&n.to_be_bytes()).0), ..paid };
        let transfers: Vec<_> = (0..10_000).map(pay).collect();

        let mut reading = Reading::default().with(transfers.clone(), 99, |new| new);
        assert_eq!(reading.next_batch(8192).map(|keys| keys.len()), Some(100));
        let mut reading = reading.with(transfers.clone(), 10_000, |new| new);
        let batches: Vec<_> = std::iter::from_fn(|| reading.next_batch(8192)).collect();
        assert_eq!(batches.iter().map(Vec::len).collect::<Vec<_>>(), [4950, 4951]);
        assert_eq!(batches[0][0], transfers[99].to.key());
    }
}
