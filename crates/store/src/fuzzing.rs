//! The private decoders, for `fuzz/`. Checksums are added here, so that the fuzzer gets past them.

use std::sync::Arc;

use kestrel_trie::{Fragment, Fringe, Hash, Position};
use twox_hash::XxHash3_64;

use crate::cell::{Cell, Editor};
use crate::cores::Cores;
use crate::draft::{Drafter, Target};
use crate::files::{Files, Name, SealName, Trust};
use crate::keys::{Keys, below};
use crate::log::frame::{Frame, Header};
use crate::log::record::{Batch, Change, Path};
use crate::path_log::PathLog;
use crate::path_log::record::{Entry, Head, encode_id};
use crate::read::audit::{Report, audit};
use crate::read::cells::Cells;
use crate::run::{Outline, Run};
use crate::seal::pages;
use crate::share::Share;
use crate::tree::Snapshot;
use crate::tree::index::Mode;
use crate::tree::top::Top;
use crate::{Config, Disk, MemoryDisk, Store, pieces_in};

const CONFIG: Config =
    Config { retain: 0, memory_bytes: 1 << 20, page_cache_bytes: 0, file_bytes: 4 << 10 };

/// The name of a seal or of another file. Returns it as the store would write it.
pub fn file_name(bytes: &[u8]) -> Option<Vec<u8>> {
    let text = str::from_utf8(bytes).ok()?;
    let seal = SealName::parse(text).inspect(|it| assert!(!below(it.position).is_empty()));
    Some(seal.map(|it| it.to_string()).or(Name::parse(text).map(|it| it.to_string()))?.into())
}

/// The edits of a cell at the root. Returns those that make the same cell from nothing.
pub fn cell(edits: &[u8]) -> Option<Vec<u8>> {
    let mut cell = Cell::default();
    cell.decode(Position::ROOT, &[], edits)?;
    std::hint::black_box(Fragment::from_fringe(Position::ROOT, cell.fringe()));
    Some(edits_of(cell.fringe()))
}

/// How many nodes the subtree of that cell has. `None` if the edits are malformed.
pub fn nodes_of_cell(edits: &[u8]) -> Option<usize> {
    fn count(fringe: Fringe<'_>, position: Position) -> usize {
        match fringe.uncover(position) {
            (Some(_), _) | (None, Fringe { leaves: [] | [_], stubs: [] }) => 1,
            (None, _) => {
                let ([left, right], children) = (fringe.split(position), position.children());
                1 + count(left, children.0) + count(right, children.1)
            }
        }
    }
    let mut cell = Cell::default();
    cell.decode(Position::ROOT, &[], edits)?;
    Some(count(cell.fringe(), Position::ROOT))
}

/// The fragment as such edits.
pub fn cell_of(fragment: &Fragment) -> Vec<u8> {
    edits_of(Fringe { leaves: fragment.leaves(), stubs: &fragment.stubs() })
}

fn edits_of(fringe: Fringe<'_>) -> Vec<u8> {
    let mut out = Vec::new();
    Editor::new(Position::ROOT, &mut out).all(fringe);
    out
}

/// The records of a frame, which are applied twice to an empty tree. Every cell is then read.
pub fn records(mut records: &[u8]) -> Option<()> {
    let (mut top, mut batch) = (Top::empty(), Batch::default());
    while !records.is_empty() {
        let (path, change) = (Path::of(records), Change::decode(&mut records)?);
        batch.push(path.position(), change);
    }
    for sequence in 1..=2 {
        let header = Header {
            sequence,
            synced: 0,
            restore: 0,
            start: 0,
            height: 0,
            root: Hash::EMPTY,
            missing: Share::ALL,
            has_stale_state: false,
            suspect: false,
            heeds_paths: false,
        };
        let (frame, mode) = (Frame::new(header, batch.clone(), &[]), Mode::Live { floor: 0 });
        top = top.apply(0, &[(&frame, frame.records())], mode, &CONFIG, Cores::ONE);
    }
    read_all(top)
}

/// The sum of the depths of the cells that the records name. `None` if they are malformed.
pub fn levels(mut records: &[u8]) -> Option<usize> {
    let mut sum = 0;
    while !records.is_empty() {
        let path = Path::of(records);
        if let Change::Cell { .. } = Change::decode(&mut records)? {
            sum += path.depth();
        }
    }
    Some(sum)
}

