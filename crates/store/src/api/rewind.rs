//! What the store's owner can do with its [anchor](crate::anchor).

use std::path::Path;
use std::sync::Arc;

use kestrel_trie::{Fragment, Key, Position};

use super::Store;
use crate::anchor::Anchor;
use crate::config::Config;
use crate::disk::lenient::Lenient;
use crate::disk::view::View;
use crate::disk::{Disk, Folder};
use crate::error::Result;
use crate::files::{Name, keep_if_lost, state_of};
use crate::params::SCRUB_SLICE_BYTES;
use crate::read::audit::{Report, audit};
use crate::share::Share;
use crate::version::Version;

impl Store {
    /// The state from before a jump. It is kept until the head is complete, or, if that state held
    /// under 99%, until the head holds as much. Further jumps meanwhile do not move it.
    pub fn anchor(&self) -> Option<Anchor> {
        self.0.files.anchor()
    }

    /// Has the next opening go back to the anchor, and says whether there is one. All that was stored
    /// since the jump is then deleted, so the owner must be able to apply those blocks again.
    ///
    /// Nothing comes of it if the anchor is dropped before that opening.
    pub fn rewind(&self) -> Result<bool> {
        self.request(Name::Rewind)
    }

    /// The same, but that opening first reads the anchor, until it knows whether rot has left at
    /// `least` this share of it. If not, or if a read fails, the store stays as it is.
    ///
    /// Rot only puts a rewind off. What one disk cannot confirm, several together may. So if this
    /// opening found too little, the next one goes back however little that is. Only an anchor with no
    /// leaf at all is then given up.
    pub fn rewind_if_held(&self, least: f64) -> Result<bool> {
        let rotten = self.0.status.lock().rotten_anchor;
        let least = if rotten == self.anchor() { 0.0 } else { least };
        self.request(|sequence| Name::Trial(sequence, Share::lacking(least)))
    }

    fn request(&self, name: impl FnOnce(u64) -> Name) -> Result<bool> {
        let Some(anchor) = self.anchor() else { return Ok(false) };
        self.0.files.create(name(anchor.sequence))?;
        self.0.files.disk.sync()?;
        Ok(true)
    }

    /// Syncs, and gives `link` the names of the files that make a copy of the head, with no anchor.
    /// Nothing is changed or deleted until it returns, and no later frame goes into those files.
    pub fn with_files_at_rest<T>(&self, link: impl FnOnce(&[String]) -> T) -> Result<T> {
        let _maintenance = self.0.maintenance.lock();
        self.sync()?;
        let mut writer = self.0.writer.lock();
        writer.log.close_segment();
        let mut names = self.0.files.disk.list()?;
        names.retain(|name| {
            !matches!(
                Name::parse(name),
                None | Some(Name::Anchor(_) | Name::Rewind(_) | Name::Trial(..))
            )
        });
        Ok(link(&names))
    }

    /// The height at which the closed store in `folder` would open if it did not rewind, unless it
    /// would have no head. This reads only the end of its log, and changes nothing.
    pub fn height_in(folder: &Path) -> Result<Option<u64>> {
        let disk = Arc::new(Folder::open(folder)?);
        let mut names = disk.list()?;
        names.retain(|name| !matches!(Name::parse(name), Some(Name::Rewind(_) | Name::Trial(..))));
        let (store, _) = Self::begin_open(View::new(disk, names.into_iter()), Config::default())?;
        Ok(store.head().map(|head| head.height()))
    }

    /// Opens the closed store in `folder` as it is, without any rewind, so that it can be read. Nothing
    /// that is done to the result changes that store. What cannot be read counts as rotten.
    pub fn view_of(folder: &Path, config: Config) -> Result<Self> {
        Self::open_on(view(folder)?, config)
    }

    /// The same for one `range` of its head, which takes only that share of the memory. It still reads all of
    /// the log, in pieces of at most a quarter of `page_cache_bytes` or one segment, and the outline of every run.
    ///
    /// The version's hashes above the range mean nothing. The true top levels come with it, if they differ and the log
    /// has them. Nothing has checked the range against them. If the log has no head, the height is `u64::MAX`.
    pub fn view_of_range(
        folder: &Path,
        config: Config,
        range: Position,
    ) -> Result<(Version, Option<Fragment>)> {
        Self::begin_open(view(folder)?, config)?.1.finish_range(range)
    }

