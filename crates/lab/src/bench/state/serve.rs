//! What it costs a restarted, cold full node to serve a fill, without the network.

use std::thread;

use anyhow::Context;
use kestrel_store::{Limit, Store};
use kestrel_trie::{NodeId, Position, side_by_side};

use super::{Figures, blocks::head, chunk_depth, meter::timed};

/// Of a larger state only the first so many chunks are served, which is up to 2 GB.
const MOST_CHUNKS: usize = 8192;

pub fn measure(accounts: u32, slice: u32, full: &Store) -> anyhow::Result<Figures> {
    let (source, depth) = (head(full)?, chunk_depth(accounts));
    let top = source.subtree(Position::ROOT, Limit::Levels(depth))?.context("it has no root")?;
    let mut ids = top.stubs();
    let leaves_a_chunk = f64::from(accounts / slice) / ids.len() as f64;
    ids.truncate(MOST_CHUNKS);
    let leaves = leaves_a_chunk * ids.len() as f64;

    // Joiners spread over their servers, so no server sees its keys asked for in order.
    ids.sort_by_key(|id| id.hash);
    let export = |id: &NodeId| -> anyhow::Result<usize> {
        Ok(source.export(*id, usize::MAX)?.context("the source lacks a subtree")?.len())
    };
    let threads = thread::available_parallelism()?.get().div_ceil(2).min(4);
    let each = |first| -> anyhow::Result<usize> {
        ids.iter().skip(first).step_by(threads).map(export).sum()
    };
    let (bytes, serving) =
        timed(|| side_by_side(0..threads, each).into_iter().sum::<anyhow::Result<usize>>())?;
    Ok(vec![
        ("cold_serve_mb_per_s", bytes as f64 / 1e6 / serving.wall * 1e3),
        ("cold_serve_accounts_per_s", leaves / serving.wall * 1e3),
        ("serve_accounts_per_cpu_s", leaves / serving.cpu * 1e3),
    ])
}
