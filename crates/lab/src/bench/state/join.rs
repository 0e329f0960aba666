//! The two ends of a join, without the network: a restarted, cold server and a blank joiner.
//!
//! The server's replies are made first and kept in memory, so that each end has the cores to itself.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use kestrel_store::{Limit, Store};
use kestrel_trie::{Fragment, Leaf, NodeId, Position, side_by_side};

use super::{
    Figures, Options,
    blocks::{commit, head, keys},
    meter::{Series, timed},
    workload::Workload,
};

/// About what a joiner asks for at once.
const CHUNK_LEAVES: u32 = 4096;
/// Of a larger state only the first so many chunks are copied, which is up to 2 GB.
const MOST_CHUNKS: usize = 8192;
/// The joiner executes so many blocks from witnesses before its fill, and up to as many beside it.
const JOINER_BLOCKS: usize = 20;
const BLOCK_TIME: Duration = Duration::from_secs(1);

struct Block {
    changes: Vec<Leaf>,
    parent: NodeId,
    witness: Vec<u8>,
}

impl Block {
    /// Returns the CPU time of the commit, in milliseconds.
    fn execute(&self, joiner: &Store) -> anyhow::Result<f64> {
        let witness = Fragment::verify(&self.witness, self.parent)?;
        Ok(commit(joiner, &self.changes, Some(&witness))?.iter().map(|cost| cost.cpu).sum())
    }
}

pub fn measure(
    options: &Options,
    full: Store,
    joiner: &Store,
    workload: &mut Workload,
) -> anyhow::Result<Figures> {
    // As many as a node has for the fill.
    let threads = thread::available_parallelism()?.get().div_ceil(2).min(4);
    let source = head(&full)?;
    let depth = (options.accounts / CHUNK_LEAVES).max(1).ilog2() as usize;
    let top = source.subtree(Position::ROOT, Limit::Levels(depth))?.context("it has no root")?;
    let mut ids = top.stubs();
    let is_all = ids.len() <= MOST_CHUNKS;
    ids.truncate(MOST_CHUNKS);

    // Joiners spread over their servers, so no server sees its keys asked for in order.
    ids.sort_by_key(|id| id.hash);
    let export = |id: &NodeId| {
        Ok((*id, source.export(*id, usize::MAX)?.context("the source lacks a subtree")?))
    };
    let (mut chunks, serving) = timed(|| in_turn(&ids, threads, export))?;
    chunks.sort_by_key(|(id, _)| id.position);
    let megabytes = chunks.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() as f64 / 1e6;

    let mut blocks = Vec::new();
    for _ in 0..2 * JOINER_BLOCKS {
        let (parent, changes) = (head(&full)?, workload.block());
        commit(&full, &changes, None)?;
        let witness = parent.prove(&keys(&changes))?.encode();
        blocks.push(Block { changes, parent: NodeId::root(parent.root()), witness });
    }
    joiner.jump(source.height(), source.root())?;
    drop((source, full));

    let (early, late) = blocks.split_at(JOINER_BLOCKS);
    let joiner_cpu = Series(early.iter().map(|it| it.execute(joiner)).collect::<Result<_, _>>()?);
    joiner.import(&[top])?;
    let import = |(id, bytes): &(NodeId, Vec<u8>)| {
        let chunk = Fragment::verify(bytes, *id)?;
        joiner.import(&[&chunk])?;
        Ok(chunk.leaves().len())
    };
    let is_done = AtomicBool::new(false);
    let (leaves, importing) = timed(|| {
        thread::scope(|scope| {
            let follower = scope.spawn(|| follow(joiner, late, &is_done));
            let leaves = in_turn(&chunks, threads, import);
            is_done.store(true, Relaxed);
            follower.join().expect("it does not panic")?;
            joiner.flush()?;
            Ok(leaves?.into_iter().sum::<usize>() as f64)
        })
    })?;
    ensure!(!is_all || joiner.is_complete(), "the joiner is not complete after the fill");
    Ok(vec![
        ("joiner_commit_cpu_ms", joiner_cpu.mean()),
        ("cold_serve_mb_per_s", megabytes / serving.wall * 1e3),
        ("cold_serve_accounts_per_s", leaves / serving.wall * 1e3),
        ("serve_accounts_per_cpu_s", leaves / serving.cpu * 1e3),
        ("import_mb_per_s", megabytes / importing.wall * 1e3),
        ("import_accounts_per_cpu_s", leaves / importing.cpu * 1e3),
    ])
}

/// Executes a block a second until the fill is done, which must be before the blocks run out.
fn follow(joiner: &Store, blocks: &[Block], is_done: &AtomicBool) -> anyhow::Result<()> {
    let began = Instant::now();
    for (block, number) in blocks.iter().zip(1..) {
        block.execute(joiner)?;
        while began.elapsed() < BLOCK_TIME * number {
            if is_done.load(Relaxed) {
                return Ok(());
            }
            thread::sleep(BLOCK_TIME / 100);
        }
    }
    eprintln!("the fill outlasted the blocks, so `import_mb_per_s` is too high");
    Ok(())
}

/// What `work` makes of each item, on so many threads that take the items in turn.
fn in_turn<I: Sync, T: Send>(
    items: &[I],
    threads: usize,
    work: impl Fn(&I) -> anyhow::Result<T> + Sync,
) -> anyhow::Result<Vec<T>> {
    let each = |first| Vec::from_iter(items.iter().skip(first).step_by(threads).map(&work));
    side_by_side(0..threads, each).into_iter().flatten().collect()
}
