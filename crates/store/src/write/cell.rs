//! Changing a cell that had to be read: one with holes, one from before a jump, or a full one.
//!
//! A small change becomes edits. Otherwise the cell is written anew, and divided if it is large.

use kestrel_trie::{Builder, Fragment, Fringe, Hash, Node, NodeId, Position, Side, View};

use super::graft::{Draft, Pieces, Sources, split};
use crate::cell::{Cell, Editor};
use crate::config::{Config, MOST_EDIT_BYTES};
use crate::log::record::{Change, Content, Record};
use crate::share::Share;
use crate::tree::Ticket;

/// What a cell is to become, and all that fragments know there.
pub(super) struct Job<'a> {
    pub want: Hash,
    pub sources: Sources<'a>,
    pub pieces: Pieces<'a>,
}

pub(super) struct Rewriter<'a> {
    config: &'a Config,
    pub draft: Draft,
    new: Cell,
    edits: Vec<u8>,
}

impl<'a> Rewriter<'a> {
    pub fn new(config: &'a Config) -> Self {
        Self { config, draft: Draft::default(), new: Cell::default(), edits: Vec::new() }
    }

    /// `old` is the cell of the ticket, unless it is damaged.
    pub fn rewrite(&mut self, mut job: Job<'_>, ticket: &Ticket, old: Option<&Cell>) {
        let position = ticket.id.position;
        let (id, held) = (NodeId { position, hash: job.want }, old.map(Cell::fringe));
        let (mut builder, held) = (Builder::new(position), held.unwrap_or_default());
        combine(&mut builder, id, &mut job.sources, 0, job.pieces, held);
        let new = builder.finish();

        let base_bytes = ticket.base.as_ref().map_or(0, |base| base.length.into());
        // Each leaf or stub that a cell gains takes over 16 bytes of edits.
        let gained = (new.leaves().len() + new.root().stub_count())
            .saturating_sub(held.leaves.len() + held.stubs.len());
        if let Some(old) = old
            && 16 * gained <= MOST_EDIT_BYTES
            && !self.config.is_overfull(base_bytes, position.depth())
        {
            self.collect(new.root(), position, held);
            self.edits.clear();
            let is_reachable = Editor::new(position, &mut self.edits).difference(old, &self.new);
            if self.edits.is_empty() && is_reachable.is_some() && id == ticket.id {
                return;
            }
            // What a fill brings to a cell without a base goes to a file, and never to memory.
            let is_filled = base_bytes == 0 && new.root().is_whole();
            let fits = ticket.edits.len() + self.edits.len() <= MOST_EDIT_BYTES;
            if is_reachable.is_some() && fits && !is_filled {
                let (hash, missing) = (id.hash, Share::of_node(new.root()));
                let change = Change::Cell { hash, missing, content: Content::Edited(&self.edits) };
                return Record { position, change }.encode(&mut self.draft.records);
            }
        }
        self.divide(new.root(), position, held);
    }

    /// Writes `node` as one cell or several.
    fn divide(&mut self, node: Node<'_>, position: Position, held: Fringe<'_>) {
        if let View::Branch(left, right) = node.view()
            && !self.fits(node, position, held)
        {
            let (at, held) = (position.children(), held.uncover(position).1.split(position));
            self.divide(left, at.0, held[0]);
            return self.divide(right, at.1, held[1]);
        }
        self.collect(node, position, held);
        let (fringe, Draft { records, cells, .. }) = (self.new.fringe(), &mut self.draft);
        // A cell with holes will soon be written again, and is not worth a place in a file.
        let stays_in_memory = fringe.is_empty()
            || !node.is_whole() && {
                self.edits.clear();
                Editor::new(position, &mut self.edits).all(fringe);
                self.edits.len() <= MOST_EDIT_BYTES
            };
        let content = if stays_in_memory {
            Content::Inline(if fringe.is_empty() { &[] } else { &self.edits })
        } else {
            let start = cells.len();
            Editor::new(position, cells).base(fringe);
            let offset = u32::try_from(start).expect("a frame has under 4 GB of cells");
            Content::Stored { offset, length: (cells.len() - start) as u16 }
        };
        let change = Change::Cell { hash: node.hash(), missing: Share::of_node(node), content };
        Record { position, change }.encode(records);
    }

    /// Stale entries count too, or each jump could make a cell larger.
    fn fits(&self, node: Node<'_>, position: Position, held: Fringe<'_>) -> bool {
        const LEAST_ENTRY_BYTES: usize = 32;
        let stale = if node.is_whole() { 0 } else { held.leaves.len() + held.stubs.len() };
        self.config.fits_cell(node, position.depth())
            && !self.config.is_overfull(stale * LEAST_ENTRY_BYTES, position.depth())
    }

    /// Makes `self.new` the fringe of `node`, with all that `held` has below its stubs.
    fn collect(&mut self, node: Node<'_>, position: Position, held: Fringe<'_>) {
        fn add(cell: &mut Cell, node: Node<'_>, position: Position, held: Fringe<'_>) {
            if node.is_whole() {
                return cell.leaves.extend_from_slice(node.leaves());
            }
            let (_, below) = held.uncover(position);
            if let View::Branch(left, right) = node.view() {
                let (at, below) = (position.children(), below.split(position));
                add(cell, left, at.0, below[0]);
                return add(cell, right, at.1, below[1]);
            }
            cell.stubs.push(NodeId { position, hash: node.hash() });
            cell.stubs.extend_from_slice(below.stubs);
            cell.leaves.extend_from_slice(below.leaves);
        }
        self.new.leaves.clear();
        self.new.stubs.clear();
        add(&mut self.new, node, position, held);
    }
}

/// Pushes the subtree `id`, as far as the sources and the old cell's fringe `held` reveal it.
///
/// A part of the old cell is hashed before it is taken, so a wrong one can only leave a hole.
fn combine<'a>(
    builder: &mut Builder,
    id: NodeId,
    sources: &mut Sources<'a>,
    run: usize,
    pieces: Pieces<'a>,
    held: Fringe<'_>,
) {
    let NodeId { position, hash } = id;
    let (pieces, (mask, below)) = (sources.take(position, pieces), held.uncover(position));
    let Some(node) = sources.revealing(run, hash) else {
        // What is below a stub was compared with its hash when the stub was made.
        let may_match = mask != Some(hash) && !below.is_empty();
        let old = may_match.then(|| Fragment::from_fringe(position, below)).flatten();
        return match old.filter(|old| old.hash() == hash) {
            Some(old) if old.root().is_whole() => builder.push(old.root()),
            Some(old) => {
                let mut sources = Sources([&sources.0[run..], &[old.root()]].concat());
                combine(builder, id, &mut sources, 0, pieces, held);
            }
            None => builder.push_hash(hash),
        };
    };
    let (View::Branch(left, right), false) = (node.view(), node.is_whole()) else {
        return builder.push(node);
    };
    let end = sources.0.len();
    for ((side, pieces), held) in split(pieces, position).into_iter().zip(below.split(position)) {
        let hash = if side == Side::Left { left.hash() } else { right.hash() };
        sources.step(run, end, side);
        let id = NodeId { position: position.child(side), hash };
        combine(builder, id, sources, end, pieces, held);
    }
    builder.join_as(node);
}
