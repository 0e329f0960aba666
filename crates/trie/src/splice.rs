//! Making an encoding from other encodings and from nodes, with no hashing.
//!
//! The result is only bytes, and nothing vouches for it. If its inputs were damaged, it fails to
//! verify.

use crate::codec::{BRANCH, EMPTY, LEAF, STUB, measure, shift, tag};
use crate::{Hash, MAX_NODES, Node, Position, View};

/// An encoding in the making. Nodes are pushed in pre-order: a branch, and then its two sides.
#[derive(Default)]
pub struct Splicer {
    tags: Vec<u8>,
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
    /// Starts again, in the same memory.
    pub fn clear(&mut self) {
        self.tags.clear();
        self.body.clear();
        (self.nodes, self.leaves) = (0, 0);
    }

    /// How many leaves have been pushed.
    pub fn leaves(&self) -> usize {
        self.leaves
    }

    /// Appends the encoding.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        out.reserve(self.tags.len() + self.body.len());
        out.extend_from_slice(&self.tags);
        out.extend_from_slice(&self.body);
    }

    /// Pushes a branch, whose sides come next.
    pub fn push_branch(&mut self) {
        self.tag(BRANCH);
    }

    /// Pushes a stub, or the empty subtree for [`Hash::EMPTY`].
    pub fn push_hash(&mut self, hash: Hash) {
        if hash == Hash::EMPTY {
            return self.tag(EMPTY);
        }
        self.tag(STUB);
        self.body.extend_from_slice(&hash.0);
    }

    /// Pushes all that `node`, which is at `depth`, reveals.
    pub fn push(&mut self, node: Node<'_>, depth: usize) {
        match node.view() {
            View::Branch(left, right) => {
                self.tag(BRANCH);
                self.push(left, depth + 1);
                self.push(right, depth + 1);
            }
            View::Leaf(leaf) => {
                self.tag(LEAF);
                self.body.extend_from_slice(&leaf.key.0[depth / 8..]);
                self.body.push(leaf.value.as_bytes().len() as u8);
                self.body.extend_from_slice(leaf.value.as_bytes());
            }
            View::Empty | View::Stub => self.push_hash(node.hash()),
        }
    }

    /// Pushes the fragment that has these bytes. `None` if even their shape is malformed.
    pub fn push_encoded(&mut self, bytes: &[u8]) -> Option<()> {
        let (nodes, leaves) = measure(bytes, MAX_NODES).ok()?;
        let (tags, body) = bytes.split_at(nodes.div_ceil(4));
        // If the last byte of tags is partly used, the new ones are shifted to follow on in it.
        match (2 * (self.nodes % 4), self.tags.pop_if(|_| !self.nodes.is_multiple_of(4))) {
            (used, Some(mut open)) => {
                for byte in tags {
                    self.tags.push(open | byte >> used);
                    open = byte << (8 - used);
                }
                self.tags.push(open);
            }
            (_, None) => self.tags.extend_from_slice(tags),
        }
        (self.nodes, self.leaves) = (self.nodes + nodes, self.leaves + leaves);
        self.tags.truncate(self.nodes.div_ceil(4));
        self.body.extend_from_slice(body);
        Some(())
    }

    /// Pushes `node`, which is at `depth`, with each stub replaced by what `old` has in its place.
    ///
    /// `old` is the encoding, without stubs, of the subtree that an update made `node` from.
    /// `None` if it cannot be that, and then nothing sensible has been pushed.
    pub fn push_over(&mut self, node: Node<'_>, depth: usize, old: &[u8]) -> Option<()> {
        let (nodes, _) = measure(old, MAX_NODES).ok()?;
        let (tags, body) = old.split_at(nodes.div_ceil(4));
        self.over(node, depth, &mut Old { tags, next: 0, body })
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
            self.push(node, depth);
        }
        Some(())
    }

    #[inline]
    fn tag(&mut self, tag: u8) {
        match self.tags.get_mut(self.nodes / 4) {
            Some(open) => *open |= tag << shift(self.nodes),
            None => self.tags.push(tag << shift(0)),
        }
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
