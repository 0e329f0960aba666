//! Reads the objects for 16 heights back from one archive, and writes what they lack.
//!
//! An object's name says which heights it has. It is only ever replaced by one that has all of those, verified, so two
//! writers cannot harm each other. What is not of this history is first put aside, in the archive.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use kestrel_gates::copies::{Set, without};
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep};

use crate::{
    archive::set_of,
    demanded::Asker,
    history::shortcut,
    offsite::{
        Found, Remote,
        pack::{self, Object},
    },
    params::MAX_REST,
    record::Record,
    shared::Shared,
};

/// What to do with an object whose last heights the chain has not reached.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reach {
    /// Wait for them.
    Whole,
    /// Write it without them.
    Tip,
}

#[derive(Default)]
pub(super) struct Ensured {
    /// The heights whose blocks the archive has just given, verified and as good as this node's.
    pub(super) held: Set,
    /// Why it has not taken the others.
    pub(super) refusal: Option<io::Error>,
}

/// For the heights around `height`. It fails only if the archive does not answer at all.
pub(super) async fn ensure(
    shared: &Arc<Shared>,
    remote: &Remote,
    height: u64,
    reach: Reach,
) -> io::Result<Ensured> {
    let (whole, began) = (Object::whole(height), Instant::now());
    let reached = *pack::around(height).start()..=whole.last().min(shared.height());
    let (heights, lost) = (set_of(reached.clone()), shared.copies.declared_lost.lock().clone());
    shortcut::prove(shared, reached).await;
    // Without the headers and the sets, a true object would look false.
    let is_proven =
        without(without(heights.clone(), &lost), &shared.links.lock().proven()).is_empty();
    if !is_proven || !shared.lineage().reaches_genesis() {
        return Ok(Ensured::default());
    }
    let mut work = Work { shared, heights, best: BTreeMap::new(), read: BTreeMap::new() };
    let mut held = work.read_own(remote, whole).await?;
    let parts = Vec::from_iter(remote.known.lock().listing.around(height));
    for part in parts.into_iter().filter(|it| !it.is_whole()) {
        if !without(part.heights(), &held).is_empty() {
            held.extend(work.read_own(remote, part).await?);
        }
    }
    let needed = if reach == Reach::Whole { whole.heights() } else { work.heights.clone() };
    let mut refusal = None;
    if remote.is_marked()
        && let Some(object) = work.gather(remote, without(needed, &lost)).await
    {
        // Another node may have written it since the last listing.
        if !work.read.contains_key(&object) && !without(object.heights(), &held).is_empty() {
            held.extend(work.read_own(remote, object).await?);
        }
        if !without(object.heights(), &held).is_empty() {
            // Whatever becomes of the write, the object that was read may be gone.
            held = without(held, &object.heights());
            match work.write(remote, object).await {
                Ok(written) => held.extend(written),
                Err(error) => refusal = Some(error),
            }
        }
    }
    let share = shared.backfill.background().share();
    if share < 1.0 {
        sleep(MAX_REST.min(began.elapsed().mul_f64(1.0 / share - 1.0))).await;
    }
    Ok(Ensured { held, refusal })
}

struct Work<'a> {
    shared: &'a Arc<Shared>,
    /// Those of the 16 that the chain has reached.
    heights: Set,
    /// The best record that has been found for each.
    best: BTreeMap<u64, Record>,
    /// The archive's objects that have been read, with their bytes if those are anything but true records.
    read: BTreeMap<Object, Option<Bytes>>,
}

