//! States that are kept aside as hard links, in folders within the store's, and putting one back.
//!
//! A node that cannot read much of one file keeps its whole state as `unread-FILE`, and goes on with
//! what is left. If the file can be read again while the node is incomplete and few others are whole,
//! it puts that state back. It then has all that it would have had if it had stayed down. The same goes for
//! `unread-sectors`, which the store itself [keeps](keeper) before it gives up any sector.
//!
//! Each file that fails meanwhile has a state of its own kept, as `later-NUMBER-FILE`. The oldest state whose
//! file has recovered is put back. Those that came after it lack that file, and stay only as `spare-NUMBER-FILE`.
//!
//! A running node asks for that by renaming the folder to `put-back-HEIGHT`, and starts again. The start
//! keeps the state that was in use as `replaced-HEIGHT`, so this deletes nothing either, and the node can
//! [fall back](super::fallback) on it.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::time::Instant;

use kestrel_chain::Chain;
use kestrel_client::DiskSpace;
use kestrel_store::keeper::{self, Keeper, SECTORS, UNREAD};
use kestrel_store::{Store, is_own_file, unreadable};
use kestrel_trie::Position;
use kestrel_work::{Job, blocking};
use tokio::time::sleep;
use tracing::{error, warn};

use super::params::{CHECK_ASIDE, MEND_TIME, READ_SLICE_BYTES, REST_AFTER_READING_ASIDE};
use super::room::{self, Kept};
use super::standstill::Standstill;
use super::{State, is_whole};
use crate::Error;

const REPLACED: &str = "replaced-";
const LATER: &str = "later-";
const SPARE: &str = "spare-";
/// What a [rewind](super::rewound) has given up.
pub(super) const REWOUND: &str = "rewound-";
/// Follows [`UNREAD`] in the name of a state that was put back in vain.
pub(super) const STALLED: &str = "stalled";
const PUT_BACK: &str = "put-back-";
/// A file in a state that is to be put back, with the share that the state in use holds.
const REPLACES: &str = "replaces";
/// The same file in the state that was then replaced.
const HELD: &str = "held";
/// While this folder is there, the store's own files are any mixture of the two states.
const PUTTING_BACK: &str = "putting-back";
/// What a crash leaves of these two is of no use.
const UNFINISHED: &str = "aside.part";
pub(super) const STALLED_UNFINISHED: &str = "stalled.part";
/// Holds the files that stayed unreadable. To delete one whose extents are lost is an error of the
/// file system, upon which ext4 may refuse all writes.
const DAMAGED: &str = "damaged";

