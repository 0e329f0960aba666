//! The times and bounds that several parts of a node share, and how they follow from the block time.
//!
//! Those of executing and catching up are in `state/params.rs`, and those on clients in `http/limits.rs`.

use std::time::Duration;

pub use kestrel_ledger::BLOCK_TIME;

/// A vote is on time within this, from the first sight of its proposal.
pub const VOTE_DEADLINE: Duration = BLOCK_TIME;
/// A client is promised an answer or a refusal within a second. The rest is for the way back.
pub const ANSWER_DEADLINE: Duration = Duration::from_millis(900);
/// Queries are refused once the state after a final block has been lacking for about so long.
pub const BLOCK_DEADLINE: Duration = percent_of_a_block(200);
/// The longest that a healthy vote waits for one thing that is not its own work: the block's
/// pieces, or a sync of the disk.
pub const USUAL_WAIT: Duration = percent_of_a_block(30);
/// A disk that keeps up has the state of one block waiting, or two. With so many, it does not.
pub const MANY_UNWRITTEN: usize = 4;
/// A fill that has gained nothing for so long is no longer advancing.
pub const FILL_STANDS_STILL: Duration = Duration::from_secs(15);

/// The longest time for which a leader leaves new transfers in its mempool, while it builds.
pub const TAKE_INTERVAL: Duration = percent_of_a_block(12);
/// How long the reads that are under way may hold up the cut. A slow leader's block is then a
/// little late. Otherwise it would be small, and the next ones would have to make up for it.
pub const CUT_GRACE: Duration = percent_of_a_block(15);

const fn percent_of_a_block(percent: u64) -> Duration {
    Duration::from_millis(BLOCK_TIME.as_millis() as u64 * percent / 100)
}

const _: () = assert!(2 * USUAL_WAIT.as_millis() < VOTE_DEADLINE.as_millis());

/// How long the lookup of a transfer waits for the headers above its block. Clients wait twice as long.
pub(crate) const LINK_PATIENCE: Duration = Duration::from_secs(5);

/// A node that stops for an error of its own waits so long for its disk.
pub const STOP_AFTER_AN_ERROR: Duration = Duration::from_secs(25);
