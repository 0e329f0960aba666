//! Whether a node is ready, and may be stopped or wiped. No I/O: time is an argument.
//!
//! A *gate* is a function of one [`Report`] that gives the reason why not. The routes under `/health` and
//! `kestrel wait` judge by the same ones, so they never disagree. Only positive evidence counts: each node says
//! what it has synced and is set to keep, and [`copies`] counts that. Its word, or an archive's [`Listed`]
//! blocks, can keep a gate shut. Only a reading opens one that lets a copy go: [`copies::Checked`] of peers, and
//! [`ReadBack`] of archives. A node's [`Reliance`] dates those. Nodes that cannot all be spared take
//! [`Turn`]s. `journal/recovery/positive-evidence.md` has the reasons.

pub mod copies;
mod evidence;
mod expected_change;
mod heights;
mod own;
mod reliance;
mod report;
mod turn;
mod verdicts;

pub use evidence::{Listed, ReadBack};
pub use expected_change::{Expectation, ExpectedChange};
pub use own::{Own, Parts};
pub use reliance::{Reliance, Seen, StateOrigin};
pub use report::{CheckedCopies, FirstVote, HistoryCopies, Report, Unread};
pub use turn::{CLAIM_LASTS, Intent, LEAVE_LASTS, Leaver, Turn};
pub use verdicts::Verdict;
