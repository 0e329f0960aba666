//! What a syncer's handles ask of its driver, and what they get back.

use std::sync::Arc;

use kestrel_trie::Fragment;
use tokio::sync::oneshot;

use crate::lookup::Load;

pub(crate) enum Command {
    Load(Load<Waiter>),
    Release,
}

pub(crate) type Waiter = oneshot::Sender<Delivery>;

pub(crate) struct Delivery {
    pub pieces: Arc<Vec<Fragment>>,
    /// Whether they fill every hole.
    pub whole: bool,
}
