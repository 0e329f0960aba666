//! The bounds of the protocol. All nodes and clients must agree on them, and `docs/protocol.md` lists the sizes.

use std::{num::NonZeroU16, time::Duration};

/// The newest protocol, with which new chains begin.
pub const PROTOCOL: u32 = 3;
/// The mean time between blocks.
pub const BLOCK_TIME: Duration = Duration::from_secs(1);
/// The longest round trip between nodes for which timeouts are made. A longer one costs retries.
pub const ROUND_TRIP: Duration = Duration::from_millis(150);
/// The most transfers in a block, whatever a chain's own limit.
pub const MAX_TRANSFERS: usize = u16::MAX as usize;
/// A new chain's limit, unless its genesis sets another. It suits four cores and 1 Gbit/s.
pub const BLOCK_LIMIT: NonZeroU16 = NonZeroU16::new(32_000).unwrap();
/// The limit of every chain that began with protocol 1, until its governors change it.
pub(crate) const FIRST_BLOCK_LIMIT: NonZeroU16 = NonZeroU16::new(40_000).unwrap();
/// The fewest validators in a set. Fewer would tolerate no fault.
pub const MIN_VALIDATORS: usize = 4;
/// The most validators in a set.
pub const MAX_VALIDATORS: usize = 1024;
/// The most governance keys.
pub const MAX_GOVERNORS: usize = 16;
/// The most changes in one epoch.
pub const MAX_CHANGES: usize = 32;
/// The most headers in a [`FinalProof`](crate::FinalProof).
pub const MAX_PROOF_HEADERS: usize = 1024;

// A list's length is encoded in 16 bits, and a governor's index in 8.
const _: () = assert!(MAX_TRANSFERS < 1 << 16 && MAX_VALIDATORS < 1 << 16);
const _: () = assert!(MAX_CHANGES < 1 << 16 && MAX_PROOF_HEADERS < 1 << 16);
const _: () = assert!(MAX_GOVERNORS <= 1 << 8);
