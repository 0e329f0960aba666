//! `kestrel db verify`: reads all of a stopped node's state and blocks, and holds one against the other.

use anyhow::{Context, Result, ensure};
use kestrel_chain::{BlockFolder, saved_handovers};
use kestrel_ledger::{Trust, fees_key};
use kestrel_node::home::{Home, RESTORED_FILE};
use kestrel_store::Store;
use kestrel_trie::Lookup;

/// More would bury the verdict.
const LISTED: usize = 20;

pub fn verify(home: &Home) -> Result<()> {
    let mut height = 0;
    let state = super::inspect(home, |store, head| {
        height = head.height();
        check(store).and_then(|()| super::ensure_true_root(home, head))
    });
    // Damage to one does not hide damage to the other.
    let missing = state.and(verify_blocks(home, height))?;
    say!("sound");
    if missing > 0 && !home.config.chain.archive.is_empty() {
        say!("but not whole: the archives were not read, and may have the missing blocks");
    } else if missing > 0 {
        say!("but not whole: start the node to fetch the missing blocks");
    }
    Ok(())
}

/// Returns how many are missing, up to the height of the `state` at least.
fn verify_blocks(home: &Home, state: u64) -> Result<u64> {
    let (dir, keep) = (home.chain_dir(), home.config.chain.history_blocks.map(u64::from));
    let report = kestrel_chain::verify_archive(&dir, keep)
        .with_context(|| format!("cannot read {}", dir.display()))?;
    let newest = report.newest.max(state);
    let missing = (report.missing + newest - report.newest).min(keep.unwrap_or(u64::MAX));
    say!("blocks    {}", report.blocks);
    say!("missing   {missing} blocks");
    for height in report.damaged.iter().take(LISTED) {
        say!("damaged   block {height}");
    }
    for file in &report.damaged_files {
        say!("damaged   {file}");
    }
    ensure!(
        report.damaged.is_empty() && report.damaged_files.is_empty(),
        "{} blocks and {} files of handovers are damaged: check the disk, and start the node to \
         fetch what is lost from peers",
        report.damaged.len(),
        report.damaged_files.len()
    );
    ensure!(
        newest <= report.files_end || is_new(home)?,
        "{} has no file with block {newest}, which the node had reached: unless its state is from a \
         snapshot, check the disk; then start the node to fetch what is missing from peers",
        dir.display()
    );
    ensure_handovers(home, report.newest).map(|()| missing)
}

/// A node that joined by a checkpoint may lack them, but not once it has the first header.
fn ensure_handovers(home: &Home, newest: u64) -> Result<()> {
    let (blocks, mut trust) = (BlockFolder::open(&home.chain_dir())?, Trust::new(&home.genesis));
    let Some(top) = blocks.header(1).and(blocks.header(newest)) else { return Ok(()) };
    let _ = saved_handovers(&home.chain_dir()).iter().try_for_each(|it| trust.restore(it));
    ensure!(
        trust.sets().iter().any(|it| it.digest() == top.set),
        "handovers that lead to block {newest} are missing: check the disk, and start the node to \
         fetch them from peers"
    );
    Ok(())
}

/// Whether it has never had a block, as when it has just been given a snapshot.
fn is_new(home: &Home) -> Result<bool> {
    Ok(!home.has_started()? && !home.data_dir().join(RESTORED_FILE).try_exists()?)
}

fn check(store: &Store) -> Result<()> {
    const UNSAVED: &str = "the state is not saved, so a reboot may lose accounts that only the page \
         cache has: first copy data/state to another disk with `cp -a`";
    // Opening it has already found a run that cannot be read at all.
    let (was_suspect, report) = (store.is_suspect(), store.check().context(UNSAVED)?);
    // What was found damaged then counts as missing, and the next start fetches it again.
    while store.maintain().context(UNSAVED)? {}
    store.flush().context(UNSAVED)?;
    say!("cells     {}", report.cells);
    let fees = store.head().map(|it| it.prove(&[fees_key()])).transpose()?;
    let has_fees = fees.is_some_and(|it| matches!(it.get(&fees_key()), Lookup::Present(_)));
    // The other leaves are the blocks'.
    say!("accounts  {}", (report.leaves - report.hashes).saturating_sub(has_fees.into()));
    say!("holes     {}", report.holes);
    for cell in report.damaged.iter().take(LISTED) {
        say!("damaged   {} at {}", cell.hash, cell.position);
    }
    for file in report.damaged_files.iter().take(LISTED) {
        say!("damaged   {file}");
    }
    ensure!(
        report.is_sound(),
        "{} cells and {} files are damaged: check the disk, and start the node to fetch what is \
         lost from peers",
        report.damaged_cells,
        report.damaged_files.len()
    );
    ensure!(
        !was_suspect,
        "a file of the state is missing or damaged: check the disk, and start the node to fetch what \
         is lost from peers"
    );
    Ok(())
}
