//! Writing paths in [the encoding of a fragment](crate::codec).

use std::hint::select_unpredictable;

use super::Paths;
use super::follow::{Bottom, Follower};
use crate::codec::{BRANCH, EMPTY, LEAF, STUB, shift};
use crate::leaf::in_key_order;
use crate::pairs::side_of;
use crate::{Hash, Key, Leaf, Position};

impl Paths {
    /// Appends the bytes of the fragment that has all of them.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        self.encode_all_below(Position::ROOT, out);
    }

    /// The same for all that they reveal from `position` down. False if they have no node there.
    pub fn encode_all_below(&self, position: Position, out: &mut Vec<u8>) -> bool {
        let Some((hash, source)) = self.node(position) else { return false };
        let keys = source.map(|it| &it.record.leaf.key).take_while(|key| position.covers(key));
        encode(Follower::new([source], position.depth(), hash), keys, out);
        true
    }

    /// Appends the bytes of the least fragment at `position` that settles those of `keys` that pass through
    /// it, as far as these paths do. False if they have no node there.
    pub fn encode_below(&self, position: Position, keys: &[Key], out: &mut Vec<u8>) -> bool {
        let Some((hash, source)) = self.node(position) else { return false };
        let follower = Follower::new([source], position.depth(), hash);
        encode(follower, position.select(&in_key_order(keys)).iter(), out);
        true
    }

    /// The same, but the path of each key ends in a stub at the depth that `end` gives it.
    pub fn encode_tops(
        &self,
        position: Position,
        keys: &[Key],
        end: impl Fn(&Key) -> usize,
        out: &mut Vec<u8>,
    ) -> bool {
        let Some((hash, mut source)) = self.node(position) else { return false };
        let (mut encoder, keys) = (Encoder::new(out), in_key_order(keys));
        // The nodes to come, the next one last, each with the keys that pass through it.
        let mut awaited = vec![(position.depth(), hash, position.select(&keys))];
        while let Some((depth, hash, keys)) = awaited.pop() {
            let found = keys.iter().find(|key| end(key) > depth);
            let found = found.and_then(|key| source.find(key, depth));
            if let Some(pair) = found.and_then(|it| it.branch(depth)) {
                let (left, right) = Key::split(keys, depth);
                encoder.tag_if(true, BRANCH);
                awaited.extend([(depth + 1, &pair.0[1], right), (depth + 1, &pair.0[0], left)]);
            } else if let Some(leaf) = found.and_then(|it| it.record.leaf()) {
                encoder.leaf(leaf, depth);
            } else {
                encoder.bare_if(true, hash);
            }
        }
        encoder.finish();
        true
    }
}

fn encode<'k>(mut follower: Follower<'_>, keys: impl Iterator<Item = &'k Key>, out: &mut Vec<u8>) {
    let (mut encoder, top) = (Encoder::new(out), follower.bottom.hash);
    // The right side of each branch at which the last path went left, and its depth.
    let mut awaited = Vec::<(usize, &Hash)>::with_capacity(32);
    for key in keys {
        let Some(step) = follower.follow(key) else { continue };
        while let Some((_, hash)) = awaited.pop().filter(|(depth, _)| *depth > step.from) {
            encoder.bare_if(true, hash);
        }
        for &(from, pairs) in step.stretches {
            for (pair, depth) in pairs.iter().zip(from..) {
                // The processor cannot guess a turn, so both sides are offered and one is kept.
                let is_right = side_of(key, depth) == 1;
                encoder.tag_if(true, BRANCH);
                encoder.bare_if(is_right, &pair.0[0]);
                awaited.push((depth + 1, &pair.0[1]));
                awaited.truncate(awaited.len() - usize::from(is_right));
            }
        }
        match follower.bottom {
            Bottom { depth, leaf: Some(leaf), .. } => encoder.leaf(leaf, depth),
            Bottom { hash, .. } => encoder.bare_if(true, hash),
        }
    }
    awaited.iter().rev().for_each(|(_, hash)| encoder.bare_if(true, hash));
    encoder.bare_if(encoder.count == 0, top);
    encoder.finish();
}

struct Encoder<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
    /// The whole bytes of the shape, the byte after them, and how many tags there are in all.
    tags: Vec<u8>,
    last: u8,
    count: usize,
}

impl<'a> Encoder<'a> {
    fn new(out: &'a mut Vec<u8>) -> Self {
        Self { start: out.len(), out, tags: Vec::with_capacity(32), last: 0, count: 0 }
    }

    /// Puts the shape in front of the hashes and leaves.
    fn finish(self) {
        let Self { out, start, mut tags, last, count } = self;
        tags.extend((count % 4 > 0).then_some(last));
        out.extend_from_slice(&tags);
        let body = start..out.len() - tags.len();
        out.copy_within(body, start + tags.len());
        out[start..][..tags.len()].copy_from_slice(&tags);
    }

    #[inline(always)]
    fn tag_if(&mut self, is_kept: bool, tag: u8) {
        self.last |= select_unpredictable(is_kept, tag, 0) << shift(self.count);
        self.count += usize::from(is_kept);
        let is_full = self.count / 4 > self.tags.len();
        self.tags.push(self.last);
        self.tags.truncate(self.count / 4);
        self.last = select_unpredictable(is_full, 0, self.last);
    }

    #[inline(always)]
    fn bare_if(&mut self, is_kept: bool, hash: &Hash) {
        let (is_stub, end) = (*hash != Hash::EMPTY, self.out.len());
        self.tag_if(is_kept, select_unpredictable(is_stub, STUB, EMPTY));
        self.out.extend_from_slice(&hash.0);
        self.out.truncate(end + 32 * usize::from(is_kept & is_stub));
    }

    fn leaf(&mut self, Leaf { key, value }: &Leaf, depth: usize) {
        self.tag_if(true, LEAF);
        self.out.extend_from_slice(&key.0[depth / 8..]);
        self.out.push(value.as_bytes().len() as u8);
        self.out.extend_from_slice(value.as_bytes());
    }
}
