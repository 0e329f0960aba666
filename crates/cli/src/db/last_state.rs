//! The state of a backup at one height, from which a new chain begins. Nothing in the folder is believed
//! but its genesis and its checkpoint, and nothing there is changed.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use kestrel_chain::{Anchors, BlockFolder, CopyError, Pins, own_checkpoint, saved_handovers};
use kestrel_ledger::{Genesis, Handover, Header, Trust, ValidatorSet};
use kestrel_node::home::{BACKED_UP_BLOCKS, BACKED_UP_PIECES, GENESIS_FILE, read_json};
use kestrel_repair::{Losses, SparedFee, salvage};
use kestrel_store::{Backup, Limit, Piece, Store};
use kestrel_trie::{Leaf, Position};
use tempfile::TempDir;

use super::{
    folder::{Folder, Progress, is_reached},
    roll::{Blocks, roll},
};

const HEADERS: &str = "headers";

pub struct LastState {
    /// Of the block that it is the state after.
    pub header: Header,
    blocks: Blocks,
    pieces: Vec<Piece>,
    folder: Folder,
    scratch: TempDir,
}

/// The genesis of the chain that `backup` is of.
pub fn genesis_of(backup: &Path) -> Result<Genesis> {
    let file = backup.join(GENESIS_FILE);
    read_json(&file).with_context(|| {
        format!(
            "a backup needs its chain's genesis, of which any copy will do as {}",
            file.display()
        )
    })
}

impl LastState {
    /// At the newest height, unless one is given. `scratch` needs room for the headers.
    pub fn open(
        backup: &Path,
        genesis: &Genesis,
        height: Option<u64>,
        scratch: TempDir,
    ) -> Result<Self> {
        let (folder, mut progress) = (Folder::to_read(backup, genesis)?, Progress::new());
        let bodies = BlockFolder::open(&folder.path.join(BACKED_UP_BLOCKS))?.mending()?;
        // A backup of a node that lacks some accounts promises no height, and yet has all the others.
        let promised = folder.height()?;
        let newest = promised.unwrap_or(0).max(bodies.height());
        let top = height.or(promised).unwrap_or(newest);
        ensure!(top <= newest, "it ends at height {newest}, below {top}");
        if top > 0 && bodies.certificate(top).is_none() {
            if let Err(error @ CopyError::Protocol(_)) = bodies.ensure_end_at(newest, 0) {
                bail!(error);
            }
            bail!("{}: use another copy, or {}", CopyError::NoTop(top), advice(&bodies, top));
        }
        if top < newest {
            eprintln!(
                "warning: the backup has final blocks up to {newest}, and the new chain takes back those above {top}"
            );
        }
        let mut pieces = Backup::open(&folder.path.join(BACKED_UP_PIECES))?.pieces();
        let reached = pieces.iter().map(Piece::height).max().unwrap_or(0);
        ensure!(
            height.is_some() || bodies.ensure_end_at(newest, reached).is_ok(),
            "it has lost its blocks above {newest}: use another copy, or make the genesis with --height {top}"
        );
        pieces.retain(|piece| piece.height() <= top);
        ensure!(!pieces.is_empty(), "it has no state from height {top} or below");

        let checkpoint = own_checkpoint(std::slice::from_ref(&folder.path), genesis);
        let checkpoint = checkpoint.as_ref().filter(|it| is_reached(it, top, genesis));
        let headers = BlockFolder::open(&scratch.path().join(HEADERS))?;
        let taken = headers.take(
            &bodies,
            top..=top,
            &Anchors { genesis, checkpoint, pins: &Pins::new() },
            &Default::default(),
            |left| progress.tell(format_args!("verifying headers, {left} left")),
        )?;
        let header = match top {
            0 => genesis.block().header().clone(),
            _ => {
                headers.header(top).context("the last block does not read back: check the disk")?
            }
        };
        let blocks = Blocks {
            headers: Arc::new(headers),
            bodies: Arc::new(bodies),
            trust: taken.trust,
            top,
        };
        Ok(Self { header, blocks, pieces, folder, scratch })
    }

