//! The pieces on one machine: its store's, and those of its backup folders. It blocks.

use std::cmp::Reverse;
use std::mem::take;
use std::sync::Arc;

use kestrel_store::{Piece, Store};
use kestrel_trie::{Builder, Fragment, Node, Position, View};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::config::{Backups, Config};
use crate::cover::{Cover, overlap};
use crate::params::{LEAF_BYTES, LIST_BACKUPS};
use crate::wire::{MAX_PIECES, Pieces};

/// Fragments from the root, each with the height that it says that it is of.
pub(crate) type Found = Vec<(u64, Fragment)>;

pub(crate) struct Shelves {
    pub store: Store,
    backups: Backups,
    listed: Mutex<Option<(Instant, Vec<Piece>)>>,
}

impl Shelves {
    pub fn new(store: Store, config: &Config) -> Arc<Self> {
        Arc::new(Self { store, backups: config.backups.clone(), listed: Mutex::default() })
    }

    /// Those that overlap `within`, newest first.
    fn pieces(&self, within: Position) -> Vec<Piece> {
        let (mut pieces, mut listed) = (self.store.pieces(within), self.listed.lock());
        listed.take_if(|(at, _)| at.elapsed() > LIST_BACKUPS);
        let (_, backed_up) = listed.get_or_insert_with(|| {
            let all = (self.backups)();
            (Instant::now(), all)
        });
        pieces.extend(
            backed_up.iter().filter(|it| overlap(it.position(), within).is_some()).cloned(),
        );
        pieces.sort_by_key(|piece| Reverse(piece.height()));
        pieces
    }

    /// The fragments that answer `request`, but for pieces of keys that the store holds at its tip or above.
    pub fn read_unheld(&self, request: &Pieces) -> Found {
        let is_held = |position: Position| {
            self.store.missing(position, position.depth(), 1).ok().flatten().is_some_and(
                |missing| {
                    missing.head.height() >= request.tip
                        && missing
                            .subtrees
                            .iter()
                            .all(|hole| overlap(hole.position, position).is_none())
                },
            )
        };
        if is_held(request.position) { Vec::new() } else { self.read(request, is_held) }
    }

    /// The same, but for pieces whose part of it `is_needless`.
    pub fn read(&self, request: &Pieces, is_needless: impl Fn(Position) -> bool) -> Found {
        let (mut cover, mut found) = (Cover::new(request.position), Vec::new());
        let is_wanted = |piece: &Piece| {
            request.heights.contains(&piece.height())
                && !is_needless(piece.position().max(request.position))
        };
        for piece in self.pieces(request.position).into_iter().filter(is_wanted) {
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
