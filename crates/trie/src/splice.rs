//! Encoding an updated subtree from its old bytes and the touched paths, with no hashing.
//!
//! The result is only bytes. If the old ones were wrong, it fails to verify, as they would have.

use crate::codec::{BRANCH, EMPTY, LEAF, encode_leaf, measure, shift, tag};
use crate::{MAX_NODES, Node, Position, View};

/// Makes such encodings, one at a time, in memory that it uses again.
#[derive(Default)]
pub struct Splicer {
    /// The tags, and in the end the body after them.
    out: Vec<u8>,
    body: Vec<u8>,
    nodes: usize,
    leaves: usize,
}

/// What is left of the old encoding.
struct Old<'a> {
    tags: &'a [u8],
    next: usize,
    body: &'a [u8],
}

impl Splicer {
    /// The encoding of `node`, which is at `depth`, with each stub replaced by what `old` has in
    /// its place; and how many leaves that holds.
    ///
    /// `old` is the encoding, without stubs, of the subtree that an update made `node` from.
    /// `None` if it cannot be that.
    pub fn splice(&mut self, node: Node<'_>, depth: usize, old: &[u8]) -> Option<(&[u8], usize)> {
        let (nodes, _) = measure(old, MAX_NODES).ok()?;
        let (tags, body) = old.split_at(nodes.div_ceil(4));
        self.out.clear();
        self.out.resize((nodes + node.node_count()).div_ceil(4), 0);
        self.body.clear();
        (self.nodes, self.leaves) = (0, 0);
        self.over(node, depth, &mut Old { tags, next: 0, body })?;
        self.out.truncate(self.nodes.div_ceil(4));
        self.out.extend_from_slice(&self.body);
        Some((&self.out, self.leaves))
    }

    fn over(&mut self, node: Node<'_>, depth: usize, old: &mut Old<'_>) -> Option<()> {
        if node.is_stub() {
            let body = old.body;
            old.pass(depth, &mut |tag| self.tag(tag))?;
            self.body.extend_from_slice(&body[..body.len() - old.body.len()]);
        } else if let (View::Branch(left, right), false) = (node.view(), node.is_whole()) {
            (old.tag()? == BRANCH).then(|| self.tag(BRANCH))?;
            self.over(left, depth + 1, old)?;
            self.over(right, depth + 1, old)?;
        } else {
            old.pass(depth, &mut |_| {})?;
            self.whole(node, depth);
        }
        Some(())
    }

    fn whole(&mut self, node: Node<'_>, depth: usize) {
        match node.view() {
            View::Branch(left, right) => {
                self.tag(BRANCH);
                self.whole(left, depth + 1);
                self.whole(right, depth + 1);
            }
            View::Leaf(leaf) => {
                self.tag(LEAF);
                encode_leaf(leaf, depth, &mut self.body);
            }
            View::Empty | View::Stub => self.tag(EMPTY),
        }
    }

    #[inline]
    fn tag(&mut self, tag: u8) {
        self.out[self.nodes / 4] |= tag << shift(self.nodes);
        self.nodes += 1;
        self.leaves += usize::from(tag == LEAF);
    }
}

impl Old<'_> {
    #[inline]
    fn tag(&mut self) -> Option<u8> {
        self.next += 1;
        tag(self.tags, self.next - 1).ok()
    }

    /// Moves past a subtree, and gives `visit` its tags.
    fn pass(&mut self, depth: usize, visit: &mut impl FnMut(u8)) -> Option<()> {
        let tag = self.tag()?;
        visit(tag);
        match tag {
            EMPTY => {}
            LEAF => {
                let (length, rest) = self.body.get(32 - depth / 8..)?.split_first()?;
                self.body = rest.get(usize::from(*length)..)?;
            }
            BRANCH if depth < Position::MAX_DEPTH => {
                self.pass(depth + 1, visit)?;
                self.pass(depth + 1, visit)?;
            }
            _ => return None,
        }
        Some(())
    }
}
