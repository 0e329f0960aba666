//! What a syncer's handles ask of its driver, and what they get back.

use kestrel_trie::LoosePaths;
use tokio::sync::oneshot;

use crate::lookup::Load;

pub(crate) enum Command {
    Load(Load<Waiter>),
    Release,
}

pub(crate) type Waiter = oneshot::Sender<Delivery>;

pub(crate) struct Delivery {
    pub pieces: Vec<LoosePaths>,
    /// Whether they fill every hole.
    pub whole: bool,
}
