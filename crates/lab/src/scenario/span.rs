//! Numbers that a scenario leaves to the seed.

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

/// A number, or `[low, high]` for one that is drawn.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a number, or [low, high]")]
pub enum Span {
    Fixed(f64),
    Between(f64, f64),
}

impl Span {
    /// Every value is equally likely.
    pub fn draw(self, rng: &mut impl Rng) -> f64 {
        match self {
            Self::Fixed(value) => value,
            Self::Between(low, high) => low + (high - low) * rng.random::<f64>(),
        }
    }

    /// Every order of magnitude is equally likely. Both ends must be above 0.
    pub fn draw_magnitude(self, rng: &mut impl Rng) -> f64 {
        self.map(f64::ln).draw(rng).exp()
    }

    pub fn map(self, change: impl Fn(f64) -> f64) -> Self {
        match self {
            Self::Fixed(value) => Self::Fixed(change(value)),
            Self::Between(low, high) => Self::Between(change(low), change(high)),
        }
    }

    pub fn low(self) -> f64 {
        match self {
            Self::Fixed(value) => value,
            Self::Between(low, high) => low.min(high),
        }
    }

    pub fn high(self) -> f64 {
        -self.map(|value| -value).low()
    }

    pub fn mean(self) -> f64 {
        self.low().midpoint(self.high())
    }
}
