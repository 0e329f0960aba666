//! The folder of a backup:
//!
//! ```text
//! backup-v1         empty; locked by the one backup that may write here
//! readers           empty; a restore's shared lock on it keeps pieces from being deleted
//! genesis.json      checkpoint.json      what a new home needs beside its key
//! height-N          empty; the state and the blocks up to N were verified and are synced
//! turn-N            empty; the next run reads old blocks again from N down, or from the top if that is 0
//! blocks/           an archive, with headers and handovers
//! pieces/RUN/       the files of the pieces that one run has copied
//! ```

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_chain::{BlockFolder, durable::sync_folder, own_checkpoint};
use kestrel_ledger::{Checkpoint, Genesis};
use kestrel_node::home::{BACKED_UP_BLOCKS, BACKED_UP_HEIGHT, GENESIS_FILE, read_json, write_json};
use kestrel_store::Disk;

const FORMAT_FILE: &str = "backup-v1";
const READERS_FILE: &str = "readers";
const TURN_PREFIX: &str = "turn-";
const PROGRESS_EVERY: Duration = Duration::from_secs(3);

pub struct Folder {
    pub path: PathBuf,
    pub genesis: Genesis,
    lock: File,
}

impl Folder {
    /// Makes it if it is missing or empty.
    pub fn to_write(path: &Path, genesis: &Genesis) -> Result<Self> {
        fs::create_dir_all(path)?;
        let names = names(path)?;
        ensure!(
            names.iter().any(|it| it == FORMAT_FILE) || names.iter().all(|it| it == "lost+found"),
            "it has other files, and no backup that this release knows: name a new or empty folder"
        );
        let lock = File::create(path.join(FORMAT_FILE))?;
        lock.try_lock()
            .ok()
            .context("another backup is writing to it: wait for that, or stop it")?;
        if !path.join(GENESIS_FILE).try_exists()? || !has_sound_genesis(path, genesis)? {
            let draft = path.join("genesis.new");
            File::create(path.join(READERS_FILE))?;
            write_json(&draft, genesis)?;
            File::open(&draft)?.sync_all()?;
            fs::rename(draft, path.join(GENESIS_FILE))?;
            sync_folder(path).and_then(|()| sync_folder(&path.join("..")))?;
        }
        Self::new(path, genesis, lock)
    }

    /// A backup may go on writing to it.
    pub fn to_read(path: &Path, genesis: &Genesis) -> Result<Self> {
        ensure!(
            names(path)?.iter().any(|it| it == FORMAT_FILE),
            "it has no backup that this release knows: name a folder that `kestrel db backup` has written"
        );
        let lock = match File::open(path.join(READERS_FILE)) {
            Ok(lock) => lock.lock_shared().map(|()| lock)?,
            // Without the lock a restore can fail, but not go wrong.
            Err(_) => File::open(path)?,
        };
        has_sound_genesis(path, genesis)?;
        Self::new(path, genesis, lock)
    }

    fn new(path: &Path, genesis: &Genesis, lock: File) -> Result<Self> {
        Ok(Self { path: std::path::absolute(path)?, genesis: genesis.clone(), lock })
    }

    /// For a writer: fails if the path no longer leads to the folder that it has locked.
    pub fn ensure_in_place(&self) -> Result<()> {
        let id = |it: fs::Metadata| (it.dev(), it.ino());
        let found = self.path.join(FORMAT_FILE).metadata().map(id);
        ensure!(
            found.ok() == Some(id(self.lock.metadata()?)),
            "it has been moved, or its disk is away: put it back, and run this again"
        );
        Ok(())
    }

    /// The height that it can restore, once a backup has finished.
    pub fn height(&self) -> Result<Option<u64>> {
        self.mark(BACKED_UP_HEIGHT)
    }

    pub fn raise_height(&self, height: u64) -> Result<()> {
        self.set_mark(BACKED_UP_HEIGHT, self.height()?.map_or(height, |it| it.max(height)))
    }

    pub fn turn(&self) -> Result<u64> {
        Ok(self.mark(TURN_PREFIX)?.unwrap_or(0))
    }

    pub fn set_turn(&self, height: u64) -> Result<()> {
        self.set_mark(TURN_PREFIX, height)
    }

    fn mark(&self, prefix: &str) -> Result<Option<u64>> {
        let parse = |name: &String| name.strip_prefix(prefix)?.parse().ok();
        Ok(names(&self.path)?.iter().filter_map(parse).max())
    }

    /// Durable on return.
    fn set_mark(&self, prefix: &str, height: u64) -> Result<()> {
        let file = |height| self.path.join(format!("{prefix}{height}"));
        self.ensure_in_place()?;
        match self.mark(prefix)? {
            Some(old) if old == height => return Ok(()),
            Some(old) => fs::rename(file(old), file(height))?,
            None => drop(File::create(file(height))?),
        }
        Ok(sync_folder(&self.path)?)
    }

    /// A lock that keeps restores out, unless one is under way.
    pub fn without_readers(&self) -> Result<Option<File>> {
        let lock = File::create(self.path.join(READERS_FILE))?;
        Ok(lock.try_lock().is_ok().then_some(lock))
    }
}

/// Fails unless the folder's genesis file or its blocks show that it is this chain's.
fn has_sound_genesis(path: &Path, genesis: &Genesis) -> Result<bool> {
    let file = path.join(GENESIS_FILE);
    let objection = match read_json::<Genesis>(&file) {
        Ok(found) if found.chain_id() == genesis.chain_id() => return Ok(true),
        Ok(found) => anyhow!("it has the backup of another chain, {}", found.chain_id()),
        Err(error) => error.into(),
    };
    let is_this_chains = match BlockFolder::open(&path.join(BACKED_UP_BLOCKS))?.header(1) {
        Some(first) => first.parent == genesis.block().digest(),
        None => own_checkpoint(&[path.into()], genesis).is_some(),
    };
    ensure!(is_this_chains, objection);
    eprintln!("warning: {} is damaged, so the home's is used; check the disk", file.display());
    Ok(false)
}

fn names(path: &Path) -> Result<Vec<String>> {
    Ok(kestrel_store::Folder::unlocked(path)?.list()?)
}

/// Whether the set of `checkpoint` was in office by the block at `height`.
pub fn is_reached(checkpoint: &Checkpoint, height: u64, genesis: &Genesis) -> bool {
    checkpoint.set.first_epoch() <= genesis.epochs().of(height)
}

/// Tells of work that takes long, every few seconds.
pub struct Progress {
    told: Instant,
    /// It is called each time, also if nothing is said.
    on_step: Box<dyn Fn() + Send>,
}

impl Progress {
    pub fn new() -> Self {
        Self::watched(|| ())
    }

    pub fn watched(on_step: impl Fn() + Send + 'static) -> Self {
        Self { told: Instant::now(), on_step: Box::new(on_step) }
    }

    /// Notes that the work goes on.
    pub fn step(&self) {
        (self.on_step)();
    }

    pub fn tell(&mut self, what: std::fmt::Arguments) {
        self.step();
        if self.told.elapsed() >= PROGRESS_EVERY {
            eprintln!("{what}");
            self.told = Instant::now();
        }
    }
}
