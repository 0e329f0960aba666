//! The two ends of a join, without the network: a restarted, cold server and a blank joiner.

use std::{
    fs::{self, File},
    path::Path,
};

use anyhow::{Context, ensure};
use kestrel_store::{Limit, Store, Version};
use kestrel_trie::{Fragment, Position};
use rustix::fs::{Advice, fadvise};

use super::meter::timed;

/// About what a joiner asks for at once.
const CHUNK_LEAVES: u32 = 4096;

/// Milliseconds in all.
#[derive(Default)]
pub struct Fill {
    pub leaves: f64,
    pub serve_wall: f64,
    pub serve_cpu: f64,
    /// Verifying, writing and upkeep.
    pub import_cpu: f64,
}

/// Copies `source` to a joiner whose head has the same root.
pub fn fill(source: &Version, joiner: &Store, accounts: u32) -> anyhow::Result<Fill> {
    let depth = (accounts / CHUNK_LEAVES).max(1).ilog2() as usize;
    joiner.import(source.subtree(Position::ROOT, Limit::Levels(depth))?.as_slice())?;
    let missing = joiner.missing(Position::ROOT, depth, usize::MAX)?.context("it has no head")?;
    let mut chunks = missing.subtrees;
    // Joiners spread over their servers, so no server sees its keys asked for in order.
    chunks.sort_by_key(|id| id.hash);

    let mut fill = Fill::default();
    for id in chunks {
        let (bytes, serve) =
            timed(|| source.export(id, usize::MAX)?.context("the source lacks a subtree"))?;
        let (leaves, import) = timed(|| {
            let chunk = Fragment::verify(&bytes, id)?;
            joiner.import(&[&chunk])?;
            while joiner.maintain()? {}
            Ok(chunk.leaves().len())
        })?;
        fill.leaves += leaves as f64;
        fill.serve_wall += serve.wall;
        fill.serve_cpu += serve.cpu;
        fill.import_cpu += import.cpu;
    }
    ensure!(joiner.is_complete(), "the joiner is not complete after the fill");
    Ok(fill)
}

/// Drops the files under `path` from the operating system's cache.
pub fn evict(path: &Path) -> anyhow::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict(&entry?.path()));
    }
    let file = File::open(path)?;
    file.sync_data()?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}
