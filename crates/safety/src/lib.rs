//! When a node may answer as current, and what a validator may sign.
//!
//! An old or empty disk cannot tell what its owner did before, so nothing on it is evidence. These
//! rules decide from what validators say now. They do no I/O and never see a block's timestamp. The
//! wall clock can only make an answer to another validator more cautious. `tests/model` checks the
//! first three rules together, `tests/twins.rs` the third and the fourth, and `tests/terms` and `tests/handovers`
//! the third, the fifth and the sixth.
//!
//! # The rule
//!
//! A set has n members, of which f = floor((n - 1) / 3) may lie. A quorum is n - f.
//!
//! 1. [`Tally`]: the chain ends at a height if a quorum of the newest known set signs a fresh nonce
//!    with that height or a lower one, and f + 1 of the signers have not lost their disks.
//!    A member signs only *provisionally* if a block above that height may be final on its vote: from
//!    [`VOTE_GRACE`] after its `finalize`, from before any vote for its set's last block, and from its
//!    start until [the tip is past all that it may have forgotten](Fence::is_past_earlier_votes), and while it lacks [`Tenure`].
//! 2. [`Freshness`]: the node is *current* for [`LEASE`] from drawing that nonce, once its tip is at
//!    that height. Only then does it answer queries. No provisional signature counts for this.
//! 3. [`Fence`]: once a tally has held for its tip, also with provisional signatures, the node knows
//!    which set is in office. It signs only in rounds above those that a quorum of that set had
//!    reached when this process started.
//! 4. [`Tenure`]: a process signs only while no other with its key can. If another may have, it learns
//!    its fence anew.
//! 5. [`Terms`]: a home that takes a key over takes a higher term. One with a lower term is not answered or believed.
//! 6. [`Standing`]: a disk vouches for a key only if no other home can have signed with it since, in this set or an earlier one.
//! 7. [`Guard`]: every signature needs the leave of the fence and of tenure. A `notarize` or a `finalize` also needs
//!    [`Evidence`] that the block was executed and synced here, and a round gets one `notarize`.
//!
//! # What the rule trusts
//!
//! | Input | Supplied by | Trusted to be |
//! |---|---|---|
//! | Sets and heights | `chain/intake.rs` | proved by certificates, from genesis or a checkpoint |
//! | An [`Attestation`] | `chain/poll/` | signed by a member, on a nonce that this node drew at the time given |
//! | The mark of a vote for a set's last block | `chain/undecided.rs` | on disk before that vote |
//! | The heights of this process's `finalize` votes | `consensus/voting/outbox.rs` | told to `chain/undecided.rs` before each is sent |
//! | That a tally has held, and the tip | `consensus/signing/guard.rs` | passed on from `Chain::may_vote` and `Chain::tip` by the node |
//! | A [`Claim`] | `consensus/signing/inquirer.rs` | sent by that validator over the mesh, to this process |
//! | A [`Connection`] | `consensus/transport/links.rs`, `consensus/signing/leases.rs` | that peer's only one with this key, and ended or overdue before the peer answers another process, unless it says that it [may owe a lease](Sharing::MayGoOn) |
//! | A [`Term`] | `consensus/terms/`, `consensus/signing/terms.rs` | signed by that key, and synced where a [`Witness`] says so. An answer brings all that its sender knows |
//! | This disk's highest round | `consensus/vote_store/marks.rs` | above every vote that was sent from this disk |
//! | The two blank marks | `chain/blank.rs`, `consensus/vote_store/marks.rs` | set from a start with an empty or a copied disk until a tally has held for a synced tip, and until it votes again |
//! | A disk's [`Votes`], and its [`Entry`] | `chain/blank.rs`, `consensus/signing/keyholder.rs` | empty only if the disk is older than its set, or its key is new. Judged before the set is begun |
//! | The mark of damage | `consensus/vote_store.rs` | on disk before any damaged vote is given up |
//! | [`Evidence`] | `consensus/signing/evidence.rs` | made only from a synced block and a root that was hashed here |
//! | The vote key | `consensus/signing/scheme.rs` | used only after [`Guard::permit`] |
//! | Spans of time | the clock since boot | within 5% of other nodes' |
//! | The engine | commonware's `simplex` | entering a view only on a certificate for the one before, and never contradicting its own journal |
//!
//! It also assumes a bound on faults, which `docs/promises.md`
//! gives in words and `tests/model/assumptions.rs` as code.

mod fence;
mod freshness;
mod guard;
mod history;
mod standing;
mod tally;
mod tenure;
mod terms;

pub use fence::{Claim, Fence, Permission};
pub use freshness::{Freshness, LEASE, VOTE_GRACE};
pub use guard::{Answer, Evidence, Guard, PAUSE, Question, ROUNDS_KEPT, Refusal, Vote};
pub use history::Moment;
pub use standing::{Entry, Handover, Office, Standing, Votes};
pub use tally::{Attestation, Tally};
pub use tenure::{Connection, Sharing, Tenure};
pub use terms::{Holding, Term, Terms, Witness};

/// How many of so many members may lie.
fn faults(members: usize) -> usize {
    (members - 1) / 3
}
