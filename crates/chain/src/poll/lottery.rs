//! Whether this validator is an aggregator. No I/O: time and randomness are arguments.
//!
//! Each validator draws for itself, in private, and draws again at the end of a term. So no key,
//! block or clock decides it, and nobody can tell who will be next. Nor does anyone need proof of
//! the draw: a liar that claims to aggregate is one more to choose from, and displaces nobody.
//!
//! Trouble shortens the term and never raises the chance. So it brings *other* aggregators, and a
//! network that is late as a whole has no more of them than a healthy one.

use std::{ops::Range, time::Duration};

use rand::{Rng, RngExt};
use tokio::time::Instant;

/// How many members of a set are aggregators, on average. In a set no larger, all are.
pub(super) const AGGREGATORS: usize = 12;
/// Long, because a new aggregator dials the whole set.
const TERM: Range<Duration> = Duration::from_secs(30)..Duration::from_secs(90);
/// Time for a new aggregator to dial the set, become known to it, and answer its first callers.
const SHORT_TERM: Duration = Duration::from_secs(2);
/// With too many aggregators, terms are this many times shorter.
const CROWDED: u32 = 10;

/// The outcome of one draw.
#[derive(Clone, Copy)]
pub(super) struct Draw {
    pub(super) has_won: bool,
    drawn: Instant,
    term: Duration,
}

impl Draw {
    pub(super) fn new(members: usize, now: Instant, rng: &mut impl Rng) -> Self {
        let has_won = rng.random_range(0..members) < AGGREGATORS;
        Self { has_won, drawn: now, term: rng.random_range(TERM) }
    }

    /// Whether it is time to draw again, given how many other aggregators this node knows of.
    ///
    /// Liars can make that count as high as they like, so a lease that is lapsing also shows that
    /// there are too few of any use. Aggregators do not lapse, and only the count thins them out.
    /// Then losers draw as often as winners, or liars could empty the office by crowding it.
    pub(super) fn has_expired(&self, is_lapsing: bool, others: usize, now: Instant) -> bool {
        let term = if is_lapsing || (others < AGGREGATORS / 2 && !self.has_won) {
            SHORT_TERM
        } else if others > 2 * AGGREGATORS {
            self.term / CROWDED
        } else {
            self.term
        };
        now >= self.drawn + term
    }
}
