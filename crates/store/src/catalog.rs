//! Which versions are kept. It changes only by [`Note`]s, the same way live and in recovery.

use std::collections::VecDeque;

use bytes::{Buf, BufMut};

use crate::root::Root;
use crate::version::Version;

/// How many versions behind the head still remember their child's witness.
const RECENT: usize = 3;

/// What a batch leaves as the head.
#[derive(Clone)]
pub(crate) struct Note {
    pub height: u64,
    pub head: Root,
    /// Earlier heads, newest first, whose pages are linked to again wherever a hash turns out to
    /// be the same. They are kept until the head is complete: under a hole nothing can be judged.
    pub salvage: Vec<Root>,
}

impl Note {
    pub fn roots(&self) -> impl Iterator<Item = &Root> {
        std::iter::once(&self.head).chain(&self.salvage)
    }

    /// Makes `root` the newest of the earlier heads.
    pub fn add_salvage(&mut self, root: Root) {
        if root.link().is_some() && self.salvage.iter().all(|kept| kept.link() != root.link()) {
            self.salvage.insert(0, root);
        }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.height);
        // The count is the sum of its bytes, and ends with the first that is not 255.
        out.put_bytes(u8::MAX, self.salvage.len() / 255);
        out.put_u8((self.salvage.len() % 255) as u8);
        self.roots().for_each(|root| root.encode(out));
    }

    pub fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let height = bytes.try_get_u64_le().ok()?;
        let digits = bytes.split_off(..=bytes.iter().position(|byte| *byte != u8::MAX)?)?;
        let count: usize = digits.iter().copied().map(usize::from).sum();
        let head = Root::decode(bytes)?;
        let salvage = (0..count).map(|_| Root::decode(bytes)).collect::<Option<_>>()?;
        Some(Self { height, head, salvage })
    }
}

#[derive(Default)]
pub(crate) struct Catalog {
    /// Final versions at consecutive heights, with their pages. The head is last.
    pub kept: VecDeque<(Version, Root)>,
    pub salvage: Vec<Root>,
    /// Oldest first.
    pub staged: Vec<Version>,
}

impl Catalog {
    pub fn head(&self) -> Option<&Version> {
        self.kept.back().map(|(version, _)| version)
    }

    /// The note that would change nothing.
    pub fn note(&self) -> Option<Note> {
        let (version, head) = self.kept.back()?;
        Some(Note { height: version.height(), head: head.clone(), salvage: self.salvage.clone() })
    }

    /// Newest first, staged ones last: a final version with the same root has more to give.
    pub fn versions(&self) -> impl Iterator<Item = &Version> {
        self.kept.iter().rev().map(|(version, _)| version).chain(self.staged.iter().rev())
    }

    /// Makes `handle`, which is the version that the note names, the head. If that version is the
    /// head already, the old handle stays and gets the note's pages. Returns the head.
    pub fn apply(&mut self, note: Note, handle: Version, retain: usize) -> Version {
        self.salvage = note.salvage;
        if let Some((head, root)) = self.kept.back_mut().filter(|(head, _)| *head == handle) {
            head.store(note.head.clone());
            *root = note.head;
            return head.clone();
        }
        if self.head().and_then(|head| head.height().checked_add(1)) != Some(note.height) {
            self.kept.clear();
        }
        handle.store(note.head.clone());
        self.staged.retain(|staged| staged.descends_from(&handle));
        self.kept.push_back((handle.clone(), note.head));
        if self.kept.len() - 1 > retain {
            self.kept.pop_front();
        }
        if let Some((old, _)) = self.kept.iter().nth_back(RECENT + 1) {
            old.forget_witnesses();
        }
        handle
    }

    /// Notes that rebuild the final versions from nothing.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        for (version, head) in &self.kept {
            let last = Some(version) == self.head();
            let salvage = if last { self.salvage.clone() } else { Vec::new() };
            Note { height: version.height(), head: head.clone(), salvage }.encode(&mut out);
        }
        out
    }
}
