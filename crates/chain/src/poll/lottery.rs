//! Whether this validator is an aggregator. No I/O: time and randomness are arguments.
//!
//! Each validator draws for itself, in private, and draws again at the end of a term. So no key,
//! block or clock decides it, and nobody can tell who will be next. Nor does anyone need proof of
//! the draw: a liar that claims to aggregate is one more to choose from, and displaces nobody.
//!
//! Trouble makes losers draw sooner, and never raises the chance. A crowd of aggregators makes all
//! draw sooner, which thins it. So a network that is late as a whole has about twice the usual number.

use std::time::Duration;

use rand::{Rng, RngExt};
use tokio::time::Instant;

use crate::params::{AGGREGATORS, CROWDED, PATIENCE, REDRAW, TERM};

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

    /// Whether it is time to draw again, given how many `others` claim to aggregate, and for how
    /// long this node's polls have been `stalled`.
    ///
    /// Liars can make that count as high as they like, so only stalled polls show that there are too
    /// few of any use. For the same reason a crowd shortens the terms of losers as well as winners,
    /// or liars could leave no honest aggregator by crowding them out.
    pub(super) fn has_expired(
        &self,
        others: usize,
        stalled: Option<Duration>,
        has_lease: bool,
        now: Instant,
    ) -> bool {
        let mut term = if others > 2 * AGGREGATORS { self.term / CROWDED } else { self.term };
        if !self.has_won && (stalled.is_some() || others < AGGREGATORS / 2) {
            // A draw may have no winner at all, and then the next must come before the leases end.
            let least = if has_lease && stalled.is_some() { PATIENCE } else { REDRAW.start };
            term = term.min((stalled.unwrap_or_default() / 2).clamp(least, REDRAW.end));
        }
        now >= self.drawn + term
    }
}
