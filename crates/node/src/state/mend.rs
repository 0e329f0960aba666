//! Works out holes that no peer can fill, from the stale accounts below them and the blocks.
//!
//! A whole block can be executed only from a state that has every account it names. But what it does
//! to one account can be read off its transfers. So a cell from before a jump, with the transfers of
//! the skipped blocks, gives the cell as it is now. The hole's hash says whether that is right, so
//! nothing here has to be trusted, and the age of the stale cell is found by trying.
//!
//! A first round of passes takes the holes whose stale accounts have one age, or are few ([`attempt`]).
//! A second looks for the changes that the store has missed in the others ([`search`]). A third takes
//! those whose changes were too many for that ([`narrow`]). A fourth takes those of a store that has jumped after
//! rot, whatever their size ([`layers`]).

mod ages;
mod attempt;
mod effects;
mod evidence;
mod gaps;
mod history;
mod jumps;
mod kept;
mod layers;
mod marks;
mod narrow;
mod overlay;
mod payees;
mod reading;
mod search;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::time::Duration;

use kestrel_ledger::{Fees, Transfer};
use kestrel_store::{Anchor, Error, Store};
use kestrel_trie::Position;
use kestrel_work::blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use self::attempt::{Attempt, Scope};
use self::gaps::Hints;
use self::history::History;
pub(super) use self::kept::{Notes, Source, mend_kept, over_kept};
use self::narrow::Narrow;
use self::reading::Reading;
use self::search::Search;
use super::State;
use super::params::{
    CHECK_REPAIR, LEAST_PROGRESS, MEND_BLOCKS, MEND_ENTRIES, MEND_HOLES, MEND_SEARCH_A_SECOND,
    MEND_TIME, NEARLY_WHOLE, PATIENCE,
};

/// What came of trying all holes.
#[derive(Clone, Copy)]
pub(super) struct Mended {
    /// How many were filled.
    pub holes: usize,
    /// Every hole was tried, and there is no stale account below those that are left.
    pub is_thorough: bool,
}

impl Mended {
    /// Whether it is useless to go back to `anchor`, since whose height this attempt had the blocks.
    /// The stale cells are the anchor's, so it has nothing of what the head lacks. Going back would
    /// only trade a state that works for one whose replay may stop.
    pub fn rules_out(self, anchor: Anchor) -> bool {
        self.is_thorough && anchor.held() < 1.0
    }
}

/// Tries all holes, in as many passes as that takes, with the blocks above the height `lowest`.
async fn sweep<F: Future<Output = Option<Vec<Transfer>>>>(
    store: &Store,
    fees: Fees,
    scope: Scope,
    lowest: u64,
    block: impl Fn(u64) -> F,
) -> Result<Mended, Error> {
    let (mut mended, mut next) = (Mended { holes: 0, is_thorough: true }, Some(Position::ROOT));
    while let Some(from) = next {
        let (store, until) = (store.clone(), Instant::now() + MEND_TIME);
        let Some(mut attempt) = blocking(move || Attempt::begin(store, fees, from, scope)).await?
        else {
            return Ok(Mended { is_thorough: false, ..mended });
        };
        while !attempt.is_over() && attempt.height > lowest && Instant::now() < until {
            let Some(transfers) = block(attempt.height).await else { break };
            attempt = blocking(move || attempt.step(&transfers).map(|()| attempt)).await?;
        }
        mended.holes += attempt.filled;
        mended.is_thorough &= attempt.is_thorough(lowest);
        next = attempt.next;
    }

    // The greatest height at which a pass ran out of memory or time.
    let (mut hints, mut reached) = (Hints::default(), lowest);
    next = (scope.search > 0).then_some(Position::ROOT);
    while let Some(from) = next {
        let (shared, until) = (store.clone(), Instant::now() + MEND_TIME);
        let begin = move || Reading::begin(&shared, History::new(fees), from, scope);
        let Some((mut reading, head)) = blocking(begin).await? else { break };
        while reading.wants_more() && reading.height > lowest && Instant::now() < until {
            let Some(transfers) = block(reading.height).await else { break };
            reading = blocking(move || {
                reading.step(&transfers);
                reading
            })
            .await;
        }
        let is_cut_short = reading.is_full() || Instant::now() >= until;
        let (store, height, holes) = (store.clone(), reading.height, reading.holes.len());
        next = reading.next;
        let search = move || {
            Search::new(store, head, reading, scope).finish(&mut hints).map(|it| (it, hints))
        };
        let filled;
        (filled, hints) = blocking(search).await?;
        mended.holes += filled;
        if is_cut_short && filled < holes {
            reached = reached.max(height);
        }
    }
    // After rot and a jump the third round can seldom succeed, and would take all its time first.
    let (has_rotted, narrow) =
        (!store.gaps().is_empty(), || Narrow::new(store, fees, scope, &block));
    let takes_layers = scope.search > 0 && !scope.narrow.is_zero();
    if takes_layers && has_rotted {
        mended.holes += narrow().after_rot_and_jumps(lowest).await?;
    }
    if reached > lowest {
        mended.holes += narrow().run(reached, lowest).await?;
    }
    if takes_layers && !has_rotted {
        mended.holes += narrow().after_rot_and_jumps(lowest).await?;
    }
    Ok(mended)
}

