//! Answers a request for pieces from one disk.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_limit::{ConcurrencyLimiter, FairShare, Quota, Ties};
use kestrel_store::{Piece, Store};
use kestrel_trie::{Builder, Fragment, Node, Position, View};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::config::{Config, Worker};
use crate::cover::{Cover, overlap};
use crate::params::{A_REQUEST, LEAF_BYTES, MOST_REQUESTS, SERVED_BYTES_A_SECOND};
use crate::wire::{MAX_PIECES, Pieces, Reply};

const QUOTA: Quota = Quota { burst: Duration::from_secs(1), ceiling: Duration::from_secs(2) };

/// Gives a store's pieces to other nodes, within a budget that they share fairly.
#[derive(Clone)]
pub struct Server(Arc<Shared>);

struct Shared {
    store: Store,
    worker: Worker,
    rate: Mutex<FairShare<u64>>,
    places: ConcurrencyLimiter<u64, oneshot::Sender<()>>,
}

impl Server {
    /// One for this store.
    pub fn new(store: Store, config: &Config) -> Self {
        let rate = Mutex::new(FairShare::new(QUOTA));
        let places = ConcurrencyLimiter::new(MOST_REQUESTS, Ties::RefuseNewcomer);
        Self(Arc::new(Shared { store, worker: config.worker(), rate, places }))
    }

    /// The reply to any bytes. Those that are no request get no pieces.
    pub async fn handle(&self, caller: impl Hash, request: Bytes) -> Bytes {
        let Shared { store, worker, rate, places } = &*self.0;
        let Some(request) = Pieces::decode(&request) else { return Reply::default().encode() };
        let caller = BuildHasherDefault::<DefaultHasher>::new().hash_one(caller);
        let now = || Instant::now().into_std();
        if !rate.lock().admits(now(), caller, A_REQUEST) {
            return Bytes::new();
        }
        rate.lock().charge(now(), caller, A_REQUEST, 1);

        // The sender is dropped if there is no place, or once a lighter caller takes it.
        let ((sender, lost_place), store) = (oneshot::channel(), store.clone());
        let _place = places.acquire(caller, 1, sender);
        let reply = tokio::select! {
            biased;
            _ = lost_place => Bytes::new(),
            reply = worker.run(move || answer(&store, &request)) => reply,
        };
        let cost = Duration::from_secs(reply.len() as u64) / SERVED_BYTES_A_SECOND;
        rate.lock().charge(now(), caller, cost, 1);
        reply
    }
}

/// It leaves out what the asker's fill can get here, so that a slow fill is not joined by a second download.
fn answer(store: &Store, request: &Pieces) -> Bytes {
    let is_held = |position: Position| {
        store.missing(position, position.depth(), 1).ok().flatten().is_some_and(|missing| {
            missing.head.height() >= *request.heights.end()
                && missing.subtrees.iter().all(|hole| overlap(hole.position, position).is_none())
        })
    };
    let is_needed =
        |piece: &Piece| !overlap(piece.position(), request.position).is_some_and(is_held);
    let found = read(store.pieces(request.position).into_iter().filter(is_needed), request);
    Reply(found.iter().map(|(height, it)| (*height, it.encode().into())).collect()).encode()
}

/// The fragments that answer `request`, from `pieces` that come newest first.
pub(crate) fn read(
    pieces: impl IntoIterator<Item = Piece>,
    request: &Pieces,
) -> Vec<(u64, Fragment)> {
    let (mut cover, mut found) = (Cover::new(request.position), Vec::new());
    for piece in pieces.into_iter().filter(|piece| request.heights.contains(&piece.height())) {
        let (mut last, mut has_more) = (None, true);
        while take(&mut has_more) && cover.patches(piece.position()).is_err() {
            let mut room = request.most_leaves.saturating_sub(cover.leaves()) * LEAF_BYTES;
            if room == 0 || found.len() == MAX_PIECES {
                return found;
            }
            let fragment = piece.read_cells(|cell, bytes| {
                let is_needed = Some(cell) > last && cover.patches(cell).is_err();
                has_more |= is_needed && room == 0;
                if is_needed && !has_more {
                    (last, room) = (Some(cell), room.saturating_sub(bytes));
                }
                is_needed && !has_more
            });
            let Some(fragment) = fragment else { break };
            if cover.take(piece.height(), &fragment) {
                found.push((piece.height(), without_bare_branches(&fragment)));
            }
        }
    }
    found
}

/// Without the branches that lead only to stubs, of which a seal has thousands.
fn without_bare_branches(fragment: &Fragment) -> Fragment {
    fn push(builder: &mut Builder, node: Node<'_>) {
        match node.view() {
            _ if node.node_count() < 2 * node.stub_count() => builder.push_hash(node.hash()),
            View::Branch(left, right) if !node.is_whole() => {
                push(builder, left);
                push(builder, right);
                builder.join_as(node);
            }
            _ => builder.push(node),
        }
    }
    let mut builder = Builder::new(fragment.position());
    push(&mut builder, fragment.root());
    builder.finish()
}
