//! The joiner's process. It stores what it is sent, and prints its figures as JSON.

use std::{
    os::unix::net::UnixStream,
    path::PathBuf,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use kestrel_store::{Config, Store, verify_export};
use kestrel_trie::{Key, NodeId, Position};

use super::super::{
    Figures,
    blocks::{commit, head, upkeep},
    confine, evict,
    meter::{Cost, Series, timed},
    peak_resident_bytes,
};
use super::BLOCKS_BEFORE_FILL;
use super::wire::{Wire, decode_changes, verify_paths};

/// As in a node.
const UPKEEP_REST: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    socket: PathBuf,
    path: PathBuf,
    cores: usize,
    importers: usize,
    chunk_depth: usize,
    retain: usize,
    memory_mb: u64,
    page_cache_mb: u64,
}

pub fn run(options: &Options) -> anyhow::Result<()> {
    confine(options.cores)?;
    let connect = || anyhow::Ok(Wire(UnixStream::connect(&options.socket)?));
    let (mut wire, fills) = (connect()?, Vec::from_iter((0..options.importers).map(|_| connect())));
    let config = Config {
        retain: options.retain,
        memory_bytes: options.memory_mb << 20,
        page_cache_bytes: options.page_cache_mb << 20,
        ..Config::default()
    };
    let joiner = Joiner {
        store: Store::open(&options.path, config)?,
        chunk_depth: options.chunk_depth,
        chunks: 0.into(),
        bytes: 0.into(),
        leaves: 0.into(),
    };

    let mut cpu = Series::default();
    for _ in 0..BLOCKS_BEFORE_FILL {
        let [executing, writing] = joiner.block(&mut wire)?.context("the source has gone")?;
        cpu.0.push(executing.cpu + writing.cpu + upkeep(&joiner.store)?);
        joiner.acknowledge(&mut wire)?;
    }
    let mut figures = vec![("joiner_commit_cpu_ms", cpu.mean())];
    figures.extend(joiner.follow(wire, fills.into_iter().collect::<Result<_, _>>()?)?);

    let (held, root) = (joiner.store.progress(), head(&joiner.store)?.root());
    figures.push(("joiner_peak_heap_gb", peak_resident_bytes()? / 1e9));
    drop(joiner);
    evict(&options.path)?;
    let (store, reopening) = timed(|| Ok(Store::open(&options.path, config)?))?;
    ensure!((store.progress(), head(&store)?.root()) == (held, root), "a restart lost something");
    figures.extend([("joiner_held", held), ("joiner_reopen_ms", reopening.wall)]);
    println!("{}", serde_json::to_string(&figures)?);
    Ok(())
}

struct Joiner {
    store: Store,
    chunk_depth: usize,
    /// What has been imported.
    chunks: AtomicU64,
    bytes: AtomicU64,
    leaves: AtomicU64,
}

impl Joiner {
    /// Takes blocks and chunks until the source has no more, with the upkeep beside them.
    fn follow(&self, mut wire: Wire, fills: Vec<Wire>) -> anyhow::Result<Figures> {
        let (mut to_root, mut finalize) = (Series::default(), Series::default());
        let (is_over, before, mut peak_disk) = (AtomicBool::new(false), self.store.stats(), 0);
        let mut blocks = || -> anyhow::Result<()> {
            while let Some([executing, writing]) = self.block(&mut wire)? {
                if !self.store.is_complete() {
                    to_root.0.push(executing.wall);
                    finalize.0.push(writing.wall);
                }
                peak_disk = peak_disk.max(self.store.stats().disk_bytes);
                self.acknowledge(&mut wire)?;
            }
            Ok(())
        };
        let maintain = || -> anyhow::Result<()> {
            while !is_over.load(Relaxed) {
                if !self.store.maintain()? {
                    thread::sleep(UPKEEP_REST);
                }
            }
            Ok(self.store.flush()?)
        };
        let ((), cost) = timed(|| {
            thread::scope(|scope| {
                let mut threads = vec![scope.spawn(maintain)];
                threads.extend(fills.into_iter().map(|wire| scope.spawn(|| self.import(wire))));
                let followed = blocks();
                is_over.store(true, Relaxed);
                threads.into_iter().try_for_each(|it| it.join().expect("it does not panic"))?;
                followed
            })
        })?;
        let has_every_chunk = self.chunks.load(Relaxed) == 1 << self.chunk_depth;
        ensure!(!has_every_chunk || self.store.is_complete(), "the fill left holes");

        let (after, blocks) = (self.store.stats(), finalize.0.len() as f64);
        let merged = after.merged_bytes - before.merged_bytes;
        let written = after.written_bytes - before.written_bytes;
        Ok(vec![
            ("joiner_blocks", blocks),
            ("joiner_to_root_p50_ms", to_root.percentile(50)),
            ("joiner_to_root_p99_ms", to_root.percentile(99)),
            ("joiner_finalize_p50_ms", finalize.percentile(50)),
            ("joiner_finalize_p99_ms", finalize.percentile(99)),
            ("joiner_cpu_ms_per_block", cost.cpu / blocks),
            ("joiner_written_mb_per_block", written as f64 / 1e6 / blocks),
            ("joiner_merged_mb_per_block", merged as f64 / 1e6 / blocks),
            ("import_mb_per_s", self.bytes.load(Relaxed) as f64 / 1e6 / cost.wall * 1e3),
            ("import_accounts_per_cpu_s", self.leaves.load(Relaxed) as f64 / cost.cpu * 1e3),
            ("joiner_index_gb", after.memory_bytes as f64 / 1e9),
            ("joiner_log_gb", after.log_bytes as f64 / 1e9),
            ("joiner_peak_disk_gb", peak_disk as f64 / 1e9),
        ])
    }

    /// Executes and finalizes the next block, if there is one, and returns those two costs.
    fn block(&self, wire: &mut Wire) -> anyhow::Result<Option<[Cost; 2]>> {
        let Some(witness) = wire.receive()? else { return Ok(None) };
        let changes = decode_changes(&wire.expect()?).context("a block is malformed")?;
        let witness = verify_paths(&witness)?;
        if self.store.head().is_none() {
            self.store.jump(0, witness.hash())?;
        }
        commit(&self.store, &changes, Some(&witness)).map(Some)
    }

    fn acknowledge(&self, wire: &mut Wire) -> anyhow::Result<()> {
        Ok(wire.send(&head(&self.store)?.root().0)?)
    }

    fn import(&self, mut wire: Wire) -> anyhow::Result<()> {
        while let Some(key) = wire.receive()? {
            let position = Position::of(&Key(key[..].try_into()?), self.chunk_depth);
            let (path, bytes) = (verify_paths(&wire.expect()?)?, wire.expect()?);
            let hash = path.node(position).context("a path misses its chunk")?.hash();
            let chunk = verify_export(&bytes, NodeId { position, hash }, usize::MAX, usize::MAX);
            let chunk = chunk.context("a chunk is wrong")?;
            self.store.import(&[&path, &chunk])?;
            self.chunks.fetch_add(1, Relaxed);
            self.bytes.fetch_add(bytes.len() as u64, Relaxed);
            self.leaves.fetch_add(chunk.leaves().len() as u64, Relaxed);
        }
        Ok(())
    }
}
