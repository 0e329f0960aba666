//! The records that make a new head. Finalizing, importing and jumping are all this one walk.
//!
//! It goes down from the new root for as long as fragments in memory have something to say. Where
//! the stored subtree has the hash that is wanted, it stays. Where it has another and no fragment
//! reveals the new one, it is masked, and stays as well. So nothing that was verified is dropped
//! until a later verified node takes its place, and nothing counts but by its hash.

use kestrel_trie::{Fragment, Hash, Node, Position, Side, View};

use super::cell::{Job, Rewriter};
use crate::cell::Editor;
use crate::config::{Config, MOST_EDIT_BYTES};
use crate::error::Result;
use crate::log::record::{Change, Content, Record};
use crate::read::cells::Cells;
use crate::share::Share;
use crate::tree::{CellAt, Place, Shape, Snapshot, Ticket};

/// All that is known of a new head.
#[derive(Clone, Copy)]
pub(crate) struct News<'a> {
    pub root: Hash,
    /// They may hang anywhere, overlap, and come from any version.
    pub pieces: &'a [&'a Fragment],
    /// The paths that a block touched, before it and after it.
    pub update: Option<[&'a Fragment; 2]>,
}

/// A frame's records, and the cells that they name.
#[derive(Default)]
pub(crate) struct Draft {
    pub records: Vec<u8>,
    pub cells: Vec<u8>,
    /// Whether it follows from the head by an update, which leaves no new hole.
    pub is_block: bool,
}

pub(crate) fn graft(
    cells: &Cells,
    config: &Config,
    old: &Snapshot,
    news: News<'_>,
) -> Result<Draft> {
    let mut pieces = news.pieces.to_vec();
    pieces.sort_by_key(|piece| piece.position());
    let sources = Sources(news.update.iter().map(|[_, after]| after.root()).collect());
    let (records, edits, jobs, tickets) = Default::default();
    let mut walk = Walk { config, sources, records, edits, jobs, tickets };
    let update = news.update.map(|update| update.map(Fragment::root));
    walk.node(old.root(), news.root, 0, &pieces, update);

    // The records of each cell that had to be read go where the walk met it.
    let Walk { records, jobs, tickets, .. } = walk;
    let (mut rewriter, mut jobs, mut copied) = (Rewriter::new(config), jobs.into_iter(), 0);
    cells.decoded(&tickets, &mut |number, old| {
        let (place, job) = jobs.next().expect("each ticket has a job");
        rewriter.draft.records.extend_from_slice(&records[copied..place]);
        copied = place;
        rewriter.rewrite(job, &tickets[number], old);
    })?;
    rewriter.draft.records.extend_from_slice(&records[copied..]);
    Ok(Draft { is_block: news.update.is_some(), ..rewriter.draft })
}

/// Sorted fragments that hang at the walk's position or below it.
pub(super) type Pieces<'a> = &'a [&'a Fragment];

/// The nodes that fragments have at the walk's position, whatever their hashes. It is a stack with
/// a run for each level, and methods take the index at which the top run starts.
pub(super) struct Sources<'a>(pub Vec<Node<'a>>);

impl<'a> Sources<'a> {
    /// Adds the pieces that hang at `position`, and returns the rest.
    pub fn take(&mut self, position: Position, mut pieces: Pieces<'a>) -> Pieces<'a> {
        while let [piece, rest @ ..] = pieces
            && piece.position() == position
        {
            self.0.push(piece.root());
            pieces = rest;
        }
        pieces
    }

    /// One that shows the node with this hash, and all of it if any does.
    pub fn revealing(&self, run: usize, hash: Hash) -> Option<Node<'a>> {
        let found = self.0[run..].iter().filter(|node| !node.is_stub() && node.hash() == hash);
        found.min_by_key(|node| !node.is_whole()).copied()
    }

    /// Whether any goes on below here.
    pub fn go_deeper(&self, run: usize) -> bool {
        self.0[run..].iter().any(|node| node.node_count() > 1)
    }

    /// Starts a new run, one step down from the one that ends at `end`.
    pub fn step(&mut self, run: usize, end: usize, side: Side) {
        self.0.truncate(end);
        for at in run..end {
            self.0.extend(self.0[at].child(side));
        }
    }
}

