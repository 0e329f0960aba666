//! The paths that clients' lists have lately fetched.
//!
//! A long list on a thin link takes several tries. What they fetch is stored only in the head, so at any
//! other height each try would otherwise begin anew.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_trie::{Fragment, NodeId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Asker;
use crate::params::queries::{KEEP_LIST, MAX_KEPT_LISTS, MAX_LIST_BYTES};

/// Oldest first.
#[derive(Clone, Default)]
pub(crate) struct Lists(Arc<Mutex<Vec<Kept>>>);

struct Kept {
    asker: Asker,
    paths: Arc<Fragment>,
    bytes: usize,
    until: Instant,
}

impl Lists {
    pub fn under(&self, root: NodeId) -> Vec<Arc<Fragment>> {
        self.0.lock().iter().filter(|it| it.paths.id() == root).map(|it| it.paths.clone()).collect()
    }

    /// For lack of room, the asker who has most loses its oldest.
    pub fn keep(&self, asker: Asker, paths: Arc<Fragment>) {
        let bytes = paths.heap_bytes().max(MAX_LIST_BYTES / MAX_KEPT_LISTS);
        let (mut kept, until) = (self.0.lock(), Instant::now() + KEEP_LIST);
        kept.push(Kept { asker, paths, bytes, until });
        let mut held = BTreeMap::<Asker, usize>::new();
        kept.iter().for_each(|it| *held.entry(it.asker).or_default() += it.bytes);
        while held.values().sum::<usize>() > MAX_LIST_BYTES
            && let Some((most, bytes)) = held.iter_mut().max_by_key(|(_, bytes)| **bytes)
            && let Some(oldest) = kept.iter().position(|it| it.asker == *most)
        {
            *bytes -= kept.remove(oldest).bytes;
        }
        let lists = self.clone();
        tokio::spawn(async move {
            sleep_until(until).await;
            lists.0.lock().retain(|it| it.until > until);
        });
    }
}
