//! Keeps one archive whole: decides which objects to write, and reads some again to find what has changed.
//!
//! Every node does this, and none is in charge.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use kestrel_gates::copies::{Set, without};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::object::{self, Ensured, Reach};
use crate::{
    archive::{Heights, set_of},
    demand,
    offsite::{Remote, Trouble, pack},
    params::{ARCHIVE_AUDIT, ARCHIVE_LAG, ARCHIVE_OVERDUE, ARCHIVE_ROUND},
    shared::Shared,
};

/// The newest heights are written before all others.
const NEWEST: u64 = 4 * pack::HEIGHTS;
/// Nodes share the work on so many of the oldest objects.
const OLDEST: usize = 1024;
/// Objects that were tried in vain rest twice as long each time, up to this.
const LONGEST_REST: Duration = Duration::from_secs(16);

pub(super) async fn run(shared: Arc<Shared>, remote: Arc<Remote>) {
    let _ = shared.tip.subscribe().wait_for(Option::is_some).await;
    let mut tender = Tender {
        shared,
        remote,
        pace: Pace::new(rand::random_range(ARCHIVE_LAG)),
        audited: Instant::now(),
        last_doubted: 0,
        tried: Set::new(),
        rest: (Instant::now(), ARCHIVE_ROUND),
        refused: Set::new(),
    };
    loop {
        // Why an archive does not answer is for `watch` to say.
        if !matches!(tender.round().await, Ok(true)) {
            sleep(ARCHIVE_ROUND).await;
        }
    }
}

struct Tender {
    shared: Arc<Shared>,
    remote: Arc<Remote>,
    pace: Pace,
    audited: Instant,
    /// The audits go round the objects that are in doubt, and have come to this height.
    last_doubted: u64,
    /// The old heights that were tried in vain. They wait until all others have had their turn.
    tried: Set,
    /// When those were last released, and for how long they rest at least.
    rest: (Instant, Duration),
    /// The heights that the archive has not taken, and still lacks.
    refused: Set,
}

impl Tender {
    /// True if it has written something, and there is more.
    async fn round(&mut self) -> io::Result<bool> {
        let (began, tip) = (Instant::now(), self.shared.height());
        let due = self.pace.due(began, tip);
        if self.remote.is_failing() {
            return Ok(false);
        }
        if self.audited.elapsed() >= ARCHIVE_AUDIT {
            self.audited = began;
            self.audit().await?;
        }
        if !self.remote.is_marked() {
            return Ok(false);
        }
        let wanted = self.wanted(due).await;
        self.refused = &self.refused & &wanted;
        if self.refused.is_empty() {
            self.remote.report(Trouble::Writing, None::<&str>);
        }
        let newest = set_of(*pack::around(due.saturating_sub(NEWEST)).start()..=due);
        self.write(&(&wanted & &newest), began + ARCHIVE_AUDIT).await?;
        let old = without(without(wanted, &newest), &self.tried);
        if old.is_empty() && self.rest.0.elapsed() >= self.rest.1 {
            let rest = if self.tried.is_empty() { ARCHIVE_ROUND } else { self.rest.1 * 2 };
            (self.tried, self.rest) = (Set::new(), (began, rest.min(LONGEST_REST)));
        }
        let is_listed = self.remote.known.lock().is_listed;
        Ok(is_listed && self.write(&old, Instant::now() + ARCHIVE_ROUND).await?)
    }

    /// Reads one object at random, as a client would too, and one that is in doubt.
    async fn audit(&mut self) -> io::Result<()> {
        let (shared, remote) = (&self.shared, &*self.remote);
        let listing = remote.known.lock().listing.clone();
        let any = Some(rand::random_range(0..=shared.height())).filter(|it| listing.lists(*it));
        let later = listing.doubted() & &set_of(self.last_doubted + 1..=u64::MAX);
        let doubted = later.first().or(listing.doubted().first()).map(|it| *it.start());
        self.last_doubted = doubted.map_or(0, |it| *pack::around(it).end());
        for height in any.into_iter().chain(doubted) {
            if object::ensure(shared, remote, height, Reach::Whole).await?.held.contains(&height) {
                demand::is_served(shared, remote, height).await;
            }
        }
        Ok(())
    }

