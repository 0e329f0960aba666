//! The two kinds of knowledge of blocks that are kept elsewhere. A listing says where to fetch, and only a reading
//! lets anything go.

use tokio::time::Instant;

use crate::heights::{Set, without};

/// Heights that two independent places say they hold. The blocks may have rotted there.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listed(Set);

impl Listed {
    /// Takes the places' word for these `heights`.
    pub fn new(heights: Set) -> Self {
        Self(heights)
    }

    /// The part of it among these `heights`.
    pub fn among(&self, heights: &Set) -> Self {
        Self(&self.0 & heights)
    }

    /// Those of the `wanted` heights that have to be fetched, since they are not listed.
    pub fn leaves_to_fetch(&self, wanted: Set) -> Set {
        without(wanted, &self.0)
    }

    /// Where to fetch from, or what to read back.
    pub fn heights(&self) -> &Set {
        &self.0
    }
}

/// Heights whose blocks two independent places have each given back, verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadBack {
    began: Instant,
    heights: Set,
}

impl ReadBack {
    /// The result of a reading that `began` then.
    pub fn new(began: Instant, heights: Set) -> Self {
        Self { began, heights }
    }

    /// Adds another reading. The whole is as old as its oldest part.
    pub fn add(&mut self, other: Self) {
        self.began = self.began.min(other.began);
        self.heights.extend(other.heights);
    }

    /// Nothing if it began before `since`.
    pub fn since(self, since: Instant) -> Option<Self> {
        (self.began >= since).then_some(self)
    }

    /// The part that is still `listed`. A place that has gone since the reading is no copy.
    pub fn still(self, listed: &Listed) -> Self {
        Self { heights: &self.heights & &listed.0, ..self }
    }

    /// Those of these `heights` whose copy must stay, since they were not given back.
    pub fn leaves_to_keep(&self, heights: Set) -> Set {
        without(heights, &self.heights)
    }

    pub(crate) fn into_heights(self) -> Set {
        self.heights
    }
}
