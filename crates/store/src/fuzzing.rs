//! The private decoders, for `fuzz/`. Each gives the encoding of what it took, or `None`.

use kestrel_trie::{Fragment, Hash, NodeId};

use crate::MemoryDisk;
use crate::catalog::Note;
use crate::delta;
use crate::disk::Disk;
use crate::layout::FANOUT;
use crate::link::{Link, Share};
pub use crate::log::fuzzing::{log, logs};
use crate::log::{PageKey, Stamp};
use crate::page::{Base, Page};
use crate::root::Root;

const STAMP: Stamp = Stamp(1 << 20);
const LINK: Link =
    Link { stamp: Stamp(1000), oldest: Stamp(3), bytes: 70_000, missing: Share::NONE };

/// A page that was asked for as `id`.
pub fn page(bytes: &[u8], id: NodeId) -> Option<Vec<u8>> {
    let key = PageKey { id, stamp: STAMP };
    let page = Page::decode(bytes, Base::itself(&key, bytes.len()), &key)?;
    std::hint::black_box((page.children(), page.link(STAMP)));
    Some(encoded(|out| page.encode(STAMP, out)))
}

/// The fragment as a bucket, and as an inner page.
pub fn pages(fragment: &Fragment) -> Vec<Vec<u8>> {
    let pages = [None, Some(LINK)].map(|link| Page::new(fragment.clone(), &[link; FANOUT]));
    pages.map(|page| encoded(|out| page.encode(STAMP, out))).into()
}

/// The page that a delta makes of a base. The first byte is the length of the delta.
pub fn delta(bytes: &[u8]) -> Option<Vec<u8>> {
    let (length, rest) = bytes.split_first()?;
    let (delta, base) = rest.split_at_checked((*length).into())?;
    let key = PageKey { id: NodeId::root(Hash::EMPTY), stamp: STAMP };
    Some(delta::expand(&key, delta, base)?.0)
}

/// A delta and its base, in that form. The fragment is four full levels.
pub fn delta_of(fragment: &Fragment) -> Vec<u8> {
    let page = Page::new(fragment.clone(), &[Some(LINK); FANOUT]);
    let base = Base { hash: fragment.hash(), stamp: Stamp(2000), length: 0, changed: 0b1001 };
    let delta = encoded(|out| delta::encode(&page, base, STAMP, out));
    [vec![delta.len() as u8], delta, encoded(|out| page.encode(base.stamp, out))].concat()
}

/// The note of a batch or a checkpoint.
pub fn note(mut bytes: &[u8]) -> Option<Vec<u8>> {
    let note = Note::decode(&mut bytes)?;
    Some(encoded(|out| note.encode(out)))
}

/// A note with a root of each kind.
pub fn note_of(fragment: &Fragment) -> Vec<u8> {
    let [head, old] = [None, Some(LINK)].map(|link| Root::new(fragment.hash(), link));
    encoded(|out| Note { height: 9, head, salvage: vec![old] }.encode(out))
}

/// The name and the bytes of each file.
pub fn files(disk: &MemoryDisk) -> std::io::Result<Vec<(String, Vec<u8>)>> {
    let read = |name: String| {
        let file = disk.open(&name)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read(0, &mut bytes)?;
        Ok((name, bytes))
    };
    disk.list()?.into_iter().map(read).collect()
}

/// A disk with these files.
pub fn disk(files: &[(String, Vec<u8>)]) -> std::io::Result<MemoryDisk> {
    let disk = MemoryDisk::new();
    files.iter().try_for_each(|(name, bytes)| disk.open(name)?.write(0, bytes))?;
    Ok(disk)
}

fn encoded(encode: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut out = Vec::new();
    encode(&mut out);
    out
}
