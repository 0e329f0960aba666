//! States that are kept aside as hard links, in folders within the store's, and putting one back.
//!
//! A node that cannot read much of one file keeps its whole state as `unread-FILE`, and goes on with
//! what is left. If the file can be read again while the node is incomplete and few others are whole,
//! it puts that state back. It then has all that it would have had if it had stayed down. The same goes for
//! `unread-sectors`, which the store itself [keeps](keeper) before it gives up any sector.
//!
//! A running node asks for that by renaming the folder to `put-back-HEIGHT`, and starts again. The start
//! keeps the state that was in use as `replaced-HEIGHT`, so this deletes nothing either.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use kestrel_store::keeper::{self, Keeper, SECTORS, UNREAD};
use kestrel_store::{Store, is_own_file, unreadable};
use kestrel_work::blocking;
use tokio::time::sleep;
use tracing::{error, warn};

use super::params::{CHECK_ASIDE, KEEP_FOR_SECTORS, REST_AFTER_READING_ASIDE};
use super::standstill::Standstill;
use super::{State, is_whole};
use crate::Error;

const REPLACED: &str = "replaced-";
const PUT_BACK: &str = "put-back-";
/// While this folder is there, the store's own files are any mixture of the two states.
const PUTTING_BACK: &str = "putting-back";
/// What a crash leaves of this one is of no use.
const UNFINISHED: &str = "aside.part";
/// Holds the files that stayed unreadable. To delete one whose extents are lost is an error of the
/// file system, upon which ext4 may refuse all writes.
const DAMAGED: &str = "damaged";

/// The folders whose names begin so, each with the rest of its name.
fn named(folder: &Path, prefix: &str) -> Vec<(String, PathBuf)> {
    let kept = |entry: fs::DirEntry| {
        Some((entry.file_name().to_str()?.strip_prefix(prefix)?.to_owned(), entry.path()))
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(kept).collect()
}

/// The same where the rest is a height, lowest first.
pub(super) fn numbered(folder: &Path, prefix: &str) -> Vec<(u64, PathBuf)> {
    let number = |(rest, path): (String, _)| Some((rest.parse().ok()?, path));
    let mut all = Vec::from_iter(named(folder, prefix).into_iter().filter_map(number));
    all.sort();
    all
}

pub(super) fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// The names of the store's own files.
fn files(folder: &Path) -> io::Result<Vec<String>> {
    let names = fs::read_dir(folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned()));
    names.filter(|name| name.as_deref().map_or(true, is_own_file)).collect()
}

fn link(from: &Path, to: &Path) -> io::Result<()> {
    files(from)?.iter().try_for_each(|name| fs::hard_link(from.join(name), to.join(name)))?;
    sync(to)
}

/// Keeps the closed store in `folder` under that `name`.
fn keep(folder: &Path, name: &str) -> io::Result<()> {
    let part = folder.join(UNFINISHED);
    remove(&part)?;
    fs::create_dir(&part)?;
    link(folder, &part)?;
    fs::rename(part, folder.join(name))?;
    sync(folder)
}

/// Deletes a kept state, so that no crash leaves a part of it under its name.
fn discard(folder: &Path, kept: &Path) -> io::Result<()> {
    let part = folder.join(UNFINISHED);
    remove(&part)?;
    fs::rename(kept, &part)?;
    sync(folder)?;
    remove(&part)
}

/// Whether a start could set that file aside. One state is kept at a time, and a second file that fails
/// meanwhile speaks for an outage, also if it has the first one's name.
fn has_room_for(folder: &Path, name: &str) -> bool {
    let inode = |folder: &Path| folder.join(name).metadata().map(|it| it.ino()).ok();
    // A crash can come between keeping the state and replacing the file.
    let will_do = |(other, kept): &(String, PathBuf)| {
        (other == name || other == SECTORS) && inode(kept) == inode(folder)
    };
    is_own_file(name) && named(folder, UNREAD).iter().all(will_do)
}

/// Whether a state is kept for reads that failed. It may have to be replayed from any height.
pub(super) fn has_unread(store: &Store) -> bool {
    store.keeper().is_some_and(Keeper::is_keeping)
}

/// The file that the next start will set aside, unless it can read it.
pub fn file_to_set_aside(folder: &Path) -> Option<String> {
    unreadable::reported(folder).into_iter().find(|name| has_room_for(folder, name))
}

/// Deals with what the closed store in `folder` has reported.
pub(super) fn set_unreadable_aside(folder: &Path) -> io::Result<()> {
    unreadable::tidy(folder);
    let _ = remove(&folder.join(UNFINISHED));
    for name in unreadable::reported(folder) {
        if unreadable::confirm(folder, &name)? && has_room_for(folder, &name) {
            let kept = format!("{UNREAD}{name}");
            match named(folder, UNREAD).pop() {
                Some((_, older)) => fs::rename(older, folder.join(&kept))?,
                None => keep(folder, &kept)?,
            }
            sync(folder)?;
            unreadable::replace(folder, &name)?;
            error!(kept, "set the state aside, and goes on with what can be read; check the disk");
        }
    }
    Ok(())
}

