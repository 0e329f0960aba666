//! What a syncer's handles ask of its driver, and what they get back.

use std::sync::Arc;

use kestrel_trie::{Fragment, Value};
use tokio::sync::oneshot;

use crate::lookup::Load;

pub(crate) enum Command {
    Load(Load<Waiter>),
    Release,
    /// It ends early if the receiver is dropped.
    Salvage(Recency, oneshot::Sender<Result<usize, kestrel_store::Error>>),
}

/// A number that grows with each change of a key's value.
pub type Recency = fn(&Value) -> u128;

pub(crate) type Waiter = oneshot::Sender<Delivery>;

pub(crate) struct Delivery {
    pub pieces: Arc<Vec<Fragment>>,
    /// Whether they fill every hole.
    pub whole: bool,
}