/// The folders whose names begin so, each with the rest of its name.
fn named(folder: &Path, prefix: &str) -> Vec<Kept> {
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

/// The same where the rest is a number and the name of a file, lowest first.
fn series(folder: &Path, prefix: &str) -> Vec<(u64, Kept)> {
    let split = |(rest, path): Kept| {
        let (number, name) = rest.split_once('-')?;
        Some((number.parse().ok()?, (name.to_owned(), path)))
    };
    let mut all = Vec::from_iter(named(folder, prefix).into_iter().filter_map(split));
    all.sort();
    all
}

/// The states that may be put back, oldest first.
fn candidates(folder: &Path) -> Vec<Kept> {
    named(folder, UNREAD)
        .into_iter()
        .chain(series(folder, LATER).into_iter().map(|it| it.1))
        .collect()
}

/// All states that are kept for a file, but for the first.
fn others(folder: &Path) -> Vec<Kept> {
    [LATER, SPARE].into_iter().flat_map(|prefix| series(folder, prefix)).map(|it| it.1).collect()
}

/// The replaced state that is furthest on, if that is above this `height`. Its name may say more.
pub(super) fn replaced_above(folder: &Path, height: u64) -> Option<PathBuf> {
    let with_height = |(_, path): (u64, PathBuf)| Some((Store::height_in(&path).ok()??, path));
    let furthest = numbered(folder, REPLACED).into_iter().filter_map(with_height).max();
    furthest.filter(|it| it.0 > height).map(|it| it.1)
}

/// Of the states that were replaced by an older one, that which held the largest share, and the share.
pub(super) fn fullest_replaced(folder: &Path) -> Option<(f64, PathBuf)> {
    let with_share = |(_, path): (u64, PathBuf)| {
        Some((fs::read_to_string(path.join(HELD)).ok()?.parse::<f64>().ok()?, path))
    };
    numbered(folder, REPLACED).into_iter().filter_map(with_share).max_by(|a, b| a.0.total_cmp(&b.0))
}

/// Without this note, the node does not return to the state in use once it has jumped.
fn note_share(kept: &Path, held: f64) {
    let path = kept.join(REPLACES);
    if let Err(error) = fs::write(&path, held.to_string()).and_then(|()| sync(&path)) {
        warn!(%error, "cannot note how much the state in use holds");
    }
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

/// It leaves out a request to try a rewind. That was made for a head which has long gone on.
fn link(from: &Path, to: &Path) -> io::Result<()> {
    let mut names = files(from)?.into_iter().filter(|name| !name.ends_with(".trial"));
    names.try_for_each(|name| fs::hard_link(from.join(&name), to.join(&name)))?;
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

fn has_same(folder: &Path, kept: &Path, name: &str) -> bool {
    let inode = |folder: &Path| folder.join(name).metadata().map(|it| it.ino()).ok();
    inode(kept) == inode(folder)
}

/// Whether a start could set that file aside. If the file that has replaced it fails too, that speaks
/// for an outage.
fn has_room_for(folder: &Path, name: &str) -> bool {
    // A crash can come between keeping the state and replacing the file.
    let allows = |(other, kept): &Kept| other != name || has_same(folder, kept, name);
    is_own_file(name) && candidates(folder).iter().all(allows)
}

/// Sees to it that a state is kept for the file of that `name`, and returns the name of its folder.
fn keep_for(folder: &Path, name: &str) -> io::Result<String> {
    let (first, later) = (format!("{UNREAD}{name}"), series(folder, LATER));
    let next = later.last().map_or(1, |(last, _)| last + 1);
    let own = later.iter().find(|(_, kept)| kept.0 == name).map(|it| it.0);
    let kept = match named(folder, UNREAD).pop() {
        None => first,
        Some((other, older))
            if [name, SECTORS].contains(&&*other) && has_same(folder, &older, name) =>
        {
            fs::rename(older, folder.join(&first))?;
            first
        }
        Some(_) => format!("{LATER}{}-{name}", own.unwrap_or(next)),
    };
    if !folder.join(&kept).try_exists()? {
        keep(folder, &kept)?;
    }
    sync(folder).map(|()| kept)
}

/// Takes the states that came after the `chosen` one out of the choice, since they lack what it has.
fn supersede(folder: &Path, chosen: &Path) -> io::Result<()> {
    for (name, kept) in candidates(folder).into_iter().skip_while(|it| it.1 != chosen).skip(1) {
        make_spare(folder, &(name, kept))?;
    }
    sync(folder)
}

fn make_spare(folder: &Path, (name, kept): &Kept) -> io::Result<()> {
    let next = series(folder, SPARE).last().map_or(1, |(last, _)| last + 1);
    fs::rename(kept, folder.join(format!("{SPARE}{next}-{name}")))
}

/// Takes all states out of the choice, so that none needs the blocks since it was kept. They stay, and
/// can still [fill holes](super::borrow).
fn make_all_spare(store: &Store, folder: &Path) -> io::Result<()> {
    let take = || candidates(folder).iter().rev().try_for_each(|kept| make_spare(folder, kept));
    store.keeper().map_or(Ok(false), |keeper| keeper.release(|| take().map(|()| true)))?;
    sync(folder)
}

/// The blocks beyond `history_blocks` that stay only in case a state is put back.
#[derive(Clone)]
pub(super) struct HeldBack {
    pub store: Store,
    pub chain: Chain,
    pub folder: PathBuf,
    /// The height above which the node needs the blocks in any case.
    pub oldest: Option<u64>,
}

impl HeldBack {
    /// Whether the node cannot go on for long without their room. Blocks.
    pub fn is_in_the_way(&self) -> bool {
        let files = || self.chain.files_not_needed_above(self.oldest);
        has_unread(&self.store) && room::is_taken_by_blocks(&self.folder, &files())
    }

    /// Deletes them if so. The caller has seen f + 1 other validators complete.
    pub async fn give_up(self) {
        let (chain, oldest) = (self.chain.clone(), self.oldest);
        let spare = move || self.is_in_the_way().then(|| make_all_spare(&self.store, &self.folder));
        match blocking(spare).await {
            None => {}
            Some(Err(error)) => warn!(%error, "cannot give up the blocks that a kept state needs"),
            Some(Ok(())) => {
                warn!("deletes the blocks that a kept state needs: the disk is all but full");
                chain.keep_above(oldest);
                chain.drop_old_blocks().await;
            }
        }
    }
}

/// Whether a state is kept for reads that failed. It may have to be replayed from any height.
pub(super) fn has_unread(store: &Store) -> bool {
    store.keeper().is_some_and(Keeper::is_keeping)
}

/// Whether a state is kept that the one in use has taken the place of, other than by a rewind.
pub(super) fn has_spare(folder: &Path) -> bool {
    !numbered(folder, REPLACED).is_empty() || !others(folder).is_empty()
}

/// All kept states but the first that is unread. Each goes once the state in use has been read whole.
struct Spares {
    replaced: Vec<(u64, PathBuf)>,
    rewound: Vec<(u64, PathBuf)>,
    others: Vec<Kept>,
}

impl Spares {
    fn list(folder: &Path) -> Self {
        let [replaced, rewound] = [REPLACED, REWOUND].map(|prefix| numbered(folder, prefix));
        Self { replaced, rewound, others: others(folder) }
    }

    /// The newest of each kind come first.
    fn into_folders(self) -> Vec<PathBuf> {
        let numbered = self.replaced.into_iter().chain(self.rewound).map(|it| it.1);
        self.others.into_iter().map(|it| it.1).chain(numbered).rev().collect()
    }

    /// Takes those that a whole state at this `height` makes needless. The others have no height of
    /// their own, and count as being at `others_at`.
    fn take_up_to(&mut self, height: u64, others_at: u64) -> Self {
        let take = |all: &mut Vec<(u64, PathBuf)>| {
            Vec::from_iter(std::iter::from_fn(|| all.pop_if(|it| it.0 <= height)))
        };
        let others = self.others.extract_if(.., |_| others_at <= height).collect();
        Self { replaced: take(&mut self.replaced), rewound: take(&mut self.rewound), others }
    }

    /// The least height at which that takes any.
    fn due_at(&self, others_at: u64) -> Option<u64> {
        let heights = [&self.replaced, &self.rewound].map(|all| all.last().map(|it| it.0));
        heights.into_iter().flatten().chain(self.others.first().map(|_| others_at)).min()
    }

    /// One that cannot be deleted does not keep the rest.
    fn discard(self, folder: &Path) -> io::Result<()> {
        let numbered = self.replaced.iter().chain(&self.rewound).map(|it| discard(folder, &it.1));
        let others = self.others.iter().map(|kept| discard_other(folder, kept));
        Vec::from_iter(numbered.chain(others)).into_iter().collect()
    }
}

/// The file that the next start will set aside, unless it can read it.
pub fn file_to_set_aside(folder: &Path) -> Option<String> {
    unreadable::reported(folder).into_iter().find(|name| has_room_for(folder, name))
}

/// Deals with what the closed store in `folder` has reported.
pub(super) fn set_unreadable_aside(folder: &Path) -> io::Result<()> {
    unreadable::tidy(folder);
    for part in [UNFINISHED, STALLED_UNFINISHED] {
        let _ = remove(&folder.join(part));
    }
    for name in unreadable::reported(folder) {
        if unreadable::confirm(folder, &name)? && has_room_for(folder, &name) {
            let kept = keep_for(folder, &name)?;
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
    put_back_within(folder, room::for_repeats(folder))
}

/// If this repeats, the first state, the last, the fullest and the one that is furthest on are kept, and
/// as many others as fit in the `room`.
fn put_back_within(folder: &Path, room: u64) -> io::Result<()> {
    let chosen = folder.join(PUTTING_BACK);
    if let Some((height, asked)) = numbered(folder, PUT_BACK).pop() {
        let (older, furthest) = (numbered(folder, REPLACED), replaced_above(folder, height));
        let number = older.last().map_or(0, |(last, _)| last + 1).max(height);
        let (replaced, fullest) = (format!("{REPLACED}{number}"), fullest_replaced(folder));
        keep(folder, &replaced)?;
        let replaced = folder.join(replaced);
        let _ = fs::hard_link(asked.join(REPLACES), replaced.join(HELD)).map(|()| sync(&replaced));
        let between = older.iter().skip(1).map(|it| &it.1).filter(|&path| {
            let is_fullest = fullest.as_ref().is_some_and(|it| it.1 == *path);
            Some(path) != furthest.as_ref() && !is_fullest && Store::height_in(path).is_ok()
        });
        for path in room::beyond(room, between.collect()) {
            warn!(?path, "deletes a kept state: attempts repeat, and the disk has no room for all");
            discard(folder, path)?;
        }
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

/// Links the file for which a state was `kept` into [`DAMAGED`], if it is still unreadable.
fn hold_damaged(folder: &Path, (name, kept): &Kept) -> io::Result<()> {
    let damaged = folder.join(DAMAGED);
    if kept.join(name).try_exists()?
        && !unreadable::is_readable(kept, name)
        && !damaged.join(name).try_exists()?
    {
        fs::create_dir_all(&damaged)?;
        fs::hard_link(kept.join(name), damaged.join(name))?;
    }
    Ok(())
}

fn discard_other(folder: &Path, kept: &Kept) -> io::Result<()> {
    hold_damaged(folder, kept).and_then(|()| discard(folder, &kept.1))
}

/// The replaced states that peers at the height `tip` can make up for.
fn replaced_up_to(folder: &Path, tip: u64) -> impl Iterator<Item = Kept> + use<> {
    let all = numbered(folder, REPLACED).into_iter();
    all.filter(move |it| it.0 <= tip).map(|it| (String::new(), it.1))
}

/// The rewound states that those peers and the `store` can both make up for. It must have synced a whole
/// state at their height or above, and suspect no damage. While it opens, its log tells that.
fn rewound_up_to(store: &Store, folder: &Path, tip: u64) -> impl Iterator<Item = Kept> + use<> {
    let whole_at = store.synced_height().filter(|_| store.saved().complete && !store.is_suspect());
    let all = numbered(folder, REWOUND).into_iter();
    all.filter(move |it| it.0 <= tip && Some(it.0) <= whole_at).map(|it| (String::new(), it.1))
}

/// Whether the node cannot go on for long unless it [gives up](give_up) kept states.
pub(super) fn needs_room(store: &Store, folder: &Path, tip: u64) -> bool {
    let numbered = replaced_up_to(folder, tip).chain(rewound_up_to(store, folder, tip));
    let all = numbered.chain(others(folder)).chain(named(folder, UNREAD));
    room::is_taken_by(folder, &Vec::from_iter(all))
}

/// Deletes kept states for as long as that `is_needed`, and the first one last. The caller has seen
/// f + 1 other validators complete at about the height `tip`.
pub(super) fn give_up(
    store: &Store,
    folder: &Path,
    tip: u64,
    is_needed: impl Fn(&Store, &Path, u64) -> bool,
) -> io::Result<()> {
    let must_go = |(_, kept): &Kept| {
        let is_needed = is_needed(store, folder, tip);
        if is_needed {
            warn!(?kept, "deletes a kept state: the disk is all but full, and peers are complete");
        }
        is_needed
    };
    replaced_up_to(folder, tip).take_while(must_go).try_for_each(|it| discard(folder, &it.1))?;
    others(folder).into_iter().take_while(must_go).try_for_each(|it| discard_other(folder, &it))?;
    let mut rewound = rewound_up_to(store, folder, tip).take_while(must_go);
    rewound.try_for_each(|it| discard(folder, &it.1))?;
    let mut first = named(folder, UNREAD).into_iter().take_while(must_go);
    first.try_for_each(|kept| discard_unread(store, folder, &kept, || true))
}

/// Deletes the first state that was kept, if it still `is_spare`.
fn discard_unread(
    store: &Store,
    folder: &Path,
    unread: &Kept,
    is_spare: impl Fn() -> bool,
) -> io::Result<()> {
    let (kept, part) = (&unread.1, folder.join(UNFINISHED));
    hold_damaged(folder, unread)?;
    remove(&part)?;
    // A loss that came just now would rely on this state, and have no other kept for it.
    let take = || if is_spare() { fs::rename(kept, &part).map(|()| true) } else { Ok(false) };
    store.keeper().map_or(Ok(false), |keeper| keeper.release(take))?;
    sync(folder)?;
    remove(&part)
}

/// Also in what it has yet to sync.
fn lacks_nothing(store: &Store) -> bool {
    is_whole(store) && store.is_complete()
}

impl State {
    /// Runs until the node must start again to put a state back. The `folder` is the store's.
    pub async fn watch_aside(
        &self,
        folder: PathBuf,
        job: Job,
        space: impl Fn() -> Option<DiskSpace>,
    ) -> Result<Infallible, Error> {
        let listed = folder.clone();
        let spares = move || Spares::list(&listed).into_folders();
        tokio::select! {
            never = self.borrow_when_stuck(spares, &job) => match never {},
            failed = self.delete_or_put_back(folder, &job, space) => failed,
        }
    }

    /// It deletes the kept states of every kind that are no longer needed, but only right after the
    /// `job` has read all of the state in use.
    async fn delete_or_put_back(
        &self,
        folder: PathBuf,
        job: &Job,
        space: impl Fn() -> Option<DiskSpace>,
    ) -> Result<Infallible, Error> {
        let list = async || {
            let folder = folder.clone();
            blocking(move || Spares::list(&folder)).await
        };
        let mut spares = list().await;
        // Without the end of its log, the store may be whole at a height long past.
        let at_start = self.tip_height().max(1);
        let mut least = at_start;
        let (mut turn, mut held, mut repair) = (0, 0, Standstill::default());
        // At random, so that the others still serve the newest state while one validator tries.
        let retry_after = self.waits.retry_stalled().mul_f64(rand::random_range(1.0..2.0));
        loop {
            sleep(CHECK_ASIDE).await;
            let (folder, store, tip) = (folder.clone(), self.store.clone(), self.tip_height());
            let unread = self.unread(folder.clone()).await;
            if unread.is_none() {
                (least, held, repair) = (tip.max(1), 0, Standstill::default());
            }
            let due_at = spares.due_at(at_start).into_iter().chain(unread.as_ref().map(|_| least));
            let is_due = due_at.min().is_some_and(|height| self.is_whole_from(height));
            let whole_at = if is_due { self.read_whole(job).await } else { None };
            let deleted = if let Some(height) = whole_at {
                let needless = spares.take_up_to(height, at_start);
                let unread = unread.filter(|_| least <= height);
                blocking(move || {
                    let deleted = needless.discard(&folder);
                    let Some(unread) = unread else { return deleted };
                    deleted.and(discard_unread(&store, &folder, &unread, || lacks_nothing(&store)))
                })
                .await
            } else if is_due && space().is_none_or(|it| !it.low) {
                self.help_rewrite(space(), job).await;
                continue;
            } else if !is_due
                && unread.is_none()
                && spares.replaced.is_empty()
                && spares.others.is_empty()
            {
                continue;
            } else if !self.has_holders().await {
                let replaced = spares.replaced.len();
                if !is_due
                    && unread.is_some()
                    && repair.observe(1.0 - self.store.progress(), replaced)
                {
                    turn += 1;
                    let may_retry = repair.lasted() >= retry_after;
                    self.take_back_any(folder, may_retry, turn, &mut held, job).await?;
                }
                continue;
            } else if space().is_some_and(|it| it.low) {
                self.held_back(folder.clone()).give_up().await;
                let deleted = blocking(move || give_up(&store, &folder, tip, needs_room)).await;
                (spares, held) = (list().await, 0);
                deleted
            } else {
                continue;
            };
            if let Err(error) = deleted {
                warn!(%error, "cannot delete a state that was kept aside");
            }
        }
    }

    /// The height is read first, so that a jump in between cannot pass for a whole state.
    fn is_whole_from(&self, height: u64) -> bool {
        self.store.head().is_some_and(|head| head.height() >= height) && is_whole(&self.store)
    }

    /// A halted chain has no blocks to pay for replacing a damaged file, nor to free what was replaced.
    async fn help_rewrite(&self, space: Option<DiskSpace>, job: &Job) {
        let store = self.store.clone();
        if space.is_some_and(|it| it.free_bytes > store.stats().head_bytes) {
            job.run(move || store.pay_for_rewrite()).await;
        }
    }

    async fn has_sound_files(&self, job: &Job) -> bool {
        let store = self.store.clone();
        let read = job.run(move || store.has_sound_files()).await;
        read.inspect_err(|error| warn!(%error, "cannot read all of the state")).unwrap_or(false)
    }

    /// Reads and hashes every cell and all else that a restart needs, since a store knows only of the damage
    /// that a read has met. Returns the height at which that began, if the state was whole throughout.
    async fn read_whole(&self, job: &Job) -> Option<u64> {
        let (height, first) = (self.store.head()?.height(), Position::ROOT.first_key());
        // This spares the cells a read at each turn while a file waits to be replaced.
        self.has_sound_files(job).await.then_some(())?;
        let mut from = first;
        loop {
            let store = self.store.clone();
            let read = job.run(move || store.scrub(from, READ_SLICE_BYTES)).await;
            from = read.inspect_err(|error| warn!(%error, "cannot read all of the state")).ok()?;
            if !lacks_nothing(&self.store) {
                return None;
            }
            if from == first {
                let is_sound = self.has_sound_files(job).await && lacks_nothing(&self.store);
                return is_sound.then_some(height);
            }
        }
    }

    async fn unread(&self, folder: PathBuf) -> Option<Kept> {
        has_unread(&self.store).then_some(())?;
        blocking(move || named(&folder, UNREAD).pop()).await
    }

    /// The blocks from the first kept state up to `held` are known to be there.
    async fn take_back_any(
        &self,
        folder: PathBuf,
        may_retry: bool,
        turn: usize,
        held: &mut u64,
        job: &Job,
    ) -> Result<(), Error> {
        let listed = folder.clone();
        let all = blocking(move || candidates(&listed)).await;
        for (at, (name, kept)) in all.iter().enumerate() {
            let (tried, name) = (kept.clone(), name.clone());
            let try_again = move || {
                let is_due = may_retry && name == STALLED;
                let file = unreadable::is_readable(&tried, &name).then_some(name);
                let file = file.or_else(|| keeper::recovered(&tried, turn));
                let reason = file.map(|file| Error::Readable { file });
                let reason = reason.or(is_due.then_some(Error::RetryKeptState))?;
                Some((reason, Store::height_in(&tried).ok()?))
            };
            let Some((reason, kept_height)) = blocking(try_again).await else { continue };
            // An earlier build may have deleted some. A whole state that cannot be replayed halts the node.
            if let Some(height) = kept_height {
                let held = if at == 0 { &mut *held } else { &mut 0 };
                *held = height.max(*held);
                if !self.has_blocks_since(held).await {
                    continue;
                }
            }
            // So does one that has lost a sector since. Only the first has a list that tells.
            if at == 0 && self.has_new_bad_sectors(kept.clone(), all.clone(), job).await {
                continue;
            }
            let (store, height) = (self.store.clone(), self.head().map_or(0, |head| head.height()));
            let (folder, kept) = (folder.clone(), kept.clone());
            return blocking(move || {
                let Some(keeper) = store.keeper() else { return Ok(()) };
                note_share(&kept, store.progress());
                let ask = || {
                    supersede(&folder, &kept)?;
                    ask_to_put_back(&folder, &kept, height)
                };
                keeper.close(ask).map_err(Error::Aside)?;
                warn!("{reason}");
                Err(reason)
            })
            .await;
        }
        Ok(())
    }

    /// The files that were `set_aside` do not count. If it has, this takes what has recovered from it.
    async fn has_new_bad_sectors(&self, kept: PathBuf, set_aside: Vec<Kept>, job: &Job) -> bool {
        let (began, read) = (Instant::now(), kept.clone());
        let counts = move |name: &str| is_own_file(name) && set_aside.iter().all(|it| it.0 != name);
        let damaged = blocking(move || keeper::newly_damaged(&read, counts)).await;
        if matches!(damaged, Ok(None)) {
            return false;
        }
        let reading = began.elapsed();
        if !self.store.is_complete() || self.is_behind() {
            warn!(?damaged, "does not put the kept state back while it has new bad sectors");
            self.borrow_from(kept, Duration::ZERO, job).await;
        }
        if !self.store.is_complete() {
            // An attempt that took hours must not put the next look at the sectors off for a day.
            sleep(began.elapsed().min(reading + MEND_TIME) * REST_AFTER_READING_ASIDE).await;
        }
        true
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

    #[test]
    fn a_newer_file_can_be_set_aside_while_a_state_is_kept_for_sectors() {
        let (home, newer) = (tempfile::tempdir().unwrap(), "00000000ffffffff.log");
        fs::write(home.path().join(newer), [1]).unwrap();
        assert!(has_room_for(home.path(), newer));
        fs::create_dir(home.path().join("unread-sectors")).unwrap();
        assert!(has_room_for(home.path(), newer), "the newer file cannot be set aside");
    }

    #[test]
    fn each_file_has_its_own_state_until_an_older_one_is_put_back() {
        let home = tempfile::tempdir().unwrap();
        let (folder, files) = (home.path(), ["00000003.heap", "00000002.heap", "00000001.heap"]);
        files.iter().for_each(|name| fs::write(folder.join(name), [1]).unwrap());
        for name in files {
            // The second call follows a crash.
            assert_eq!(keep_for(folder, name).unwrap(), keep_for(folder, name).unwrap());
            assert!(has_room_for(folder, name));
            unreadable::replace(folder, name).unwrap();
            assert!(!has_room_for(folder, name), "a replacement that fails is an outage");
        }
        let names = |all: Vec<Kept>| Vec::from_iter(all.into_iter().map(|it| it.0));
        assert_eq!(names(candidates(folder)), files);

        supersede(folder, &candidates(folder)[1].1).unwrap();
        assert_eq!(names(candidates(folder)), files[..2]);
        assert_eq!(names(others(folder)), files[1..]);
    }

    #[test]
    fn the_state_that_is_furthest_on_outlasts_repeated_attempts() {
        let home = asked();
        let folder = home.path();
        fs::create_dir(folder.join("replaced-1")).unwrap();
        for _ in 0..4 {
            put_back_within(folder, 0).unwrap();
            keep(folder, "put-back-0").unwrap();
        }
        assert_eq!(replaced_above(folder, 0), Some(folder.join("replaced-9")));
        assert_eq!((replaced_above(folder, 9), numbered(folder, REPLACED).len()), (None, 3));
    }

    #[test]
    fn all_states_outlast_them_while_the_disk_has_room() {
        let home = asked();
        for _ in 0..5 {
            put_back(home.path()).unwrap();
            keep(home.path(), "put-back-0").unwrap();
        }
        assert_eq!(numbered(home.path(), REPLACED).len(), 5);
    }

    #[test]
    fn the_fullest_state_outlasts_them_too_and_is_returned_to_once() {
        let home = asked();
        let folder = home.path();
        put_back(folder).unwrap();
        for held in [0.9, 0.5, 0.5, 0.5] {
            keep(folder, "put-back-0").unwrap();
            note_share(&folder.join("put-back-0"), held);
            put_back_within(folder, 0).unwrap();
        }
        assert_eq!(fullest_replaced(folder), Some((0.9, folder.join("replaced-10"))));
        ask_to_put_back(folder, &folder.join("replaced-10"), 0).unwrap();
        put_back(folder).unwrap();
        assert_eq!(fullest_replaced(folder).unwrap().0, 0.5);
    }

    #[test]
    fn a_state_that_was_kept_with_a_request_to_rewind_comes_back_as_it_was() {
        let home = asked();
        let (folder, kept) = (home.path(), home.path().join("put-back-10"));
        remove(&folder.join("put-back-9")).unwrap();
        assert!(Store::open(folder, Config::default()).unwrap().rewind_if_held(0.5).unwrap());
        fs::create_dir(&kept).unwrap();
        for name in files(folder).unwrap() {
            fs::hard_link(folder.join(&name), kept.join(&name)).unwrap();
        }
        put_back(folder).unwrap();
        assert_eq!(found(folder), (9, false), "it has gone back to its anchor");
    }

    #[test]
    fn a_node_that_is_not_complete_can_give_up_every_kind_of_state() {
        let home = asked();
        let folder = home.path();
        put_back(folder).unwrap();
        for name in ["unread-stalled", "later-1-1.run", "spare-1-2.run", "replaced-11"] {
            keep(folder, name).unwrap();
        }
        let store = Store::open(folder, Config::default()).unwrap();
        let left = |tip| replaced_up_to(folder, tip).count() + others(folder).len();
        give_up(&store, folder, 10, |_, _, _| false).unwrap();
        assert!(left(10) == 3 && has_unread(&store));
        give_up(&store, folder, 10, |_, _, _| left(10) > 1).unwrap();
        assert!(left(10) == 1 && has_unread(&store), "it went on when there was room");
        give_up(&store, folder, 10, |_, _, _| true).unwrap();
        assert!(left(10) == 0 && !has_unread(&store));
        assert_eq!(left(11), 1, "no peer was known to be that far");
    }

    #[test]
    fn a_rewound_state_is_given_up_only_beside_a_whole_one_that_is_as_far() {
        let home = asked();
        let folder = home.path();
        let left = |store: &Store, tip, is_needed: bool| {
            give_up(store, folder, tip, |_, _, _| is_needed).unwrap();
            Vec::from_iter(numbered(folder, REWOUND).into_iter().map(|it| it.0))
        };
        let open = || Store::open(folder, Config::default()).unwrap();
        ["rewound-0", "rewound-1"].iter().for_each(|name| keep(folder, name).unwrap());
        assert_eq!(left(&open(), 10, true), [0, 1], "the state in use is not complete");

        put_back(folder).unwrap();
        assert_eq!(left(&open(), 10, false), [0, 1], "the disk has room");
        let store = open();
        store.suspect();
        assert_eq!(left(&store, 10, true), [0, 1], "the state in use may be damaged");
        drop(store);
        assert_eq!(left(&open(), 10, true), [1], "the state in use is whole at height 0");
    }

    /// The disk is all but full, and f + 1 other validators are complete at height 10.
    #[test]
    #[should_panic(expected = "the disk stays full")]
    fn a_node_that_is_not_whole_gets_back_the_room_of_a_rewound_state() {
        let home = asked();
        let folder = home.path();
        keep(folder, "rewound-0").unwrap();
        let store = Store::open(folder, Config::default()).unwrap();
        give_up(&store, folder, 10, |_, _, _| true).unwrap();
        assert!(numbered(folder, REWOUND).is_empty(), "the disk stays full");
    }

    #[test]
    fn states_whose_blocks_are_given_up_stay_as_spares() {
        let home = asked();
        let folder = home.path();
        put_back(folder).unwrap();
        ["unread-sectors", "later-1-1.run"].iter().for_each(|name| keep(folder, name).unwrap());
        let store = Store::open(folder, Config::default()).unwrap();
        make_all_spare(&store, folder).unwrap();
        assert!(!has_unread(&store) && candidates(folder).is_empty(), "blocks are still held back");
        assert_eq!(Vec::from_iter(others(folder).iter().map(|it| found(&it.1))), [(0, true); 2]);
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
