//! A last round, for holes whose blocks were too many for the search. It trades memory for passes.
//!
//! It follows only the holes' accounts, and finds their fees in further passes ([`Payees`]). A hole that
//! is too large even so is cut into *parts* that fit. Each part gives a hash for every guess at what its stale
//! accounts lack, and those of the right guess combine to the hole's hash.
//!
//! It holds no version of the state while it reads. A hole that changes meanwhile is not worked out.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use kestrel_ledger::{Fees, Transfer};
use kestrel_store::{Error, Store, Version};
use kestrel_trie::{Fragment, Fringe, Hash, NodeId, Position};
use kestrel_work::blocking;
use tokio::time::Instant;

use super::attempt::Scope;
use super::gaps::{Hints, Values, set};
use super::history::{History, Step, advanced};
use super::overlay::Overlay;
use super::payees::Payees;
use super::reading::Reading;
use super::search::Search;

/// Each try looks back over so many times the blocks of the last.
const DEEPER: u64 = 4;

/// What the stale accounts of a large hole are taken to lack.
#[derive(Clone, Copy)]
struct Lack {
    hole: Position,
    /// They lack all changes above some age, and there is a guess for each from the oldest to the newest.
    /// With `None` they lack those in the noted gaps of the log, which is one guess.
    ages: Option<(u64, u64)>,
}

type Laid = (Overlay<Values>, Vec<Hash>);

/// Why the round ends early.
enum Stop {
    /// Its time is up, nothing is missing any more, or a block or the head cannot be had.
    ForNow,
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub struct Narrow<'a, B> {
    store: &'a Store,
    fees: Fees,
    scope: Scope,
    block: &'a B,
    until: Instant,
    filled: usize,
}

impl<'a, B: Fn(u64) -> F, F: Future<Output = Option<Vec<Transfer>>>> Narrow<'a, B> {
    pub fn new(store: &'a Store, fees: Fees, scope: Scope, block: &'a B) -> Self {
        // The payees take the other half.
        let scope = Scope { entries: scope.entries / 2, ..scope };
        Self { store, fees, scope, block, until: Instant::now() + scope.narrow, filled: 0 }
    }