/// Has the next start take the `kept` state in place of the one that now has this `height`.
pub(super) fn ask_to_put_back(folder: &Path, kept: &Path, height: u64) -> io::Result<()> {
    fs::rename(kept, folder.join(format!("{PUT_BACK}{height}")))?;
    sync(folder)
}

/// Does that, if it was asked for. The store must be closed. After a crash, the next call finishes it.
pub(super) fn put_back(folder: &Path) -> io::Result<()> {
    let chosen = folder.join(PUTTING_BACK);
    if let Some((height, asked)) = numbered(folder, PUT_BACK).pop() {
        // If this repeats, the first state and the last are kept.
        let older = numbered(folder, REPLACED);
        let number = older.last().map_or(0, |(last, _)| last + 1).max(height);
        keep(folder, &format!("{REPLACED}{number}"))?;
        older.iter().skip(1).try_for_each(|(_, path)| discard(folder, path))?;
        fs::rename(asked, &chosen)?;
    }
    if chosen.try_exists()? {
        sync(folder)?;
        files(folder)?.iter().try_for_each(|name| fs::remove_file(folder.join(name)))?;
        link(&chosen, folder)?;
        discard(folder, &chosen)?;
    }
    Ok(())
}

/// Deletes the state that was `kept` for the file of that `name`, if it still `is_spare`.
fn discard_unread(
    store: &Store,
    folder: &Path,
    (name, kept): &(String, PathBuf),
    is_spare: impl Fn() -> bool,
) -> io::Result<()> {
    let (damaged, part) = (folder.join(DAMAGED), folder.join(UNFINISHED));
    if name != SECTORS
        && !unreadable::is_readable(kept, name)
        && !damaged.join(name).try_exists()?
    {
        fs::create_dir_all(&damaged)?;
        fs::hard_link(kept.join(name), damaged.join(name))?;
    }
    remove(&part)?;
    // A loss that came just now would rely on this state, and have no other kept for it.
    let take = || if is_spare() { fs::rename(kept, &part).map(|()| true) } else { Ok(false) };
    store.keeper().map_or(Ok(false), |keeper| keeper.release(take))?;
    sync(folder)?;
    remove(&part)
}

impl State {
    /// Runs until the node must start again to put a state back. The `folder` is the store's.
    pub async fn watch_aside(&self, folder: PathBuf) -> Result<Infallible, Error> {
        let listed = folder.clone();
        let mut replaced = blocking(move || numbered(&listed, REPLACED)).await;
        // Without the end of its log, the store may be whole at a height long past.
        let (mut least, mut since) = (self.tip_height().max(1), Instant::now());
        let (mut turn, mut held, mut repair) = (0, 0, Standstill::default());
        loop {
            sleep(CHECK_ASIDE).await;
            let (folder, store) = (folder.clone(), self.store.clone());
            let deleted = if let Some((_, path)) = replaced.pop_if(|it| self.is_whole_from(it.0)) {
                blocking(move || discard(&folder, &path)).await
            } else if let Some(unread) = self.unread(folder.clone()).await {
                if self.is_whole_from(least) {
                    let is_spare = |store: &Store| is_whole(store) && store.is_complete();
                    blocking(move || discard_unread(&store, &folder, &unread, || is_spare(&store)))
                        .await
                } else if !self.has_holders().await {
                    if !repair.observe(1.0 - self.store.progress(), replaced.len()) {
                        continue;
                    }
                    turn += 1;
                    self.take_back_if_readable(folder, unread, turn, &mut held).await?;
                    continue;
                } else if unread.0 == SECTORS && since.elapsed() > KEEP_FOR_SECTORS {
                    // With the fill off, it would otherwise keep that state and all blocks for ever.
                    blocking(move || discard_unread(&store, &folder, &unread, || true)).await
                } else {
                    continue;
                }
            } else {
                (least, since, held) = (self.tip_height().max(1), Instant::now(), 0);
                repair = Standstill::default();
                continue;
            };
            if let Err(error) = deleted {
                warn!(%error, "cannot delete a state that was kept aside");
            }
        }
    }

    async fn unread(&self, folder: PathBuf) -> Option<(String, PathBuf)> {
        has_unread(&self.store).then_some(())?;
        blocking(move || named(&folder, UNREAD).pop()).await
    }

