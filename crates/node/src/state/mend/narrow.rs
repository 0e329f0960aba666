//! A last round, for holes whose blocks were too many for the search. It trades memory for passes.
//!
//! It follows only the holes' accounts, and finds their fees in further passes ([`Payees`]). A hole that
//! is too large even so is cut into *parts* that fit. Each part gives a hash for every guess at what its stale
//! accounts lack, and those of the right guess combine to the hole's hash.
//!
//! An inner hole may be larger than a part too. What it lacks is found last, in passes of its own ([`inner`]).
//!
//! It holds no version of the state while it reads. A hole that changes meanwhile is not worked out.

mod inner;
mod jumped;

use std::collections::BTreeMap;

use kestrel_ledger::{Fees, Transfer};
use kestrel_store::{Error, Store, Version};
use kestrel_trie::{Fragment, Fringe, Hash, NodeId, Position};
use kestrel_work::blocking;
use tokio::time::Instant;

use self::inner::Inner;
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
    guesses: Guesses,
}

#[derive(Clone, Copy, PartialEq)]
enum Guesses {
    /// They lack the changes in the noted gaps of the log, which is one guess.
    Noted,
    /// They lack all changes above some age. There is a guess for each, from the newest down to the oldest.
    Ages { oldest: u64, newest: u64 },
    /// They lack the changes above this `age` up to some height. There is a guess for each, up to the `top`.
    Ends { age: u64, top: u64 },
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
    /// The holes that it has tried in parts in vain, each with those parts and the lowest height of that try.
    left: Vec<(NodeId, Vec<NodeId>, u64)>,
    /// The large inner holes that it has worked out in the hole at hand, from the deepest up.
    inner: Vec<Inner>,
    /// Whether it has stored the hash of a part, and then failed to work that part out.
    has_left_parts: bool,
}

impl<'a, B: Fn(u64) -> F, F: Future<Output = Option<Vec<Transfer>>>> Narrow<'a, B> {
    pub fn new(store: &'a Store, fees: Fees, scope: Scope, block: &'a B) -> Self {
        // The payees take the other half.
        let scope = Scope { entries: scope.entries / 2, ..scope };
        let until = Instant::now() + scope.narrow;
        Self {
            store,
            fees,
            scope,
            block,
            until,
            filled: 0,
            left: Vec::new(),
            inner: Vec::new(),
            has_left_parts: false,
        }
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
        // These come last, so that they take no time from any other hole.
        for (hole, parts, lowest) in std::mem::take(&mut self.left) {
            if self.work_out_inner_holes(hole, &parts, lowest).await? {
                let is_filled = self.in_parts(hole, lowest).await?;
                self.filled += usize::from(is_filled);
            }
        }
        self.inner.clear();
        // A part's hash takes the place of that of an inner hole of its size, which then needs an age of its own.
        if self.has_left_parts {
            self.try_all(lowest).await?;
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
                let is_filled = self.in_parts(hole, lowest).await?;
                self.filled += usize::from(is_filled);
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
    async fn in_parts(&mut self, hole: NodeId, lowest: u64) -> Result<bool, Stop> {
        if !self.store.gaps().is_empty() {
            let (lack, mut parts) =
                (Lack { hole: hole.position, guesses: Guesses::Noted }, Vec::new());
            if self.hashes(hole.position, lack, lowest, &mut parts).await? == [hole.hash] {
                return self.store_parts(hole, parts, lack, lowest).await;
            }
        }
        let (top, mut parts) = (self.head()?.height(), Vec::new());
        let each =
            Lack { hole: hole.position, guesses: Guesses::Ages { oldest: lowest, newest: top } };
        let hashes = self.hashes(hole.position, each, lowest, &mut parts).await?;
        let Some(missed) = hashes.iter().position(|hash| *hash == hole.hash) else {
            self.left.push((hole, parts, lowest));
            return Ok(false);
        };
        let age = top - missed as u64;
        // It still reads the older blocks, which tell the new accounts from those that only look so.
        let lack = Lack { guesses: Guesses::Ages { oldest: age, newest: age }, ..each };
        if age > lowest {
            parts.clear();
            self.hashes(hole.position, lack, lowest, &mut parts).await?;
        }
        self.store_parts(hole, parts, lack, lowest).await
    }

    async fn store_parts(
        &mut self,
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
                (is_whole, self.has_left_parts) = (false, true);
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
        let guess = move |mut overlay: Overlay<Values>, history: &History| {
            let steps = history.steps(position);
            let hashes = match lack.guesses {
                Guesses::Noted => vec![overlay.hash(position)?],
                Guesses::Ages { oldest, newest } => {
                    let is_missed = |step: &Step, age| step.height > age;
                    let ages = (oldest..=newest).rev();
                    aged(&mut overlay, steps.iter().rev(), position, ages, is_missed)?
                }
                Guesses::Ends { age, top } => {
                    let later = steps.iter().filter(|step| step.height > age);
                    aged(&mut overlay, later, position, age..=top, |step, end| step.height <= end)?
                }
            };
            Ok((overlay, hashes))
        };
        self.with_part(position, lack, lowest, guess).await
    }

    /// Gives `work` one part, with its inner holes worked out, and its history. `None` if it does not fit.
    async fn with_part<T: Send + 'static>(
        &self,
        position: Position,
        lack: Lack,
        lowest: u64,
        work: impl FnOnce(Overlay<Values>, &History) -> Result<T, Error> + Send + 'static,
    ) -> Result<Option<T>, Stop> {
        let (part, top) = (NodeId { position, hash: Hash::EMPTY }, self.head()?.height());
        let reading = Reading::of(vec![part], History::narrow(self.fees), top, self.scope);
        let mut reading = self.read(reading, lowest).await?;
        if reading.height > lowest {
            return Ok(None);
        }
        reading.history = self.with_fees(reading.history, lowest).await?;
        let (store, head, scope) = (self.store.clone(), self.head()?, self.scope);
        let around = Vec::from_iter(self.inner.iter().filter(|it| it.contains(position)).copied());
        let done = blocking(move || {
            let search = Search::new(store, head, reading, scope);
            let mut overlay = search.part(lack.hole, part, lack.guesses == Guesses::Noted)?;
            around.iter().for_each(|it| it.make_up(&mut overlay, search.history(), position));
            work(overlay, search.history())
        });
        Ok(Some(done.await?))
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

/// For each of the `guesses`, gives the accounts at `position` the next `steps` that it has missed, and
/// takes the hash.
fn aged<'a>(
    overlay: &mut Overlay<Values>,
    steps: impl Iterator<Item = &'a Step>,
    position: Position,
    guesses: impl Iterator<Item = u64>,
    is_missed: impl Fn(&Step, u64) -> bool,
) -> Result<Vec<Hash>, Error> {
    let (mut steps, mut missed, mut hashes) = (steps.peekable(), BTreeMap::new(), Vec::new());
    for guess in guesses {
        while let Some(step @ &Step { key, height, .. }) = steps.next_if(|it| is_missed(it, guess))
        {
            let at_first = || (overlay.effects.0.get(&key).copied(), Step::empty(height, key));
            let (old, sum) = missed.entry(key).or_insert_with(at_first);
            *sum = sum.and(step);
            set(overlay, &key, advanced(*old, std::iter::once(&*sum)));
        }
        hashes.push(overlay.hash(position)?);
    }
    Ok(hashes)
}