    /// Returns how many holes it has filled. The search has `reached` one height, and was to reach the `lowest`.
    pub async fn run(mut self, reached: u64, lowest: u64) -> Result<usize, Error> {
        match self.deepen(reached, lowest).await {
            Ok(()) | Err(Stop::ForNow) => Ok(self.filled),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    /// Each block is read many times, so it does not begin with more of them than it must.
    async fn deepen(&mut self, mut reached: u64, lowest: u64) -> Result<(), Stop> {
        let top = self.head()?.height();
        let before_gaps = self.store.gaps().first().map(|it| it.start.height().saturating_sub(1));
        while reached > lowest {
            let deeper = top.saturating_sub(DEEPER * top.saturating_sub(reached).max(1));
            reached = before_gaps.filter(|it| *it < reached).unwrap_or(deeper).max(lowest);
            self.try_all(reached).await?;
        }
        Ok(())
    }

    async fn try_all(&mut self, lowest: u64) -> Result<(), Stop> {
        let (mut next, mut hints) = (Some(Position::ROOT), Hints::default());
        while let Some(from) = next {
            let (store, history, scope) =
                (self.store.clone(), History::narrow(self.fees), self.scope);
            let begun = blocking(move || Reading::begin(&store, history, from, scope)).await?;
            let reading = begun.map(|(reading, _)| reading).ok_or(Stop::ForNow)?;
            let mut reading = self.read(reading, lowest).await?;
            next = reading.next;
            if let Some(&hole) = reading.holes.first().filter(|_| reading.height > lowest) {
                drop(reading);
                self.filled += usize::from(self.in_parts(hole, lowest).await?);
                continue;
            }
            reading.history = self.with_fees(reading.history, lowest).await?;
            let (store, head, filled) = (self.store.clone(), self.head()?, &mut self.filled);
            let search = move || {
                Search::new(store, head, reading, scope).finish(&mut hints).map(|it| (it, hints))
            };
            let found;
            (found, hints) = blocking(search).await?;
            *filled += found;
        }
        Ok(())
    }

    /// Returns whether it has worked this hole out.
    async fn in_parts(&self, hole: NodeId, lowest: u64) -> Result<bool, Stop> {
        if !self.store.gaps().is_empty() {
            let (lack, mut parts) = (Lack { hole: hole.position, ages: None }, Vec::new());
            if self.hashes(hole.position, lack, lowest, &mut parts).await? == [hole.hash] {
                return self.store_parts(hole, parts, lack, lowest).await;
            }
        }
        let (top, mut parts) = (self.head()?.height(), Vec::new());
        let each = Lack { hole: hole.position, ages: Some((lowest, top)) };
        let hashes = self.hashes(hole.position, each, lowest, &mut parts).await?;
        let Some(missed) = hashes.iter().position(|hash| *hash == hole.hash) else {
            return Ok(false);
        };
        let age = top - missed as u64;
        // It still reads the older blocks, which tell the new accounts from those that only look so.
        let lack = Lack { ages: Some((age, age)), ..each };
        if age > lowest {
            parts.clear();
            self.hashes(hole.position, lack, lowest, &mut parts).await?;
        }
        self.store_parts(hole, parts, lack, lowest).await
    }

    async fn store_parts(
        &self,
        hole: NodeId,
        mut parts: Vec<NodeId>,
        lack: Lack,
        lowest: u64,
    ) -> Result<bool, Stop> {
        parts.retain(|part| part.hash != Hash::EMPTY);
        let branches = Fragment::from_fringe(hole.position, Fringe { leaves: &[], stubs: &parts });
        let Some(branches) = branches.filter(|it| it.id() == hole) else { return Ok(false) };
        // The parts are now holes of their own, which any later attempt can go on with.
        let store = self.store.clone();
        blocking(move || store.import(&[branches])).await?;
        let mut is_whole = true;
        for part in parts {
            let lack = Lack { hole: part.position, ..lack };
            let laid = self.lay(part.position, lack, lowest).await?;
            let Some((mut overlay, _)) = laid.filter(|(_, hashes)| *hashes == [part.hash]) else {
                is_whole = false;
                continue;
            };
            let (store, mut pieces) = (self.store.clone(), Vec::new());
            blocking(move || {
                overlay.reveal(part.position, &mut pieces, &|it| store.import(it))?;
                store.import(&pieces)
            })
            .await?;
        }
        Ok(is_whole)
    }

    /// The hash at `position` for each guess. It adds the `parts` that it took, with their hashes for the last guess.
    async fn hashes(
        &self,
        position: Position,
        lack: Lack,
        lowest: u64,
        parts: &mut Vec<NodeId>,
    ) -> Result<Vec<Hash>, Stop> {
        if let Some((_, hashes)) = self.lay(position, lack, lowest).await? {
            parts.extend(hashes.last().map(|&hash| NodeId { position, hash }));
            return Ok(hashes);
        }
        // It has several accounts, so it is a branch.
        let (left, right) = position.children();
        let left = Box::pin(self.hashes(left, lack, lowest, parts)).await?;
        let right = Box::pin(self.hashes(right, lack, lowest, parts)).await?;
        Ok(left.iter().zip(&right).map(|(a, b)| Hash::of_branch(a, b)).collect())
    }

    /// One part as the last guess leaves it, and its hash for each guess. `None` if it does not fit.
    async fn lay(&self, position: Position, lack: Lack, lowest: u64) -> Result<Option<Laid>, Stop> {
        let (part, top) = (NodeId { position, hash: Hash::EMPTY }, self.head()?.height());
        let reading = Reading::of(vec![part], History::narrow(self.fees), top, self.scope);
        let mut reading = self.read(reading, lowest).await?;
        if reading.height > lowest {
            return Ok(None);
        }
        reading.history = self.with_fees(reading.history, lowest).await?;
        let (store, head, scope) = (self.store.clone(), self.head()?, self.scope);
        let laid = blocking(move || {
            let steps = reading.history.steps(position);
            let search = Search::new(store, head, reading, scope);
            let mut overlay = search.part(lack.hole, part, lack.ages.is_none())?;
            let hashes = match lack.ages {
                Some((oldest, newest)) => aged(&mut overlay, steps, position, oldest..=newest)?,
                None => vec![overlay.hash(position)?],
            };
            Ok::<Laid, Error>((overlay, hashes))
        });
        Ok(Some(laid.await?))
    }

    async fn read(&self, mut reading: Reading, lowest: u64) -> Result<Reading, Stop> {
        while reading.wants_more() && reading.height > lowest {
            reading = self.with_block(reading.height, reading, Reading::step).await?;
        }
        Ok(reading)
    }

    async fn with_fees(&self, mut history: History, lowest: u64) -> Result<History, Stop> {
        let has_fees = self.fees.account > 0 && history.has_senders();
        let mut next = has_fees.then(|| Position::ROOT.first_key());
        while let Some(first) = next {
            let mut payees = Payees::new(history, self.fees, first, self.scope.entries);
            let top = self.head()?.height();
            for height in lowest + 1..=top {
                payees = self.with_block(height, payees, Payees::list).await?;
            }
            let head = self.head()?;
            let top = if payees.is_empty() { lowest } else { head.height() };
            payees = blocking(move || payees.look_up(&head).map(|()| payees)).await?;
            for height in (lowest + 1..=top).rev() {
                let follow = move |it: &mut Payees, block: &[Transfer]| it.follow(height, block);
                payees = self.with_block(height, payees, follow).await?;
            }
            (history, next) = blocking(move || payees.charge()).await;
        }
        Ok(history)
    }

    async fn with_block<T: Send + 'static>(
        &self,
        height: u64,
        mut reader: T,
        step: impl FnOnce(&mut T, &[Transfer]) + Send + 'static,
    ) -> Result<T, Stop> {
        if Instant::now() >= self.until || self.store.is_complete() {
            return Err(Stop::ForNow);
        }
        let transfers = (self.block)(height).await.ok_or(Stop::ForNow)?;
        let stepped = blocking(move || {
            step(&mut reader, &transfers);
            reader
        });
        Ok(stepped.await)
    }

    fn head(&self) -> Result<Version, Stop> {
        self.store.head().ok_or(Stop::ForNow)
    }
}

/// Gives the accounts at `position` their `steps` above each of the `ages`, from the newest down, and
/// returns the hash for each.
fn aged(
    overlay: &mut Overlay<Values>,
    mut steps: Vec<Step>,
    position: Position,
    ages: RangeInclusive<u64>,
) -> Result<Vec<Hash>, Error> {
    let (mut missed, mut hashes) = (BTreeMap::new(), Vec::new());
    for age in ages.rev() {
        while let Some(step @ Step { key, height, .. }) = steps.pop_if(|step| step.height > age) {
            let at_first = || (overlay.effects.0.get(&key).copied(), Step::empty(height, key));
            let (old, sum) = missed.entry(key).or_insert_with(at_first);
            *sum = sum.and(&step);
            set(overlay, &key, advanced(*old, std::iter::once(&*sum)));
        }
        hashes.push(overlay.hash(position)?);
    }
    Ok(hashes)
}
