//! What a node has of its own data, lacks of it, and may still hold.

use crate::heights::{Set, without};

/// Some of a node's data.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Parts {
    /// The state, which counts only as a whole.
    pub state: bool,
    /// The heights of blocks.
    pub blocks: Set,
    /// The heights of headers.
    pub headers: Set,
}

impl Parts {
    /// Whether it has any block or header.
    pub fn has_history(&self) -> bool {
        !self.blocks.is_empty() || !self.headers.is_empty()
    }

    pub(crate) fn or(&self, other: &Self) -> Self {
        let (blocks, headers) = (&self.blocks | &other.blocks, &self.headers | &other.headers);
        Self { state: self.state || other.state, blocks, headers }
    }

    pub(crate) fn and(&self, other: &Self) -> Self {
        let (blocks, headers) = (&self.blocks & &other.blocks, &self.headers & &other.headers);
        Self { state: self.state && other.state, blocks, headers }
    }

    pub(crate) fn without(self, other: &Self) -> Self {
        Self {
            state: self.state && !other.state,
            blocks: without(self.blocks, &other.blocks),
            headers: without(self.headers, &other.headers),
        }
    }
}

/// One node's disk, as far as the node knows it.
#[derive(Clone, Debug, Default)]
pub struct Own {
    /// The newest height that it has had time to write.
    pub top: u64,
    /// What it is set to keep.
    pub kept: Parts,
    /// What of that is on the disk, with nothing known against it.
    pub held: Parts,
    /// What of that it has verified since its start, by writing or reading it.
    pub confirmed: Parts,
    /// What it may have, and cannot read just now.
    pub doubted: Parts,
    /// What is [given up](crate::copies::Offers::given_up).
    pub given_up: Parts,
}

impl Own {
    pub(crate) fn absent(&self) -> Parts {
        self.kept.clone().without(&self.held)
    }

    pub(crate) fn lacks(&self) -> Parts {
        self.absent().without(&self.given_up)
    }
}