impl Work<'_> {
    fn lacking(&self) -> Set {
        without(self.heights.clone(), &self.best.keys().map(|it| *it..=*it).collect())
    }

    async fn read_own(&mut self, remote: &Remote, object: Object) -> io::Result<Set> {
        let (held, foreign) = self.read(remote, object).await?;
        self.read.insert(object, foreign);
        Ok(held)
    }

    /// Takes the records of an `object`, or this node's if they are better. Returns where they are not, and the object's
    /// bytes if they are anything but true records.
    async fn read(&mut self, from: &Remote, object: Object) -> io::Result<(Set, Option<Bytes>)> {
        let (name, asked) =
            (object.name(self.shared.genesis.chain_id()), &object.heights() & &self.heights);
        let found = from.read(&name, None).await?;
        let bytes = if let Found::Bytes(bytes, _) = &found { Some(bytes.clone()) } else { None };
        let (shared, heights, content) = (self.shared.clone(), asked.clone(), bytes.clone());
        let compare = move || compare(&shared, &content.unwrap_or_default(), heights);
        let Compared { best, held, is_foreign } = self.shared.backfill.run(compare).await;
        for (height, record) in best {
            if self.best.get(&height).is_none_or(|it| !is_as_good(it, Some(&record))) {
                self.best.insert(height, record);
            }
        }
        let listing = &mut from.known.lock().listing;
        match found {
            Found::Bytes(..) => listing.note_read(object, &asked, &held),
            Found::Absent if listing.has(object) => listing.doubt(&asked),
            Found::Absent => {}
            Found::Unreadable(error) => {
                if !(&listing.held() & &asked).is_empty() {
                    tracing::warn!(%error, "cannot read {name} in the archive {}", from.place);
                }
                listing.doubt(&asked);
            }
        }
        Ok((held, bytes.filter(|_| is_foreign)))
    }

    /// Takes what is lacking from the other archives and the keepers. Returns the object that can be made, unless it
    /// would lack a `needed` block that may yet come.
    async fn gather(&mut self, remote: &Remote, needed: Set) -> Option<Object> {
        let (shared, first) = (self.shared, *self.heights.first()?.start());
        let offsite = &shared.offsite;
        // A block whose last copy has rotted must not keep its neighbours from being copied.
        let awaited = |work: &Self| {
            let rotten = without(offsite.doubted_by_any(), &offsite.held_by_any());
            let found = without(work.heights.clone(), &work.lacking());
            without(without(needed.clone(), &found), &rotten)
        };
        without(awaited(self), &offsite.held_by_any()).is_empty().then_some(())?;
        let others = offsite.remotes().iter().filter(|it| it.mark != remote.mark);
        for other in others.filter(|it| !it.is_failing()) {
            let objects = other.known.lock().listing.around(first);
            for object in objects {
                if !(&(&object.heights() & &other.held()) & &self.lacking()).is_empty() {
                    let _ = self.read(other, object).await;
                }
            }
        }
        for height in (&self.lacking() & &offsite.held_by_any()).into_iter().flatten().rev() {
            let Ok(record) = shared.demand(height, Asker::Node).await else { break };
            self.best.insert(height, record);
        }
        awaited(self).is_empty().then(|| Object::with(self.best.keys().copied()))?
    }

    /// Returns the heights that have come back as they were written.
    async fn write(mut self, remote: &Remote, object: Object) -> io::Result<Set> {
        let (backfill, place) = (&self.shared.backfill, &remote.place);
        let name = object.name(self.shared.genesis.chain_id());
        let failed = |error| io::Error::other(format!("{name}: {error}"));
        if let Some(old) = self.read.remove(&object).flatten() {
            tracing::warn!("{name} in the archive {place} is wrong, and is put aside");
            let (old, hash) = backfill.run(|| (old.clone(), { Sha256::digest(old) })).await;
            let hash = u128::from_be_bytes(hash.as_chunks().0[0]);
            place.put(&format!("{name}.{hash:032x}.aside"), old).await.map_err(failed)?;
        }
        let bytes = backfill.run(move || pack::encode(self.best.values())).await;
        place.put(&name, bytes.clone()).await.map_err(failed)?;
        let back = place.get(&name, None).await.map_err(failed)?;
        let back = back.ok_or_else(|| failed(io::ErrorKind::NotFound.into()))?.0;
        // If another node's has taken its place, the next round reads that.
        let is_same = backfill.run(move || back == bytes).await;
        let written = if is_same { object.heights() } else { Set::new() };
        remote.known.lock().listing.note_read(object, &object.heights(), &written);
        Ok(written)
    }
}

struct Compared {
    /// The better of the object's record and this node's, for each height.
    best: BTreeMap<u64, Record>,
    /// Where that is the object's.
    held: Set,
    /// Whether the object has anything but true records.
    is_foreign: bool,
}

/// Blocks on the disk.
fn compare(shared: &Shared, object: &Bytes, heights: Set) -> Compared {
    let (mut best, mut held, mut true_ones) = (BTreeMap::new(), Set::new(), Vec::new());
    for height in heights.into_iter().flatten() {
        let (own, theirs) = both(shared, height, pack::record_in(object, height));
        true_ones.extend(theirs.clone());
        let theirs = theirs.filter(|it| is_as_good(it, own.as_ref()));
        held.extend(theirs.as_ref().map(|_| height..=height));
        best.extend(theirs.or(own).map(|it| (height, it)));
    }
    let is_whole = true_ones.len() as u64 == pack::HEIGHTS;
    Compared { best, held, is_foreign: !is_whole && pack::encode(true_ones.iter()) != object }
}

/// This node's record of `height`, and that in `bytes`, as far as each is true. Blocks on the disk.
pub(super) fn both(
    shared: &Shared,
    height: u64,
    bytes: Option<Bytes>,
) -> (Option<Record>, Option<Record>) {
    let header = shared.proven_header(height);
    let own = shared.read_if_left(height).ok().and_then(|it| Record::decode(it).ok());
    let own = own.filter(|it| Some(it.block.header()) == header.as_ref());
    let same = own.clone().filter(|it| Some(it.bytes()) == bytes.as_ref());
    (own, same.or_else(|| shared.verify_record(height, bytes?).ok()))
}

pub(super) fn is_as_good(record: &Record, own: Option<&Record>) -> bool {
    record.certificate.is_some() || own.is_none_or(|it| it.certificate.is_none())
}
