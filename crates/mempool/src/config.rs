//! How much a mempool holds, and for how long.

/// The mempool's bounds.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The most transfers from this node's clients, and apart from those, the most from peers.
    pub capacity: usize,
    /// The same for one sender. At least a client's largest batch.
    pub per_sender: usize,
    /// Blocks for which a transfer is held that lacks funds or an earlier nonce.
    pub parked_blocks: u64,
    /// The fate of at least this many final transfers is remembered, and of at most twice as many.
    pub remembered: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self { capacity: 600_000, per_sender: 16_384, parked_blocks: 600, remembered: 200_000 }
    }
}