    /// The validator sets up to its height.
    pub fn trust(&self) -> &Trust {
        &self.blocks.trust
    }

    /// The newest set that the folder knows, which may be from above its height.
    pub fn newest_set(&self) -> ValidatorSet {
        let (mut trust, path) = (self.trust().clone(), &self.folder.path);
        for handover in saved_handovers(&path.join(BACKED_UP_BLOCKS)) {
            // Those that it has already are refused.
            let _ = trust.advance(&handover);
        }
        let checkpoint = own_checkpoint(std::slice::from_ref(path), trust.genesis());
        let later = checkpoint.map(|it| it.set).filter(|it| it.serial() > trust.latest().serial());
        later.unwrap_or_else(|| trust.latest().clone())
    }

    /// Those of the folder, and those that its blocks stand in for. Not all are verified.
    pub fn handovers(&self) -> Vec<Handover> {
        let folders = [self.scratch(HEADERS), self.folder.path.join(BACKED_UP_BLOCKS)];
        folders.iter().flat_map(|it| saved_handovers(it)).collect()
    }

    /// A place on the scratch disk, which goes with this value.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    /// Gives `consume` all accounts that can be verified, in bounded memory, and says what they lack.
    pub fn salvage<T: Send + 'static>(
        &self,
        consume: impl Fn(&mut dyn Iterator<Item = Leaf>) -> T + Clone + Send + 'static,
    ) -> Result<(T, Losses)> {
        let empty = Store::open(self.scratch("empty"), Default::default())?;
        let (config, mut progress) = (self.blocks.config(self.pieces.clone()), Progress::new());
        let tell = |share: f64| {
            progress.tell(format_args!("reading the state, {:.0}% done", 100.0 * share));
        };
        let salvage = salvage(empty, self.blocks.clone(), config, tell, consume);
        let outcome = tokio::runtime::Runtime::new()?.block_on(salvage)?;
        outcome.map_err(|missing| anyhow!("it has no sound copy of {missing}: use another backup"))
    }

    /// Loads the true state into `to` as height 0, where account fees must be guessed. That takes a second store.
    pub fn load_by_guessing(&self, to: &Store, config: kestrel_store::Config) -> Result<()> {
        let (store, root) = (Store::open(self.scratch("guessed"), config)?, self.header.state_root);
        roll(&store, self.blocks.clone(), self.pieces.clone())?;
        let head = store.head().context("the state does not read back: check the disk")?;
        let mut pending = vec![Position::ROOT];
        // A part that cannot be read ends the leaves, which then lack the root.
        let parts = std::iter::from_fn(|| {
            loop {
                let position = pending.pop()?;
                let part = head.subtree(position, Limit::Leaves(1 << 14)).ok()??;
                if part.stubs().is_empty() {
                    return Some(part.leaves().to_vec());
                }
                (position.depth() < Position::MAX_DEPTH).then_some(())?;
                pending.extend([position.children().1, position.children().0]);
            }
        });
        Ok(to.load_trusted(0, root, parts.flatten()).map(drop)?)
    }

    /// Prints each, for the founders to compare and to keep.
    pub fn tell(&self, Losses { keys, block, fees }: &Losses) {
        for position in keys {
            let (first, last) = (position.first_key(), position.next().map(|it| it.first_key()));
            let below = last.map(|it| format!(", and below {}", hex::encode(it.0)));
            eprintln!(
                "lost: every account whose address has a SHA-256 of at least {}{}",
                hex::encode(first.0),
                below.unwrap_or_default()
            );
        }
        for SparedFee { height, index, sender } in fees {
            eprintln!("spared: any account fee of transfer {index} of block {height}, by {sender}");
        }
        if let Some(block) = block.filter(|_| !keys.is_empty()) {
            let advice = advice(&self.blocks.bodies, block);
            eprintln!(
                "block {block} is damaged. To keep those accounts without the later payments, {advice}"
            );
        }
    }
}

fn advice(blocks: &BlockFolder, damaged: u64) -> String {
    let sound = (1..damaged).rfind(|it| blocks.certificate(*it).is_some()).unwrap_or(0);
    format!("make the genesis with --height {sound}")
}