    /// The blocks up to `held` are known to be there.
    async fn take_back_if_readable(
        &self,
        folder: PathBuf,
        (name, kept): (String, PathBuf),
        turn: usize,
        held: &mut u64,
    ) -> Result<(), Error> {
        let (tried, set_aside) = (kept.clone(), name.clone());
        let try_again = move || {
            let file = unreadable::is_readable(&tried, &name).then_some(name);
            let file = file.or_else(|| keeper::recovered(&tried, turn))?;
            Some((file, Store::height_in(&tried).ok()?))
        };
        let Some((file, kept_height)) = blocking(try_again).await else { return Ok(()) };
        // An earlier build may have deleted some. A whole state that cannot be replayed halts the node.
        if let Some(height) = kept_height {
            *held = height.max(*held);
            if !self.has_blocks_since(held).await {
                return Ok(());
            }
        }
        // So does one that has lost a sector since, which those blocks may need.
        let (read, began) = (kept.clone(), Instant::now());
        let counts = move |name: &str| is_own_file(name) && name != set_aside;
        let damaged = blocking(move || keeper::newly_damaged(&read, counts)).await;
        if !matches!(damaged, Ok(None)) {
            warn!(?damaged, "does not put the kept state back while it has new bad sectors");
            sleep(began.elapsed() * REST_AFTER_READING_ASIDE).await;
            return Ok(());
        }
        let (store, height) = (self.store.clone(), self.head().map_or(0, |head| head.height()));
        blocking(move || {
            let Some(keeper) = store.keeper() else { return Ok(()) };
            keeper.close(|| ask_to_put_back(&folder, &kept, height)).map_err(Error::Aside)?;
            let again = Error::Readable { file };
            warn!("{again}");
            Err(again)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use kestrel_store::Config;
    use kestrel_trie::{Hash, Key, Leaf, Value};

    use super::*;

    fn found(folder: &Path) -> (u64, bool) {
        let store = Store::open(folder, Config::default()).unwrap();
        (store.head().unwrap().height(), store.is_complete() && store.check().unwrap().is_sound())
    }

    /// With a whole state that is to be put back, in place of a bare one at height 9.
    fn asked() -> tempfile::TempDir {
        let home = tempfile::tempdir().unwrap();
        let leaf = |key| Leaf { key: Key([key; 32]), value: Value::new(&[1]).unwrap() };
        Store::open(home.path(), Config::default()).unwrap().load((0..=255).map(leaf)).unwrap();
        keep(home.path(), "kept").unwrap();
        let store = Store::open(home.path(), Config::default()).unwrap();
        store.jump(9, Hash([7; 32])).unwrap();
        store.flush().unwrap();
        ask_to_put_back(home.path(), &home.path().join("kept"), 9).unwrap();
        home
    }

    #[test]
    fn a_start_deletes_what_a_crash_left_unfinished() {
        let home = tempfile::tempdir().unwrap();
        fs::write(home.path().join("replacement.part"), [1]).unwrap();
        for part in [UNFINISHED, "sectors.part"] {
            fs::create_dir_all(home.path().join(part).join("any")).unwrap();
        }
        set_unreadable_aside(home.path()).unwrap();
        assert_eq!(named(home.path(), ""), []);
    }

    /// A known issue: see `journal/bug-second-fault-while-a-state-is-kept.md`.
    #[test]
    #[should_panic(expected = "the newer file cannot be set aside")]
    fn a_newer_file_can_be_set_aside_while_a_state_is_kept_for_sectors() {
        let (home, newer) = (tempfile::tempdir().unwrap(), "00000000ffffffff.log");
        fs::write(home.path().join(newer), [1]).unwrap();
        assert!(has_room_for(home.path(), newer));
        fs::create_dir(home.path().join("unread-sectors")).unwrap();
        assert!(has_room_for(home.path(), newer), "the newer file cannot be set aside");
    }

    #[test]
    fn a_crash_while_a_state_is_put_back_loses_neither_state() {
        for steps in 0..5 {
            let home = asked();
            let (folder, chosen) = (home.path(), home.path().join(PUTTING_BACK));
            if steps > 0 {
                keep(folder, "replaced-9").unwrap();
            }
            if steps > 1 {
                fs::rename(folder.join("put-back-9"), &chosen).unwrap();
            }
            if steps > 2 {
                files(folder)
                    .unwrap()
                    .iter()
                    .for_each(|it| fs::remove_file(folder.join(it)).unwrap());
            }
            if steps > 3 {
                let name = &files(&chosen).unwrap()[0];
                fs::hard_link(chosen.join(name), folder.join(name)).unwrap();
            }
            put_back(folder).unwrap();
            assert_eq!([found(folder), found(&folder.join("replaced-9"))], [(0, true), (9, false)]);
            assert!(numbered(folder, PUT_BACK).is_empty() && !chosen.exists());
        }
    }
}
