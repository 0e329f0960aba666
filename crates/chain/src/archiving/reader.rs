//! Takes blocks from archives into a [`BlockFolder`], for a backup or a restore. Every call blocks.
//!
//! It only reads the archives, and believes a block only by the folder's headers or by a certificate.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    io,
};

use bytes::Bytes;
use kestrel_gates::copies::Set;
use kestrel_ledger::{ChainId, Digest, ProofError, Trust};
use tokio::runtime::{Builder, Runtime};

use crate::{
    archive::BlockFolder,
    offsite::{
        pack::{self, Object},
        place::Place,
    },
    record::Record,
};

/// So many blocks share a sync.
const BATCH: usize = 16;
/// So many blocks in a row may lack a certificate of their own.
const MOST_UNPROVEN: usize = 1024;

/// The archives of one chain.
pub struct ArchiveReader(Vec<Source>);

struct Source {
    place: Place,
    chain: ChainId,
    runtime: Runtime,
    listed: BTreeMap<u64, BTreeSet<Object>>,
    /// The objects around the last height that was asked for.
    loaded: Option<(Object, Vec<Bytes>)>,
    /// Why it is not asked any more.
    failure: Option<io::Error>,
}

impl ArchiveReader {
    /// It calls nobody yet.
    pub fn new(places: Vec<Place>, chain: &ChainId) -> io::Result<Self> {
        let source = |place| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let listed = BTreeMap::new();
            Ok(Source { place, chain: *chain, runtime, listed, loaded: None, failure: None })
        };
        places.into_iter().map(source).collect::<io::Result<_>>().map(Self)
    }

    /// A line on each archive that has not answered.
    pub fn failures(&self) -> impl Iterator<Item = String> {
        let line =
            |it: &Source| Some(format!("cannot read {}: {}", it.place, it.failure.as_ref()?));
        self.0.iter().filter_map(line)
    }

    /// Gives the `folder` the blocks at these `heights`, as far as its headers name them and an archive has them. It is
    /// durable on return. `progress` is told each height.
    pub fn mend(
        &mut self,
        folder: &BlockFolder,
        heights: &Set,
        trust: &Trust,
        mut progress: impl FnMut(u64),
    ) -> io::Result<()> {
        let mut found = Vec::<Record>::new();
        for height in heights.iter().cloned().flatten().rev() {
            progress(height);
            let child = found.last().filter(|it| it.height() == height + 1);
            let child = child.map(|it| it.block.header().clone()).or(folder.header(height + 1));
            let digest =
                child.map(|it| it.parent).or_else(|| Some(folder.header(height)?.digest()));
            let Some(digest) = digest else { continue };
            let is_true = |record: &Record| {
                let verify = |it| trust.verify_header(record.block.header(), it).err();
                let fault = record.certificate.as_ref().and_then(verify);
                record.block.digest() == digest
                    && matches!(fault, None | Some(ProofError::BeforeCheckpoint))
            };
            found.extend(self.0.iter_mut().find_map(|it| it.find(height, is_true)));
            if found.len() >= BATCH {
                save(folder, &std::mem::take(&mut found))?;
            }
        }
        save(folder, &found)
    }

    /// Gives the `folder` the final blocks that follow its block at `top`, up to the height `last`, and teaches `trust`
    /// their validators. Returns the new top, which has a certificate. `progress` is told each height.
    pub fn extend(
        &mut self,
        folder: &BlockFolder,
        (mut top, last): (u64, u64),
        trust: &mut Trust,
        mut progress: impl FnMut(u64),
    ) -> io::Result<u64> {
        let certified = folder.block(top).zip(folder.certificate(top));
        let tip = certified.and_then(|(block, certificate)| trust.tip(block, certificate).ok());
        // It may know that one already.
        let _ = tip.and_then(|it| it.handover()).map(|it| trust.advance(&it));
        loop {
            let before = top;
            for source in &mut self.0 {
                while let Some(parent) = digest_at(folder, top, trust)
                    && let Some(run) = source.run(top + 1..=last, parent, trust)
                {
                    top += run.len() as u64;
                    save(folder, &run)?;
                    hand_over(folder, &run, trust)?;
                    progress(top);
                }
            }
            if top == before {
                return Ok(top);
            }
        }
    }
}

fn digest_at(folder: &BlockFolder, height: u64, trust: &Trust) -> Option<Digest> {
    match height {
        0 => Some(trust.genesis().block().digest()),
        _ => Some(folder.header(height)?.digest()),
    }
}

fn save(folder: &BlockFolder, records: &[Record]) -> io::Result<()> {
    folder.0.put(records)?.sync()?;
    folder.0.put_headers(&Vec::from_iter(records.iter().map(|it| it.block.header().clone())))
}

/// If the last of a `run` ends its set's time, the folder and `trust` learn the next set.
fn hand_over(folder: &BlockFolder, run: &[Record], trust: &mut Trust) -> io::Result<()> {
    let last = run.last().filter(|it| !it.block.header().changes.is_empty());
    let tip = last.and_then(|it| trust.tip(it.block.clone(), it.certificate.clone()?).ok());
    let Some(handover) = tip.and_then(|it| it.handover()) else { return Ok(()) };
    let mut all = folder.0.handovers();
    if trust.advance(&handover).is_ok() && all.iter().all(|it| it.epoch() < handover.epoch()) {
        all.push(handover);
        folder.0.save_handovers(&all)?;
    }
    Ok(())
}

impl Source {
    /// The first of the blocks at `heights`, which follow `parent`, up to one that has a true certificate.
    fn run(
        &mut self,
        heights: impl Iterator<Item = u64>,
        mut parent: Digest,
        trust: &Trust,
    ) -> Option<Vec<Record>> {
        let mut run = Vec::new();
        for height in heights.take(MOST_UNPROVEN) {
            let record = self.find(height, |record| {
                let (header, certificate) = (record.block.header(), record.certificate.as_ref());
                header.parent == parent
                    && certificate.is_none_or(|it| trust.verify_header(header, it).is_ok())
            })?;
            parent = record.block.digest();
            run.push(record);
            if run.last()?.certificate.is_some() {
                return Some(run);
            }
        }
        None
    }

    fn find(&mut self, height: u64, is_true: impl Fn(&Record) -> bool) -> Option<Record> {
        let whole = Object::whole(height);
        if self.failure.is_none() && self.loaded.as_ref().is_none_or(|it| it.0 != whole) {
            match self.load(whole) {
                Ok(objects) => self.loaded = Some((whole, objects)),
                Err(error) => (self.loaded, self.failure) = (None, Some(error)),
            }
        }
        let records = self.loaded.iter().flat_map(|it| &it.1);
        let mut records =
            records.filter_map(|it| Record::decode(pack::record_in(it, height)?).ok());
        records.find(|it| it.height() == height && is_true(it))
    }

    /// The objects for the same heights as `whole` that can be read. It fails if the archive does not answer.
    fn load(&mut self, whole: Object) -> io::Result<Vec<Bytes>> {
        let group = whole.last() / pack::GROUP;
        let listed = match self.listed.entry(group) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let names = self.place.list(pack::folder(&self.chain, group));
                let names = self.runtime.block_on(names)?;
                new.insert(names.iter().filter_map(|it| Object::named(it, group)).collect())
            }
        };
        let mut objects = Vec::new();
        for object in listed.range(whole.siblings()).rev() {
            match self.runtime.block_on(self.place.get(&object.name(&self.chain), None)) {
                Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
                found => objects.extend(found.ok().flatten().map(|it| it.0)),
            }
        }
        Ok(objects)
    }
}
