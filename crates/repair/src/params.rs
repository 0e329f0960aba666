//! The constants that tune a repair. None of them decides whether anything is deleted.

use std::time::Duration;

// When to roll

/// How often the store and the blocks are looked at.
pub const TICK: Duration = Duration::from_millis(250);
/// A fill that gains nothing for so long stands still.
pub const STANDSTILL: Duration = Duration::from_secs(3);
/// So does one that stays under [`LEAST_PACE`] for so long, or a liar could drip state for ever.
pub const TRICKLE: Duration = Duration::from_secs(15);
/// The share of all keys a second that fills in 100 minutes. 1.5 billion accounts take under 20.
pub const LEAST_PACE: f64 = 1.0 / 6000.0;
/// Less is a trickle, however small the state is.
pub const LEAST_GAIN_BYTES: f64 = 64_000.0;
/// Beside a fill that is only slow, rolls that are in vain get one part in so many of the time.
pub const RESTS_A_ROLL: u32 = 10;
/// The longest pause between two rolls while nothing else moves.
pub const LONGEST_REST: Duration = Duration::from_secs(60);
/// What is missing is reported after so long without any progress.
pub const REPORT_AFTER: Duration = Duration::from_secs(10);
/// And after so long with next to none, or a liar that gives a key now and then could hide it.
pub const REPORT_A_TRICKLE_AFTER: Duration = Duration::from_secs(300);
pub const MOST_REPORTED: usize = 16;

// Rolling

/// So many chunks, or blocks, are read and hashed side by side.
pub const WIDTH: usize = 16;
/// More holes are listed only if some disk has a piece that may fill one.
pub const FEW_HOLES: usize = 64;
/// A piece that is at most so many blocks old is used without asking for a newer one. At the real
/// size, that is two laps of merges.
pub const RECENT_BLOCKS: u64 = 7200;
/// While blocks are fetched or read for an older piece, peers are asked so often for a newer one.
pub const LOOK_FOR_NEWER: Duration = Duration::from_secs(10);
/// How long peers have to say whether they hold any piece. It doubles with each roll while a loss is reported.
pub const SURVEY_TIME: Duration = Duration::from_secs(3);
/// While a loss is reported, a survey also asks so many nodes beyond the working set that gave a piece the last
/// time, and so many others.
pub const FAR_HOLDERS: usize = 256;
pub const FAR_STRANGERS: usize = 32;
/// So many chunks come in [`CALL_TIME`] on a link of 1 Mbit/s.
pub const CALLS_A_PEER: usize = 4;
pub const CALL_TIME: Duration = Duration::from_secs(30);
pub const BUSY_REST: Duration = Duration::from_millis(200);
/// A backup folder is listed again after so long.
pub const LIST_BACKUPS: Duration = Duration::from_secs(30);
/// After a damaged cell, so much of its piece is searched at once for a sound one, and then more.
pub const FIRST_SKIP_BYTES: usize = 16 << 10;
/// A little more than most accounts take on the disk.
pub const LEAF_BYTES: usize = 48;
/// Guesses at who has paid an account fee end once they have hashed so many nodes of one hole.
pub const MOST_GUESSED_NODES: usize = 1 << 24;

// Serving

pub const SERVED_BYTES_A_SECOND: u32 = 25_000_000;
/// What a request costs before any byte is sent.
pub const A_REQUEST: Duration = Duration::from_millis(5);
pub const MOST_REQUESTS: usize = 32;
/// A piece whose header takes longer is left out of this reply, which must come within [`SURVEY_TIME`].
pub const HEADER_TIME: Duration = Duration::from_secs(2);

// Keeping blocks

/// After nine hours the blocks outweigh the state, and to seal anew is the quicker way to be durable.
pub const MOST_BLOCKS_FOR_DURABILITY: u64 = 32_768;
/// A fill that gains this share of the keys in so many ticks is done within 100 s. Its seals then make the node
/// durable about as soon as a long fetch of blocks would, so that gives way.
pub const QUICK_FILL: (f64, usize) = (0.02, 8);
/// The pause before blocks that did not come are asked for again.
pub const FETCH_REST: Duration = Duration::from_secs(1);
/// With the fill off, pieces of a smaller share of the keys keep no blocks: nothing would ever replace them.
pub const LEAST_COPY: f64 = 0.5;

// Replaying and jumping

/// How long a node that was away may replay. With its start, it is then on duty within 3 s.
pub const REPLAY_TIME: Duration = Duration::from_millis(1500);
/// What fetching and executing a transfer takes on one core that is also opening the store: 0.3 s
/// for 3,000. Four cores need a quarter of that, but to jump needlessly costs only some repair.
pub const A_TRANSFER: Duration = Duration::from_micros(100);
/// How much state one core rolls.
pub const ROLLED_BYTES_A_SECOND: u64 = 10_000_000;
/// A shorter replay is never given up for a roll.
pub const LONG_REPLAY: Duration = Duration::from_secs(300);
/// The longest lags to replay, however small the blocks are. The first is just a late block or two.
pub const BARE_LAG: u64 = 3;
pub const PARTIAL_LAG: u64 = 16;
pub const COMPLETE_LAG: u64 = 24;
/// A running node replays this however large they are. Beyond it, it refuses queries.
pub const LATE_LAG: u64 = 2;
/// More blocks than a crash can set back the state of a node that was voting.
pub const BEYOND_A_CRASH: u64 = 64;
/// With next to nothing held, a replay saves nothing.
pub const BARE_SHARE: f64 = 0.01;
/// A state with some damaged cells, which is guarded like a whole one.
pub const NEARLY_WHOLE: f64 = 0.99;
/// Blocks whose witnesses are fetched as one.
pub const REPLAY_BATCH: u64 = 6;
/// Failed replays before a jump is the lesser evil.
pub const REPLAY_TRIES: u32 = 3;
/// After so many jumps in a row that left the node behind, it needs this many failed replays for another.
pub const FUTILE_JUMPS: u32 = 2;
pub const PATIENT_TRIES: u32 = 2 * REPLAY_TRIES;
/// Or blocks must have shrunk to this share, as they do when a backlog is gone.
pub const SHRUNK: f64 = 2.0 / 3.0;
/// A jump has helped once the node has executed so many blocks in a row as they came.
pub const KEPT_UP: u32 = 8;
/// How long peers have to show a path under the tip.
pub const LOOKUP_TIME: Duration = Duration::from_secs(2);
/// A whole state that can replay is given up only if peers have so many arbitrary keys of the tip.
pub const SAMPLED_KEYS: usize = 8;
/// While a replay works, a jump that was refused is not considered again for so long.
pub const ASK_AGAIN: Duration = Duration::from_secs(4);
/// How long a jump waits for seals, before some blocks are replayed instead.
pub const SEAL_TIME: Duration = Duration::from_secs(1);

/// A node seals at its upgrade, so few blocks of the earlier build lie above a piece. A roll tries so many
/// heights at which those may end, each for a few sweeps, and the next roll goes on from there.
pub(crate) const UPGRADE_GUESSES: usize = 4;

/// A chunk is rebuilt around so many subtrees of which nobody has a copy.
pub(crate) const MOST_LOST_CELLS: usize = 64;
