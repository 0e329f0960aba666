//! The error of a load.

use std::sync::Arc;

use kestrel_trie::Fragment;

/// Why a load has no proof. None of these says anything of the keys, and all may pass.
#[derive(Debug, thiserror::Error)]
pub enum Unavailable {
    /// No peer delivered in time.
    #[error("no peer delivered the paths of {missing} keys in time")]
    Late {
        /// How many keys are not settled.
        missing: usize,
        /// The proof as far as it is known.
        partial: Arc<Fragment>,
    },
    /// Too many queries are waiting.
    #[error("too many queries are waiting")]
    Overloaded,
    /// The asker has had its share of the keys that are fetched for queries.
    #[error("this address asks for too much that the node must fetch from its peers")]
    OverShare,
    /// The store cannot be read.
    #[error(transparent)]
    Store(Arc<kestrel_store::Error>),
}

impl From<kestrel_store::Error> for Unavailable {
    fn from(error: kestrel_store::Error) -> Self {
        Self::Store(Arc::new(error))
    }
}
