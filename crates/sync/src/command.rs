//! What a syncer's handles ask of its driver, and what they get back.

use kestrel_trie::{LoosePaths, Position};
use tokio::sync::oneshot;

use crate::lookup::Load;
use crate::overtaken::Queried;

pub(crate) enum Command {
    Load(Load<Waiter>),
    Release,
    /// The paths of a query are to be stored, whatever is skipped meanwhile.
    Keep(Queried),
    /// The head is to move to `height` without a block's paths, until that has `ended`.
    Skip {
        height: u64,
        reply: oneshot::Sender<Reach>,
        ended: oneshot::Receiver<()>,
    },
}

/// The subtrees that the fill has set out to fetch, each with the depth down to which it does.
pub(crate) type Reach = Vec<(Position, usize)>;

pub(crate) type Waiter = oneshot::Sender<Delivery>;

pub(crate) struct Delivery {
    pub pieces: Vec<LoosePaths>,
    /// Whether they fill every hole.
    pub whole: bool,
}
