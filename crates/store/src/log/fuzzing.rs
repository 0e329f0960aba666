//! Recovery from any bytes. Their checksums are made right first, or a fuzzer would never get past.

use kestrel_trie::{Hash, NodeId};
use twox_hash::XxHash3_64;

use super::{Batch, Checkpoint, FIRST_CHAIN, Log, PageKey, Stamp, Tail};
use crate::MemoryDisk;
use crate::fuzzing::{disk, files};

fn id(index: u8) -> NodeId {
    NodeId::root(Hash([index; 32]))
}

/// Opens a log of one batch and one checkpoint, and gives the notes that it finds. The first byte
/// is the length of the checkpoint's body, which follows. The rest is the batch.
pub fn log(bytes: &[u8]) -> Option<Vec<u8>> {
    let (length, rest) = bytes.split_first()?;
    let (body, batch) = rest.split_at_checked((*length).into())?;
    let checkpoint =
        [&XxHash3_64::oneshot(body).to_le_bytes()[..], &[*length, 0, 0, 0], body].concat();
    let batch = [&XxHash3_64::oneshot_with_seed(FIRST_CHAIN, batch).to_le_bytes(), batch].concat();
    let disk = disk(&[("checkpoint.1".into(), checkpoint), ("0.log".into(), batch)]).ok()?;
    let (log, notes) = Log::open(Box::new(disk), 1 << 20, 1 << 20).ok()?;
    for index in 1..4 {
        log.get(&PageKey { id: id(index), stamp: Stamp(0) }).expect("damage is no error");
    }
    std::hint::black_box((log.disk_bytes(), log.unsynced_bytes()));
    Some(notes)
}

/// Logs of a few pages, in the form that [`log`] takes.
pub fn logs() -> std::io::Result<Vec<Vec<u8>>> {
    let (disk, tail) = (MemoryDisk::new(), Tail { stamp: Stamp(0), chain: FIRST_CHAIN });
    Checkpoint { sequence: 0, tail, notes: b"old".into() }.write(&disk)?;
    let body = &files(&disk)?[0].1[12..];
    let log = |pages| {
        let mut batch = Batch::new(tail.stamp, Vec::new());
        (1..pages).for_each(|index| _ = batch.put(&id(index), |out| out.push(index)));
        [&[body.len() as u8], body, &batch.seal(b"new", tail.chain).0[8..]].concat()
    };
    Ok([1, 3, 30].map(log).into())
}