/// Whether the store has holes, and anything that may lie below them. It need not have jumped, since a
/// damaged cell keeps its leaves too.
pub(super) fn has_remains(store: &Store) -> bool {
    store.progress() < 1.0 && store.stats().head_bytes > 0 && !store.is_opening()
}

/// The height above which the blocks are read, once a repair has `stalled` for so long. It falls faster
/// than the chain grows, so that no change is too old in the end.
pub(super) fn lowest_block(store: &Store, stalled: Duration) -> u64 {
    let blocks = MEND_BLOCKS * (stalled.as_secs() / MEND_TIME.as_secs()).max(1);
    let lowest = store.head().map_or(0, |head| head.height()).saturating_sub(blocks);
    let before_gaps = store.gaps().first().map(|gap| gap.start.height().saturating_sub(1));
    lowest.min(before_gaps.unwrap_or(lowest))
}

impl State {
    /// Tries whenever a repair stands still, and ever more rarely for as long as it does.
    pub async fn mend_holes(&self, fill: bool) -> Infallible {
        let (mut missing, mut stalled, mut due) = (1.0, Duration::ZERO, self.waits.mend());
        loop {
            sleep(CHECK_REPAIR).await;
            let held = self.store.progress();
            let is_repairing = fill && has_remains(&self.store);
            if !is_repairing || 1.0 - held <= missing * (1.0 - LEAST_PROGRESS) {
                missing = if is_repairing { 1.0 - held } else { 1.0 };
                (stalled, due) = (Duration::ZERO, self.waits.mend());
                continue;
            }
            stalled += CHECK_REPAIR;
            if stalled < due {
                continue;
            }
            due = 2 * stalled;
            // Reports can be forged, so they only put it off.
            if stalled >= self.waits.repair() || (held >= NEARLY_WHOLE && !self.has_holders().await)
            {
                match self.mend_and_search(lowest_block(&self.store, stalled), stalled).await {
                    Ok(Mended { holes: 0, .. }) => {}
                    Ok(_) => due = stalled,
                    Err(error) => warn!(%error, "cannot work out missing accounts"),
                }
            }
        }
    }

    /// Tries all holes once, with the blocks above the height `lowest`.
    ///
    /// A large hole takes much memory, and tells nothing unless all of it comes out right. So it is left
    /// to a rewind if the anchor is nearly whole, until that has been tried.
    pub(super) async fn mend(&self, lowest: u64) -> Result<Mended, Error> {
        self.mend_and_search(lowest, Duration::ZERO).await
    }

    /// The same, and it searches the holes of several ages for about so much `time` in each pass.
    pub(super) async fn mend_and_search(
        &self,
        lowest: u64,
        time: Duration,
    ) -> Result<Mended, Error> {
        let search = (time.min(MEND_TIME).as_secs_f64() * MEND_SEARCH_A_SECOND) as usize;
        let can_rewind = self.store.anchor().is_some_and(|anchor| anchor.held() >= NEARLY_WHOLE);
        let takes_large = !can_rewind || self.store.is_rewound() || self.rewinds.in_vain() > 0;
        let scope =
            Scope { holes: MEND_HOLES, entries: MEND_ENTRIES, takes_large, search, narrow: time };
        let block = |height| self.transfers_at(height);
        let mended = sweep(&self.store, self.chain.genesis().fees(), scope, lowest, block).await?;
        if let holes @ 1.. = mended.holes {
            info!(holes, "worked out missing accounts from older ones and the blocks");
        }
        Ok(mended)
    }

    pub(super) async fn transfers_at(&self, height: u64) -> Option<Vec<Transfer>> {
        let blocks = timeout(PATIENCE, self.chain.fetch(height..=height)).await.ok()?.ok()?;
        Some(blocks[0].transfers().to_vec())
    }
}
