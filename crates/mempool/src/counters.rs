//! What a mempool reports for the node's status and metrics.

/// How many transfers are held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// From this node's clients, and being forwarded.
    pub outbox: usize,
    /// From this node's clients, and waiting for funds or an earlier nonce.
    pub parked: usize,
    /// From peers, for this node's turn to lead.
    pub relayed: usize,
}

/// What forwarding has cost since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Forwarding {
    /// Calls made to leaders.
    pub calls: u64,
    /// Transfers in those calls.
    pub transfers: u64,
    /// Bytes in those calls.
    pub bytes_sent: u64,
    /// Bytes in peers' calls to this node.
    pub bytes_received: u64,
}
