//! Syncing what an operator may have copied into a home.
//!
//! The store and the archive believe their own marks of what is synced. `cp` copies those marks, and
//! syncs nothing.

use std::{
    collections::HashSet,
    fs::File,
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
};

use kestrel_gates::StateOrigin;

use super::{Home, HomeError, names::list, origin, state_origin::has_contents};

impl Home {
    /// A job that syncs each file system with a state, blocks or a checkpoint of this home. Run it
    /// before anything is reported as held. That waits for other programs' writes too, so it leaves out what
    /// was there at the last start, and a blank node has nothing to sync.
    pub(crate) fn sync_copies(&self) -> impl FnOnce() -> Result<(), HomeError> + Send + use<> {
        let checkpoint = self.config.chain.checkpoint.as_ref().map(|file| self.path.join(file));
        let (state, chain) = (self.state_dir(), self.chain_dir());
        let is_new = |file: &Path| !origin::was_there_at_last_start(file, &chain);
        let mut paths =
            Vec::from_iter((self.state_origin() == StateOrigin::Copied).then_some(state));
        paths.extend((is_new(&chain) && has_contents(&chain)).then(|| chain.clone()));
        paths.extend(checkpoint.filter(|file| is_new(file)));
        move || {
            let mut devices = HashSet::new();
            for path in paths {
                // One that cannot be opened is missing, or fails its own reader.
                let Ok(file) = File::open(&path) else { continue };
                if file.metadata().map_or(true, |it| devices.insert(it.dev()))
                    && let Err(error) = nix::unistd::syncfs(&file)
                {
                    tracing::warn!(%error, path = %path.display(), "cannot sync; check the disk");
                    save_each_file(&path).map_err(HomeError::io(&path))?;
                }
            }
            Ok(())
        }
    }
}

/// The failure of a whole file system's sync may be another program's. Each file tells of its own.
fn save_each_file(path: &Path) -> io::Result<()> {
    let files = if path.is_dir() { list(path)? } else { vec![path.into()] };
    // The kernel reports a failed write once, and does not try it again. So no failure may skip a file.
    let saved = Vec::from_iter(files.iter().filter(|it| !it.is_dir()).map(|it| save(it)));
    saved.into_iter().collect::<io::Result<()>>().and_then(|()| sync(path))
}

/// If it fails, the pages are left to be written, so that the next start waits for them too.
fn save(file: &Path) -> io::Result<()> {
    let again = |_| write_again(file).and_then(|()| sync(file));
    sync(file).or_else(again).inspect_err(|_| drop(write_again(file)))
}

/// What cannot be synced at all, such as a checkpoint in a read-only image, has nothing to write.
fn sync(path: &Path) -> io::Result<()> {
    let synced = File::open(path)?.sync_all();
    synced.or_else(|it| if it.kind() == ErrorKind::InvalidInput { Ok(()) } else { Err(it) })
}

/// Writes what the page cache has over itself.
fn write_again(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let (mut buffer, mut place) = (vec![0; 1 << 20], 0);
    while let length @ 1.. = file.read_at(&mut buffer, place)? {
        file.write_all_at(&buffer[..length], place)?;
        place += length as u64;
    }
    Ok(())
}