    /// Whether the closed store in `folder` has been asked to go back to its anchor at its next opening.
    pub fn is_asked_to_rewind(folder: &Path) -> Result<bool> {
        let is_request =
            |name: &String| matches!(Name::parse(name), Some(Name::Rewind(_) | Name::Trial(..)));
        Ok(Folder::unlocked(folder)?.list()?.iter().any(is_request))
    }

    /// Whether this store went back to its anchor when it was opened.
    pub fn is_rewound(&self) -> bool {
        self.0.status.lock().is_rewound
    }

    /// Gives the anchor up early, which frees [`Stats::anchor_bytes`](crate::Stats::anchor_bytes).
    /// The jump can then no longer be undone.
    pub fn drop_anchor(&self) -> Result<()> {
        let _maintenance = self.0.maintenance.lock();
        self.0.files.spend_anchors(|_| true);
        self.0.files.delete_spent_anchors()
    }
}

fn view(folder: &Path) -> Result<View> {
    let disk = Arc::new(Lenient(Folder::unlocked(folder)?));
    let mut names = disk.list()?;
    names.retain(|name| !matches!(Name::parse(name), Some(Name::Rewind(_) | Name::Trial(..))));
    Ok(View::new(disk, names.into_iter()))
}

/// Makes a request for a trial one for a rewind if its anchor passes, and else deletes it. Returns
/// the anchor if it has rotted. A crash can repeat the trial, but not once the rewind has begun.
pub(super) fn try_anchor(
    disk: &Arc<dyn Disk>,
    config: Config,
    names: &mut Vec<Name>,
) -> Result<Option<Anchor>> {
    let mut rotten = None;
    for trial in Vec::from_iter(names.extract_if(.., |name| matches!(name, Name::Trial(..)))) {
        let Name::Trial(sequence, most) = trial else { continue };
        let anchor = names.iter().find_map(|name| match name {
            Name::Anchor(anchor) if anchor.sequence == sequence => Some(*anchor),
            _ => None,
        });
        if let Some(anchor) = anchor {
            let view = View::new(disk.clone(), state_of(anchor, names).map(|it| it.to_string()));
            let missing = missing_of(view, config, most);
            keep_if_lost(&**disk, || ())?;
            match missing {
                Ok(None) if most == Share::ALL => {
                    tracing::warn!("nothing is left of the older state, so this one stays");
                    disk.remove(&Name::Anchor(anchor).to_string())?;
                    disk.sync()?;
                    names.retain(|name| *name != Name::Anchor(anchor));
                }
                Ok(Some(missing)) if missing <= most => {
                    disk.rename(&trial.to_string(), &Name::Rewind(sequence).to_string())?;
                    names.push(Name::Rewind(sequence));
                    continue;
                }
                Ok(missing) => {
                    let held = missing.map_or(0.0, Share::held);
                    tracing::warn!(held, "the older state has rotted, so this one stays for now");
                    rotten = Some(anchor);
                }
                // That says nothing of the anchor, and the head may well do without the file.
                Err(error) => tracing::warn!(%error, "cannot read the older state"),
            }
        }
        disk.remove(&trial.to_string())?;
    }
    Ok(rotten)
}

/// What the state in `view` lacks, as far as it has to be read to tell whether that is over `most`.
/// `None` if it is empty.
fn missing_of(view: View, config: Config, most: Share) -> Result<Option<Share>> {
    let (store, mut next) = (Store::open_on(view, config)?, Some(Position::ROOT.first_key()));
    if is_empty(&store)? {
        return Ok(None);
    }
    loop {
        store.damage_to_holes()?;
        let Some(head) = store.snapshot() else { return Ok(Some(Share::ALL)) };
        let missing = head.top.missing;
        let is_open = |from: &Key| {
            let read = f64::from(u16::from_be_bytes([from.0[0], from.0[1]])) / 65_536.0;
            missing <= most && missing.held() - (1.0 - read) < most.held()
        };
        let Some(from) = next.filter(is_open) else { return Ok(Some(missing)) };
        next = audit(&store.0.cells, &head, from, SCRUB_SLICE_BYTES, &mut Report::default())?;
    }
}

/// Whether it holds nothing, and has no stale leaf or damaged cell either that peers could pool.
fn is_empty(store: &Store) -> Result<bool> {
    let Some(all) = store.head().and_then(|it| it.region(Position::ROOT)) else { return Ok(false) };
    Ok(store.progress() == 0.0
        && all.leaves(&[Position::ROOT], 0)?.is_some()
        && store.check()?.damaged_cells == 0)
}
