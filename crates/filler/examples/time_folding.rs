//! Times what a blank store spends on keeping the paths of blocks, with no fill, and weighs its disk.
//! Its folder is in `TMPDIR`.
//!
//!     cargo run --release -p kestrel-filler --example time_folding -- --help

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use clap::Parser;
use kestrel_filler::Filler;
use kestrel_store::{Config, Limit, Reads, Store};
use kestrel_trie::{Key, Leaf, Position, Value};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    /// The folder of a complete state, such as `testnet --filler-file` makes. It is left as it is.
    state: PathBuf,
    #[arg(long, default_value_t = 15_000)]
    transfers: u64,
    #[arg(long, default_value_t = 100)]
    blocks: u64,
    /// Nine keys in ten are among so many.
    #[arg(long, default_value_t = 75_000_000)]
    busy: u64,
    /// Stores every path in cells at once, as where the fill has been.
    #[arg(long)]
    direct: bool,
}

/// Adds the CPU time that `work` takes to `sum`, in seconds.
fn timed<T>(sum: &mut f64, work: impl FnOnce() -> T) -> T {
    let now = || clock_gettime(ClockId::ProcessCPUTime);
    let (began, result, ended) = (now(), work(), now());
    *sum += (ended.tv_sec - began.tv_sec) as f64 + (ended.tv_nsec - began.tv_nsec) as f64 / 1e9;
    result
}

fn main() -> anyhow::Result<()> {
    let Options { state, transfers, blocks, busy, direct } = Options::parse();
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 10_000);
    let (copy, blank) = (tempfile::tempdir_in(state.join(".."))?, tempfile::tempdir()?);
    for file in fs::read_dir(&state)? {
        let file = file?;
        fs::hard_link(file.path(), copy.path().join(file.file_name()))?;
    }
    let full =
        Store::open_on(Filler::open(copy.path())?, Config { retain: 1, ..Config::default() })?;
    let joiner = Store::open(blank.path(), Config::default())?;
    let mut head = full.head().context("no head")?;
    joiner.jump(head.height(), head.root())?;
    if direct {
        joiner.import(&Vec::from_iter(head.subtree(Position::ROOT, Limit::Levels(9))?))?;
    }

    println!("block  µs a transfer: read store upkeep  keys held  MB: verified cells log disk");
    let (mut spent, mut held, mut verified, mut bytes) = ([0.0; 3], 0, 0, Vec::new());
    let step = blocks.div_ceil(10);
    for block in 1..=blocks {
        let key = |number: u64| {
            let drawn = u64::from_le_bytes(Key::of(&number.to_be_bytes()).0.as_chunks().0[0]);
            Key::of(&(if number.is_multiple_of(10) { drawn } else { drawn % busy }).to_le_bytes())
        };
        let mut keys =
            Vec::from_iter((2 * transfers * block..2 * transfers * (block + 1)).map(key));
        keys.sort_unstable();
        keys.dedup();
        let value = Value::new(&block.to_le_bytes()).context("too long")?;
        let changes = Vec::from_iter(keys.iter().map(|&key| Leaf { key, value }));
        let update = head.paths(&keys, Reads::All).update(&changes)?;
        update.after().encode_into(&mut bytes);
        verified += bytes.drain(..).len();

        let own = joiner.head().context("no head")?;
        let read = timed(&mut spent[0], || own.paths(&keys, Reads::Promising));
        held += keys.len() - read.holes(&keys).iter().map(|it| it.keys.len()).sum::<usize>();
        timed(&mut spent[1], || joiner.finalize(&joiner.stage(&own, update.clone())?))?;
        while timed(&mut spent[2], || joiner.maintain())? {}
        head = full.stage(&head, update)?;
        full.finalize(&head)?;

        if block % step == 0 {
            let [read, store, upkeep] =
                std::mem::take(&mut spent).map(|it| it * 1e6 / (step * transfers) as f64);
            let (stats, held) =
                (joiner.stats(), 50 * std::mem::take(&mut held) as u64 / step / transfers);
            let sizes = [verified as u64, stats.head_bytes, stats.path_bytes, stats.disk_bytes];
            println!(
                "{block:5} {read:5.1} {store:5.1} {upkeep:5.1} {held:3}% {:?}",
                sizes.map(|it| it >> 20)
            );
        }
    }
    Ok(())
}
