//! The full node that feeds the joiner. Nothing that it does is measured.

use std::{
    env,
    os::unix::net::UnixListener,
    path::Path,
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use kestrel_filler::{Filler, Recipe};
use kestrel_store::{Config, Store, Version};
use kestrel_trie::{Fragment, Key, Leaf, PathsBuilder, Position, Side, Value, View};
use parking_lot::Mutex;

use super::super::{
    Figures, Options,
    blocks::{head, keys},
    chunk_depth, cores_but_first,
    workload::{VALUE_BYTES, Workload},
};
use super::BLOCKS_BEFORE_FILL;
use super::wire::{Wire, encode_changes, encode_paths};

const BLOCK_TIME: Duration = Duration::from_secs(1);
/// Of 256 accounts that the blocks touch, so many do not exist at first.
const NEW_ACCOUNTS: u8 = 5;

/// A slice is here a whole state of that many times fewer accounts, in as much less memory.
pub fn measure(options: &Options, dir: &Path) -> anyhow::Result<Figures> {
    let (accounts, slice) = (options.accounts / options.slice, u64::from(options.slice));
    let block_keys = (options.keys / options.slice) as usize;
    let workload = || Workload::new(accounts, block_keys, options.seed, 1);
    let blocks = BLOCKS_BEFORE_FILL + options.blocks;
    let memory_mb = options.memory_mb / slice;
    let store = computed(&dir.join("source"), accounts, workload(), blocks, memory_mb)?;

    let cores = options.cores.unwrap_or(thread::available_parallelism()?.get());
    let (socket, depth) = (dir.join("socket"), chunk_depth(accounts));
    let importers = if options.fill_mb_per_s == 0.0 { 0 } else { cores.min(4) };
    let listener = UnixListener::bind(&socket)?;
    let mut joiner = Command::new(env::current_exe()?);
    joiner.args(["bench", "joiner"]).args([socket, dir.join("joiner")]).stdout(Stdio::piped());
    joiner.args([cores, importers, depth, options.retain].map(|it| it.to_string()));
    joiner.args([memory_mb, options.page_cache_mb / slice].map(|it| it.to_string()));
    let joiner = joiner.spawn()?;
    cores_but_first(cores)?;
    let accept = || anyhow::Ok(Wire(listener.accept()?.0));
    let (wire, fills) = (accept()?, (0..importers).map(|_| accept()).collect::<Vec<_>>());

    let source = Source {
        joiners_head: Mutex::new(head(&store)?),
        store,
        depth,
        bytes_per_s: options.fill_mb_per_s * 1e6 / slice as f64,
        next_chunk: 0.into(),
        sent_bytes: 0.into(),
        is_over: false.into(),
    };
    source.run(wire, fills.into_iter().collect::<Result<_, _>>()?, workload(), options.blocks)?;

    let output = joiner.wait_with_output()?;
    ensure!(output.status.success(), "the joiner failed");
    let figures: Vec<(String, Option<f64>)> = serde_json::from_slice(&output.stdout)?;
    Ok(figures.into_iter().filter_map(|(name, it)| Some((&*name.leak(), it?))).collect())
}

/// A state of about so many accounts, among them those that the workload's blocks will change.
fn computed(
    path: &Path,
    accounts: u32,
    mut workload: Workload,
    blocks: u32,
    memory_mb: u64,
) -> anyhow::Result<Store> {
    let mut real: Vec<Key> = (0..blocks).flat_map(|_| keys(&workload.block())).collect();
    real.retain(|key| key.0[31] >= NEW_ACCOUNTS);
    real.sort_unstable();
    real.dedup();
    let recipe = Recipe {
        seed: Key::of(&accounts.to_le_bytes()).0,
        random: u64::from(accounts).saturating_sub(real.len() as u64),
        value: Value::new(&[1; VALUE_BYTES]).expect("it is short enough"),
    };
    let config = Config { retain: 0, memory_bytes: memory_mb << 20, ..Config::default() };
    kestrel_filler::create(path, recipe, real, config)?;
    // With this much memory its edits are never merged, which would write the state out.
    Ok(Store::open_on(
        Filler::open(path)?,
        Config { memory_bytes: 4 * config.memory_bytes, ..config },
    )?)
}

struct Source {
    store: Store,
    /// Chunks are cut from this version, as a joiner would ask for them.
    joiners_head: Mutex<Version>,
    /// That of the chunks.
    depth: usize,
    bytes_per_s: f64,
    next_chunk: AtomicUsize,
    sent_bytes: AtomicU64,
    is_over: AtomicBool,
}

impl Source {
    /// Sends blocks until the fill has ended, or so many have been sent beside it.
    fn run(
        &self,
        mut wire: Wire,
        fills: Vec<Wire>,
        mut workload: Workload,
        blocks: u32,
    ) -> anyhow::Result<()> {
        for _ in 0..BLOCKS_BEFORE_FILL {
            self.send_block(&mut wire, &workload.block(), Instant::now())?;
        }
        // Without a fill there is nothing to wait for between blocks.
        let (began, gap) = (Instant::now(), BLOCK_TIME * u32::from(!fills.is_empty()));
        thread::scope(|scope| {
            let start = |wire| scope.spawn(move || self.send_chunks(wire, began));
            let fills: Vec<_> = fills.into_iter().map(start).collect();
            let is_filling = || fills.is_empty() || fills.iter().any(|it| !it.is_finished());
            let sent = (0..blocks).take_while(|_| is_filling()).try_for_each(|number| {
                self.send_block(&mut wire, &workload.block(), began + gap * number)
            });
            self.is_over.store(true, Relaxed);
            fills.into_iter().try_for_each(|fill| fill.join().expect("it does not panic")).and(sent)
        })
    }

    /// Sends a block once it is due, and checks the root that the joiner has stored.
    fn send_block(&self, wire: &mut Wire, changes: &[Leaf], due: Instant) -> anyhow::Result<()> {
        let parent = head(&self.store)?;
        let witness = parent.prove(&keys(changes))?;
        let bytes = encode_paths(&witness);
        let next = self.store.stage(&parent, witness.update(changes)?)?;
        self.store.finalize(&next)?;
        thread::sleep(due.saturating_duration_since(Instant::now()));
        wire.send(&bytes)?;
        wire.send(&encode_changes(changes))?;
        ensure!(wire.expect()? == next.root().0, "the joiner's root differs from the source's");
        *self.joiners_head.lock() = next;
        Ok(())
    }

    /// Sends chunks from all over the state, each after the path that leads to it.
    fn send_chunks(&self, mut wire: Wire, began: Instant) -> anyhow::Result<()> {
        while !self.is_over.load(Relaxed) {
            let number = self.next_chunk.fetch_add(1, Relaxed) as u64;
            if number >> self.depth > 0 {
                break;
            }
            let mut key = Key([0; 32]);
            key.0[..8].copy_from_slice(&number.reverse_bits().to_be_bytes());
            let version = self.joiners_head.lock().clone();
            let (position, proof) = (Position::of(&key, self.depth), version.prove(&[key])?);
            let path = path_to(&proof, position).context("the state is too small for chunks")?;
            let id = path.stubs().into_iter().find(|id| id.position == position);
            let chunk = version.export(id.context("a chunk is empty")?, usize::MAX)?;
            let chunk = chunk.context("the source lacks a subtree")?;

            let sent = self.sent_bytes.fetch_add(chunk.len() as u64, Relaxed);
            let due = began + Duration::from_secs_f64(sent as f64 / self.bytes_per_s);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            [&key.0[..], &encode_paths(&path), &chunk].iter().try_for_each(|it| wire.send(it))?;
        }
        Ok(())
    }
}

/// The branches of `proof` above `position`.
fn path_to(proof: &Fragment, position: Position) -> Option<Fragment> {
    let mut builder = PathsBuilder::default();
    let mut node = proof.root();
    for depth in 0..position.depth() {
        let View::Branch(left, right) = node.view() else { return None };
        let side = position.first_key().side(depth);
        builder.push_turn(side, &if side == Side::Right { left.hash() } else { right.hash() });
        node = node.child(side)?;
    }
    builder.push_hash(&node.hash());
    Some(builder.finish().to_fragment())
}
