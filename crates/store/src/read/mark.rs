//! The *mark pass*: listing what is missing under a root. Each node says whether its subtree is
//! complete, so what is held is not walked.

use kestrel_trie::{Node, NodeId, Position, View};

use super::cells::Cells;
use crate::error::Result;
use crate::share::Share;
use crate::tree::{Place, Shape, Snapshot, Ticket};

/// In order, each incomplete subtree at `depth` and each hole above that depth, with the share of
/// it that is missing. It skips those that end before `from`, and lists at most `limit`.
pub(crate) fn mark(
    cells: &Cells,
    snapshot: &Snapshot,
    from: Position,
    depth: usize,
    limit: usize,
) -> Result<Vec<(NodeId, Share)>> {
    let mut mark = Mark { from, depth, limit, found: Vec::new(), tickets: Vec::new() };
    mark.in_tree(snapshot.root());
    let tickets = std::mem::take(&mut mark.tickets);
    cells.verified(&tickets, &mut |number, node| match node {
        Some(node) => mark.in_cell(node, tickets[number].id.position),
        None => mark.found.push((tickets[number].id, Share::ALL)),
    })?;
    mark.found.sort_unstable_by_key(|(id, _)| id.position);
    mark.found.truncate(limit);
    Ok(mark.found)
}

struct Mark {
    from: Position,
    depth: usize,
    limit: usize,
    found: Vec<(NodeId, Share)>,
    /// Incomplete cells above `depth`. Each adds to the list, except perhaps the one at `from`.
    tickets: Vec<Ticket>,
}

impl Mark {
    fn is_before_start(&self, position: Position) -> bool {
        let start = self.from.first_key();
        position.first_key() < start && !position.covers(&start)
    }

    fn in_tree(&mut self, place: Place<'_>) {
        let is_enough = self.found.len() + self.tickets.len() > self.limit;
        if is_enough || self.is_before_start(place.position) || place.missing() == Share::NONE {
            return;
        }
        if place.position.depth() >= self.depth {
            return self.found.push((place.id(), place.missing()));
        }
        place.open(|place, shape| match shape {
            Shape::Branch { masked: true, .. } => self.found.push((place.id(), Share::ALL)),
            Shape::Branch { children, .. } => children.into_iter().for_each(|it| self.in_tree(it)),
            Shape::Cell(cell) => self.tickets.push(cell.ticket()),
        });
    }

    fn in_cell(&mut self, node: Node<'_>, position: Position) {
        match node.view() {
            _ if node.is_whole() || self.is_before_start(position) => {}
            View::Branch(left, right) if position.depth() < self.depth => {
                let at = position.children();
                self.in_cell(left, at.0);
                self.in_cell(right, at.1);
            }
            _ => self.found.push((NodeId { position, hash: node.hash() }, Share::of_node(node))),
        }
    }
}