/// Divides pieces that hang below `position` between its sides.
pub(super) fn split(pieces: Pieces<'_>, position: Position) -> [(Side, Pieces<'_>); 2] {
    let right = position.child(Side::Right);
    let (before, after) = pieces.split_at(pieces.partition_point(|it| it.position() < right));
    [(Side::Left, before), (Side::Right, after)]
}

struct Walk<'a> {
    config: &'a Config,
    sources: Sources<'a>,
    records: Vec<u8>,
    edits: Vec<u8>,
    /// Each with the length that the records had when it was met.
    jobs: Vec<(usize, Job<'a>)>,
    tickets: Vec<Ticket>,
}

impl<'a> Walk<'a> {
    /// Makes the subtree at `old` the one with the hash `want`.
    fn node(
        &mut self,
        old: Place<'_>,
        want: Hash,
        run: usize,
        pieces: Pieces<'a>,
        update: Option<[Node<'a>; 2]>,
    ) {
        if let Some(update @ [before, after]) = update
            && (before.hash(), after.hash()) == (old.hash(), want)
            && old.missing() == Share::NONE
        {
            return self.update(old, update);
        }
        let pieces = self.sources.take(old.position, pieces);
        let source = self.sources.revealing(run, want);
        let has_news = source.is_some() || !pieces.is_empty() || self.sources.go_deeper(run);
        if old.hash() == want && (old.missing() == Share::NONE || !has_news) {
            return;
        }
        update.inspect(|[_, after]| old.prefetch(after.leaves()));
        old.open(|old, shape| match shape {
            Shape::Cell(cell) => {
                let sources = Sources(self.sources.0[run..].to_vec());
                self.read_later(&cell, Job { want, sources, pieces });
            }
            Shape::Branch { children, masked } => {
                let held = children.map(Place::hash);
                let wanted = match source.map(|source| source.view()) {
                    Some(View::Branch(left, right)) => Some([left.hash(), right.hash()]),
                    _ if !masked => (old.hash() == want).then_some(held),
                    _ => (Hash::of_branch(&held[0], &held[1]) == want).then_some(held),
                };
                let mask = wanted.is_none().then_some(want);
                if mask != masked.then(|| old.hash()) {
                    let (position, change) = (old.position, Change::Mask(mask));
                    Record { position, change }.encode(&mut self.records);
                }
                let end = self.sources.0.len();
                let sides = children.into_iter().zip(split(pieces, old.position));
                for ((child, (side, pieces)), want) in sides.zip(wanted.into_iter().flatten()) {
                    self.sources.step(run, end, side);
                    let update = update.and_then(|[a, b]| Some([a.child(side)?, b.child(side)?]));
                    self.node(child, want, end, pieces, update);
                }
            }
        });
    }

    /// Records what a block did to a complete subtree, to which no other fragment can add. Its
    /// cells need not be read. That is nearly all that a full node ever writes.
    fn update(&mut self, old: Place<'_>, [before, after]: [Node<'a>; 2]) {
        if before.hash() == after.hash() {
            return;
        }
        before.look_ahead();
        after.look_ahead();
        old.prefetch(after.leaves());
        old.open(|_, shape| match (shape, before.view(), after.view()) {
            (Shape::Branch { children, .. }, View::Branch(a, b), View::Branch(c, d)) => {
                self.update(children[0], [a, c]);
                self.update(children[1], [b, d]);
            }
            (Shape::Branch { .. }, ..) => unreachable!("a node with a branch's hash is a branch"),
            (Shape::Cell(cell), ..) => {
                let (position, hash) = (cell.id.position, after.hash());
                self.edits.clear();
                Editor::new(position, &mut self.edits).update(before, after, position.depth());
                if cell.edit_bytes() + self.edits.len() > MOST_EDIT_BYTES
                    || self.config.is_overfull(cell.base_bytes(), position.depth())
                {
                    let job = Job { want: hash, sources: Sources(vec![after]), pieces: &[] };
                    return self.read_later(&cell, job);
                }
                let content = Content::Edited(&self.edits);
                let change = Change::Cell { hash, missing: Share::NONE, content };
                Record { position, change }.encode(&mut self.records);
            }
        });
    }

    fn read_later(&mut self, cell: &CellAt<'_>, job: Job<'a>) {
        self.jobs.push((self.records.len(), job));
        self.tickets.push(cell.ticket());
    }
}