    /// The heights up to `due` that the archive lacks, and that this node has a source for.
    async fn wanted(&self, due: u64) -> Set {
        let gaps = self.shared.blocking(move |it| it.archive.blocks.gaps(1..=due)).await;
        let nowhere = without(Set::from_iter(gaps), &self.shared.offsite.held_by_any());
        without(without(set_of(1..=due), &self.remote.held()), &nowhere)
    }

    /// Writes the objects of the lowest `wanted` heights, in random order, until one is refused. True if it has gained
    /// something by the `deadline`, and there is more.
    async fn write(&mut self, wanted: &Set, deadline: Instant) -> io::Result<bool> {
        let mut objects: Vec<Heights> =
            wanted.iter().cloned().flat_map(pack::covering).take(OLDEST).collect();
        objects.dedup();
        objects.shuffle(&mut rand::rng());
        let mut has_gained = false;
        for heights in objects {
            if Instant::now() > deadline {
                return Ok(has_gained);
            }
            let Ensured { held, refusal } =
                object::ensure(&self.shared, &self.remote, *heights.start(), Reach::Tip).await?;
            let wanted = wanted & &set_of(heights);
            has_gained |= !(&wanted & &held).is_empty();
            self.tried.extend(without(wanted.clone(), &held));
            if refusal.is_some() {
                // It is no refusal if the archive has gone.
                self.remote.place.has(&self.remote.mark).await?;
                self.refused.extend(wanted);
                self.remote.report(Trouble::Writing, refusal);
                break;
            }
        }
        Ok(false)
    }
}

/// When blocks are due in the archive. No I/O.
struct Pace {
    /// In blocks or seconds. It differs between nodes, so that one writes and the others find it done.
    lag: u64,
    /// The tip as it was seen, oldest first.
    tips: VecDeque<(Instant, u64)>,
}

impl Pace {
    fn new(lag: u64) -> Self {
        Self { lag, tips: VecDeque::new() }
    }

    /// The newest height that is due. That is the last of a whole object, unless the chain has not filled that in time.
    fn due(&mut self, now: Instant, tip: u64) -> u64 {
        let lag = Duration::from_secs(self.lag);
        let overdue = ARCHIVE_OVERDUE + lag / 3;
        self.tips.push_back((now, tip));
        while self.tips.get(1).is_some_and(|it| now - it.0 >= overdue) {
            self.tips.pop_front();
        }
        let tip_before = |age| self.tips.iter().rfind(|it| now - it.0 >= age).map_or(0, |it| it.1);
        let settled = tip.saturating_sub(self.lag).max(tip_before(lag));
        let end_of_whole = ((settled + 1) / pack::HEIGHTS * pack::HEIGHTS).saturating_sub(1);
        end_of_whole.max(tip_before(overdue))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_block_is_due_within_fifty_seconds_and_a_running_chain_needs_no_partial_object() {
        let began = Instant::now();
        for lag in ARCHIVE_LAG {
            let speeds: [fn(u64) -> u64; 3] = [|it| it, |it| it / 5, |it| it.min(70)];
            for (speed, tip_at) in speeds.into_iter().enumerate() {
                let mut pace = Pace::new(lag);
                for second in 0..300 {
                    let due = pace.due(began + Duration::from_secs(second), tip_at(second));
                    assert!(due >= tip_at(second.saturating_sub(50)), "{lag} {speed} {second}");
                    let is_complete = *pack::around(due).end() <= tip_at(second);
                    assert!(speed > 0 || due == 0 || is_complete, "{lag} {second}");
                }
            }
        }
    }
}