/// The records that import the fragment into an empty store.
pub fn records_of(fragment: &Fragment) -> Option<Vec<u8>> {
    let empty = Snapshot { sequence: Arc::new(0), top: Top::empty() };
    let target = Target { pieces: &[fragment], ..Target::bare(fragment.hash()) };
    let (files, cells) = (&Files::new(Arc::new(MemoryDisk::new()), &[]), &Cells::new(0));
    let draft = Drafter { config: &CONFIG, files, cells, cores: Cores::ONE }.draft(&empty, target);
    Some(draft.ok()?.records.all().encoded().flatten().copied().collect())
}

/// A record of the log of paths with one slice, without the checksum of its head. Each fragment is verified.
pub fn paths(bytes: &[u8]) -> Option<()> {
    let (head, slice) = bytes.split_at_checked(Head::bytes_for(1) - 8)?;
    let record = [head, &XxHash3_64::oneshot(head).to_le_bytes(), slice].concat();
    let (name, disk) = (Name::Paths(1), MemoryDisk::new());
    disk.create(&name.to_string()).ok()?.write(0, &record).ok()?;
    let files = Files::new(Arc::new(disk), &[name.to_string()]);
    let (log, _) = PathLog::open(Vec::from_iter(files.get(name)), u64::MAX, u64::MAX);
    log.batch(log.oldest(0..=u8::MAX)?, u64::MAX)?.read().1.then_some(())
}

/// The record of the fragment, in that form.
pub fn paths_of(fragment: &Fragment) -> Vec<u8> {
    let mut slice = Vec::new();
    encode_id(fragment.id(), &mut slice);
    fragment.encode_into(&mut slice);
    let entry = Entry { slot: 0, follows: true, length: slice.len() as u32, hash: fragment.hash() };
    let head = Head::Paths { height: 1, entries: vec![entry] }.encode();
    [&head[..head.len() - 8], &slice].concat()
}

/// A run without its last checksum. Every cell is then read.
pub fn run(bytes: &[u8]) -> Option<()> {
    let run = decode_run(bytes)?;
    read_all(Top::empty().with_run(0, run.position, run.subtree, &run.masks).rehashed(Cores::ONE))
}

/// How many levels are above that run. `None` if it is malformed.
pub fn levels_of_run(bytes: &[u8]) -> Option<usize> {
    Some(decode_run(bytes)?.position.depth())
}

fn decode_run(bytes: &[u8]) -> Option<Run> {
    let footer = bytes.last_chunk::<24>()?.as_chunks().0;
    let start = u32::from_le_bytes(footer[0]) as usize + u32::from_le_bytes(footer[1]) as usize;
    let bytes = [bytes, &XxHash3_64::oneshot(bytes.get(start..)?).to_le_bytes()].concat();
    let file = Files::new(Arc::new(MemoryDisk::new()), &[])
        .write_run(1, &bytes, Trust::Sync, &Config::default())
        .ok()??;
    Outline::read(&file)?.decode(&CONFIG)
}

/// The first run of a store that has loaded the fragment's leaves, in that form.
pub fn run_of(fragment: &Fragment) -> Option<Vec<u8>> {
    let disk = MemoryDisk::new();
    Store::open_on(disk.clone(), CONFIG).ok()?.load(fragment.leaves().to_vec()).ok()?;
    let (_, run) = files(&disk).ok()?.into_iter().find(|(name, _)| name.ends_with(".run"))?;
    Some(run[..run.len() - 8].to_vec())
}

/// The content of a seal, which is put into pages. Every cell is then read, though no file has it.
pub fn seal(content: &[u8]) -> Option<()> {
    let name = SealName { height: 0, number: 1, position: Position::ROOT };
    let disk = disk(&[(name.to_string(), pages::encode(name, content.to_vec(), 0))]).ok()?;
    pieces_in(Arc::new(disk)).ok()?.first()?.read(Position::ROOT).map(drop)
}

/// That of a store that has loaded the fragment's leaves.
pub fn seal_of(fragment: &Fragment) -> Option<Vec<u8>> {
    let store = Store::open_on(MemoryDisk::new(), CONFIG).ok()?;
    let snapshot = store.load(fragment.leaves().to_vec()).ok()?.snapshot()?;
    Some(crate::seal::encode(&snapshot, Keys::from_iter([below(Position::ROOT)])).1)
}

fn read_all(top: Arc<Top>) -> Option<()> {
    let (snapshot, from) = (Snapshot { sequence: Arc::new(2), top }, Position::ROOT.first_key());
    audit(&Cells::new(0), &snapshot, from, usize::MAX, &mut Report::default());
    Some(())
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
    files.iter().try_for_each(|(name, bytes)| disk.create(name)?.write(0, bytes))?;
    Ok(disk)
}
