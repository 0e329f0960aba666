//! Times the store's part of a fill, on a server and on a blank joiner, with no network and no blocks.
//!
//!     cargo run --release -p kestrel-filler --example time_fill -- FOLDER [LEVELS]
//!
//! The state is a 64th of the real one, with cells of the real size, and too large for the page cache.
//! A chunk lies so many levels deep.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use kestrel_filler::Recipe;
use kestrel_ledger::Account;
use kestrel_store::{Config, Limit, Store, verify_export_by};
use kestrel_trie::{Fringe, Position};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SCALE: u64 = 64;
const MOST_LEAVES: usize = 16_384;
const CHUNKS_A_SYNC: usize = 64;

fn timed<T>(spent: &mut f64, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (began, result) = (now(), work());
    *spent += (now() - began).as_secs_f64() * 1e3;
    result
}

fn main() -> anyhow::Result<()> {
    let mut words = std::env::args().skip(1);
    let folder = PathBuf::from(words.next().context("name a folder for the state")?);
    let levels = words.next().map_or(Ok(11), |it| it.parse())?;
    // As in a node.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 10_000);
    let usual = Config::default();
    let config = Config { memory_bytes: usual.memory_bytes / SCALE, page_cache_bytes: 0, ..usual };
    let server = Store::open(folder.join("server"), config)?;
    if server.head().is_none() {
        let value = Account { balance: 1_000_000_000, nonce: 0 }.to_value();
        server
            .load(Recipe { seed: [0; 32], random: 1_500_000_000 / SCALE, value }.all_leaves(&[]))?;
    }
    let (head, blank) = (server.head().context("no head")?, tempfile::tempdir_in(folder)?);
    let top = head.subtree(Position::ROOT, Limit::Levels(levels))?.context("no top")?;
    let joiner = Store::open(blank.path(), config)?;
    joiner.jump(0, head.root())?;
    joiner.import(&[&top])?;

    let ([mut serve, mut verify, mut import, mut upkeep], mut bytes) = ([0.0; 4], 0);
    for chunks in top.stubs().chunks(CHUNKS_A_SYNC) {
        for &id in chunks {
            let sent = timed(&mut serve, || head.export(id, MOST_LEAVES))?.context("not held")?;
            let hash = |at, fringe: Fringe<'_>| joiner.hash_chunk(at, fringe);
            let most = [MOST_LEAVES, usize::MAX];
            let chunk = timed(&mut verify, || verify_export_by(hash, &sent, id, most));
            let chunk = chunk.context("a wrong chunk")?;
            timed(&mut import, || joiner.import(&[chunk]))?;
            bytes += sent.len();
        }
        while timed(&mut upkeep, || joiner.maintain())? {}
    }
    anyhow::ensure!(joiner.is_complete(), "the joiner is not complete");
    let all = verify + import + upkeep;
    let [serve, verify, import, upkeep, all] =
        [serve, verify, import, upkeep, all].map(|millis| millis * 1e6 / bytes as f64);
    println!(
        "ms of CPU a MB: serve {serve:.2}  verify {verify:.2}  import {import:.2}  upkeep {upkeep:.2}  joiner {all:.2}"
    );
    Ok(())
}
