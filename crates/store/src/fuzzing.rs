//! The private decoders, for `fuzz/`. Each gives the encoding of what it took, or `None`.

use kestrel_trie::{Fragment, NodeId};

use crate::MemoryDisk;
use crate::catalog::Note;
use crate::disk::Disk;
pub use crate::log::fuzzing::{log, logs};
use crate::log::{PageKey, Stamp};
use crate::page::{FANOUT, Link, Page, Share};
use crate::root::Root;

const STAMP: Stamp = Stamp(1 << 20);
const LINK: Link =
    Link { stamp: Stamp(1000), oldest: Stamp(3), bytes: 70_000, missing: Share::NONE };

/// A page that was asked for as `id`.
pub fn page(bytes: &[u8], id: NodeId) -> Option<Vec<u8>> {
    let page = Page::decode(bytes, &PageKey { id, stamp: STAMP })?;
    std::hint::black_box((page.children(), page.link(STAMP, bytes.len())));
    Some(encoded(|out| page.encode(STAMP, out)))
}

/// The fragment as a bucket, and as an inner page.
pub fn pages(fragment: &Fragment) -> Vec<Vec<u8>> {
    let pages = [None, Some(LINK)].map(|link| Page::new(fragment.clone(), &[link; FANOUT]));
    pages.map(|page| encoded(|out| page.encode(STAMP, out))).into()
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
