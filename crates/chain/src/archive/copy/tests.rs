use kestrel_disk::{Disk, MemoryDisk};
use kestrel_ledger::{
    Action, Tip,
    testing::{Committee, candidate},
};
use kestrel_trie::Hash;

use super::*;
use crate::archive::{HEIGHTS, handovers::COPIES};

/// Twelve blocks, of which the third ends the first set. They differ from those of any other call from
/// the height `fork` on.
fn history(fork: u64) -> (Genesis, Vec<Tip>) {
    let mut chain = Committee::new(4, 4, Hash([0; 32]));
    let tips = Vec::from_iter((1..=12).map(|height| {
        let changes = chain.changes((height == 1).then(|| Action::Add(candidate(4))));
        chain.extend(Hash([u8::from(height >= fork); 32]), Vec::new(), changes)
    }));
    (chain.genesis().clone(), tips)
}

fn open(disk: &MemoryDisk) -> BlockFolder {
    BlockFolder(Archive::open(Arc::new(disk.clone())).unwrap())
}

fn disk_with<'a>(tips: impl IntoIterator<Item = &'a Tip>) -> MemoryDisk {
    let (disk, tips) = (MemoryDisk::new(), Vec::from_iter(tips));
    let record = |it: &&Tip| Record::new(it.block.clone(), Some(it.certificate.clone()));
    let archive = open(&disk).0;
    archive.put(&Vec::from_iter(tips.iter().map(record))).unwrap().sync().unwrap();
    archive.save_handovers(&Vec::from_iter(tips.iter().filter_map(|it| it.handover()))).unwrap();
    disk
}

/// With the second set as its checkpoint.
fn take(to: &MemoryDisk, from: &MemoryDisk, pins: &Pins) -> Result<Taken, CopyError> {
    let ((genesis, tips), from) = (history(13), open(from));
    let (chain_id, set) = (*genesis.chain_id(), tips[11].set.clone());
    let checkpoint = Checkpoint { chain_id, set, in_office_ms: 0 };
    let anchors = Anchors { genesis: &genesis, checkpoint: Some(&checkpoint), pins };
    open(to).take(&from, 1..=from.height(), &anchors, &RangeInclusiveSet::new(), drop)
}

fn gaps_of_a_copy(from: &MemoryDisk, pins: &Pins) -> Vec<Heights> {
    let to = MemoryDisk::new();
    take(&to, from, pins).unwrap();
    open(&to).gaps(1..=12)
}

#[test]
fn a_height_that_is_lost_costs_no_block_below_it() {
    let (_, tips) = history(13);
    let from = disk_with(tips.iter().filter(|it| ![2, 9].contains(&it.height())));
    assert_eq!(gaps_of_a_copy(&from, &Pins::new()), [2..=2, 9..=9]);
}

#[test]
fn below_a_lost_height_a_block_without_a_certificate_needs_a_pin() {
    let (_, tips) = history(13);
    let from = disk_with(tips[..3].iter().chain(&tips[6..]));
    let bare = Vec::from_iter(tips[3..5].iter().map(|it| Record::new(it.block.clone(), None)));
    open(&from).0.put(&bare).unwrap().sync().unwrap();
    assert_eq!(gaps_of_a_copy(&from, &Pins::new()), [4..=6]);
    assert_eq!(gaps_of_a_copy(&from, &[(5, tips[3].block.digest())].into()), [4..=6]);
    assert_eq!(gaps_of_a_copy(&from, &[(5, tips[4].block.digest())].into()), [6..=6]);
}

#[test]
fn certified_ancestors_of_a_block_from_a_fork_are_not_taken() {
    let ((_, tips), (_, forked)) = (history(13), history(6));
    let from = disk_with(forked[..8].iter().chain(&tips[8..]));
    assert_eq!(gaps_of_a_copy(&from, &Pins::new()), [1..=8]);
}

#[test]
fn a_folder_with_another_history_takes_nothing() {
    let to = disk_with(&history(6).1[..8]);
    let taken = take(&to, &disk_with(&history(13).1), &Pins::new());
    assert!(matches!(taken, Err(CopyError::OtherHistory(8))));
    assert_eq!(open(&to).height(), 8);
}

#[test]
fn blocks_that_end_one_below_the_state_are_not_all() {
    let folder = open(&disk_with(&history(13).1));
    assert!(folder.ensure_end_at(12, 12).is_ok());
    assert!(matches!(folder.ensure_end_at(12, 13), Err(CopyError::BelowState { .. })));
}

#[test]
fn the_last_block_gains_its_certificate() {
    let (_, tips) = history(13);
    let to = disk_with(&tips[..11]);
    open(&to).0.put(&[Record::new(tips[11].block.clone(), None)]).unwrap().sync().unwrap();
    assert_eq!((open(&to).stretch(12, 12), open(&to).stretch(3, 12)), (None, Some(0..=11)));
    take(&to, &disk_with(&tips), &Pins::new()).unwrap();
    assert_eq!(open(&to).stretch(12, 12), Some(0..=12));
}

#[test]
fn handovers_whose_files_are_lost_come_from_the_blocks() {
    let (_, tips) = history(13);
    let (from, to) = (disk_with(&tips), MemoryDisk::new());
    COPIES.iter().for_each(|name| from.remove(name).unwrap());
    assert!(!take(&to, &from, &Pins::new()).unwrap().lacks_handovers);
    assert_eq!(open(&to).0.handovers(), [tips[2].handover().unwrap()]);
}

#[test]
fn handovers_that_cannot_be_read_are_missed_and_are_not_overwritten() {
    let (_, tips) = history(13);
    let (spoilt, handovers) = (disk_with(&tips[5..]), [tips[2].handover().unwrap()]);
    open(&spoilt).0.save_handovers(&handovers).unwrap();
    COPIES.iter().for_each(|name| spoilt.set_unopenable(name, true));
    assert!(take(&MemoryDisk::new(), &spoilt, &Pins::new()).unwrap().lacks_handovers);
    let onto = take(&spoilt, &disk_with(&tips[5..]), &Pins::new());
    assert!(matches!(onto, Err(CopyError::Handovers)));
    COPIES.iter().for_each(|name| spoilt.set_unopenable(name, false));
    assert_eq!(open(&spoilt).0.handovers(), handovers);
}

#[test]
fn no_flipped_bit_of_a_block_or_its_slot_keeps_it_from_a_folder_that_mends() {
    let (_, tips) = history(13);
    let disk = disk_with(&tips[..2]);
    let file = disk.open("0000000000.blocks-v1").unwrap();
    let (slots, records) = (16..48, 16 * HEIGHTS..file.size().unwrap());
    for (at, bit) in
        slots.flat_map(|at| (0..8).map(move |bit| (at, bit))).chain(records.map(|at| (at, at % 8)))
    {
        let mut byte = [0];
        file.read(at, &mut byte).unwrap();
        file.write(at, &[byte[0] ^ (1 << bit)]).unwrap();
        let folder = open(&disk).mending().unwrap();
        assert_eq!(folder.gaps(1..=2), [], "bit {bit} of byte {at}");
        for tip in &tips[..2] {
            let record = folder.record(tip.height()).unwrap();
            assert!(
                record.block == tip.block && record.certificate.as_ref() == Some(&tip.certificate)
            );
        }
        file.write(at, &byte).unwrap();
    }
}
