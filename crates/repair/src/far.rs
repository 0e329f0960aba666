//! Searches beyond the working set, since the last copies may be spread over more disks than that has.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{FutureExt, TryFutureExt};
use kestrel_sync::Transport;
use parking_lot::Mutex;

use crate::params::{FAR_HOLDERS, FAR_STRANGERS};
use crate::shared::{Call, Peers, call_to};
use crate::wire::Reply;

/// The numbers of the last surveys in which a node was asked, and in which it gave a piece.
#[derive(Clone, Copy, Default)]
struct Last {
    asked: u64,
    gave: Option<u64>,
}

/// Each survey gets those that gave a piece when they were last asked, and those that have waited longest.
pub(crate) fn search<T: Transport>(transport: T) -> Peers {
    let (transport, surveys) = (Arc::new(transport), Mutex::new(0));
    let known = Arc::new(Mutex::new(BTreeMap::<T::Peer, Last>::new()));
    Box::new(move || {
        let (mut contacts, mut last, mut surveys) =
            (transport.peers(), known.lock(), surveys.lock());
        *surveys += 1;
        let survey = *surveys;
        let kept = contacts
            .iter()
            .map(|it| (it.peer.clone(), last.get(&it.peer).copied().unwrap_or_default()));
        *last = kept.collect();
        contacts.sort_by_key(|it| last[&it.peer].asked);
        let (holders, strangers): (Vec<_>, Vec<_>) =
            contacts.into_iter().partition(|it| last[&it.peer].gave == Some(last[&it.peer].asked));
        let chosen =
            holders.into_iter().take(FAR_HOLDERS).chain(strangers.into_iter().take(FAR_STRANGERS));
        let mut calls = Vec::<Call>::new();
        for contact in chosen {
            let (peer, known) = (contact.peer.clone(), known.clone());
            last.entry(peer.clone()).or_default().asked = survey;
            let call = call_to(transport.clone(), contact);
            calls.push(Box::new(move |request| {
                let (peer, known) = (peer.clone(), known.clone());
                let note = move |reply: &bytes::Bytes| {
                    if Reply::decode(reply.clone()).is_some_and(|it| !it.0.is_empty()) {
                        known.lock().entry(peer).and_modify(|it| it.gave = Some(it.asked));
                    }
                };
                call(request).inspect_ok(note).boxed()
            }));
        }
        calls
    })
}
