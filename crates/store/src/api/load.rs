//! The bulk load of a whole state: runs are cut from the stream, and made on several cores.

use std::io;
use std::sync::{Arc, mpsc};

use kestrel_trie::{Fragment, Fringe, Hash, Leaf, Node, NodeId, Position, View, stream};
use rayon::prelude::*;

use super::Store;
use crate::config::Config;
use crate::cores::{Cores, pool};
use crate::draft::{Draft, Target};
use crate::error::{Error, Result};
use crate::files::Trust;
use crate::params::LEAF_BYTES;
use crate::run::{Run, RunWriter};
use crate::share::Share;
use crate::tree::top::Top;
use crate::version::Version;

impl Store {
    /// Stores these leaves, in ascending order of key, as height 0 of a store that has no head.
    ///
    /// It is durable and sealed once it returns. If it is cut short, there is all of it or no head.
    pub fn load(&self, leaves: impl IntoIterator<Item = Leaf>) -> Result<Version> {
        self.load_at(0, leaves)
    }

    /// The same for any height.
    pub fn load_at(&self, height: u64, leaves: impl IntoIterator<Item = Leaf>) -> Result<Version> {
        self.load_if(height, leaves, None)
    }

    /// The same, but it stores nothing unless they have this `root`.
    pub fn load_trusted(
        &self,
        height: u64,
        root: Hash,
        leaves: impl IntoIterator<Item = Leaf>,
    ) -> Result<Version> {
        self.load_if(height, leaves, Some(root))
    }

    fn load_if(
        &self,
        height: u64,
        leaves: impl IntoIterator<Item = Leaf>,
        root: Option<Hash>,
    ) -> Result<Version> {
        let (_maintenance, files) = (self.0.maintenance.lock(), &self.0.files);
        if self.head().is_some() || self.is_opening() {
            return Err(Error::NotEmpty);
        }
        // Recovery would take the runs of a failed load for a part of whatever is written next.
        let head = self.write_all(height, leaves, root).inspect_err(|_| {
            files.unused(u64::MAX).into_iter().for_each(|name| files.delete(name, u64::MAX));
        })?;
        self.sync()?;
        while self.seal_next()? {}
        Ok(head)
    }

    fn write_all(
        &self,
        height: u64,
        leaves: impl IntoIterator<Item = Leaf>,
        root: Option<Hash>,
    ) -> Result<Version> {
        let mut writer = self.0.writer.lock();
        let (config, sequence) = (&self.0.config, *writer.stored.sequence);
        let make = |(position, leaves): (Position, Vec<Leaf>)| -> Result<Run> {
            let subtree = Fragment::from_leaves(position, &leaves).expect("they were cut there");
            let mut run =
                RunWriter::new(position, &vec![None; position.depth()], LEAF_BYTES * leaves.len());
            push(&mut run, config, subtree.root(), position);
            let unreadable = || io::Error::other("a file did not read back as it was written");
            Ok(self.keep_run(sequence + 1, &run.finish(), Trust::Sync)?.ok_or_else(unreadable)?)
        };
        let (sender, parts) = mpsc::sync_channel(0);
        let (mut runs, pool) = (Ok(Vec::new()), pool(usize::MAX)?);
        // A branch above two runs must be a real one, and never as deep as a key is long.
        let most = (config.run_bytes() as usize / LEAF_BYTES).max(4);
        pool.in_place_scope(|scope| {
            scope.spawn(|_| runs = parts.into_iter().par_bridge().map(make).collect());
            // If nobody takes a subtree, a run has failed, and that error is the one to give.
            let send = move |position, leaves| drop(sender.send((position, leaves)));
            stream::fold(leaves, most, send, |(), ()| ()).map_err(|it| Error::Unsorted(it.0))
        })?;

        let place =
            |top: Arc<Top>, run: Run| top.with_run(0, run.position, run.subtree, &run.masks);
        let top = runs?.into_iter().fold(Top::empty(), place);
        if let Some(root) = root.filter(|it| *it != top.hash) {
            return Err(Error::WrongRoot(root));
        }
        let (head, nothing) =
            (Version::bare(self.0.cells.clone(), height, top.hash), Draft::default());
        let before = std::mem::replace(&mut writer.stored.top, top);
        writer.is_suspect = false;
        let target = Target::bare(head.root());
        let committed =
            writer.commit(&self.0.files, height, target, nothing, Cores::ONE, |_, _| ());
        committed.inspect_err(|_| writer.stored.top = before)?;
        head.store(writer.stored.clone());
        self.0.catalog.write().advance(head.clone(), config.retain);
        Ok(head)
    }
}

/// Pushes a whole subtree, as cells.
fn push(run: &mut RunWriter, config: &Config, node: Node<'_>, position: Position) {
    let fringe = Fringe { leaves: node.leaves(), stubs: &[] };
    match node.view() {
        View::Branch(left, right) if !config.fits_cell(fringe, position.depth()) => {
            let at = position.children();
            run.push_branch(None);
            push(run, config, left, at.0);
            push(run, config, right, at.1);
        }
        _ => run.push_cell(NodeId { position, hash: node.hash() }, Share::NONE, fringe),
    }
}
