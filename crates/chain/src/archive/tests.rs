use std::os::unix::fs::FileExt;

use kestrel_ledger::{Handover, testing::Committee};
use proptest::prelude::*;

use super::{handovers::COPIES, *};
use crate::disk::faults;

/// Records for heights 1 to `count`, of which every third lacks a certificate.
fn records(count: u64) -> Vec<Record> {
    let mut committee = Committee::new(4, 60, kestrel_trie::Hash([1; 32]));
    let tips = (0..count).map(|_| committee.step());
    tips.map(|tip| {
        Record::new(tip.block.clone(), (tip.height() % 3 != 0).then_some(tip.certificate))
    })
    .collect()
}

fn put(archive: &Archive, records: &[Record]) {
    archive.put(records).unwrap().sync().unwrap();
}

fn gap(archive: &Archive, within: Heights) -> Option<Heights> {
    archive.gaps(within).pop()
}

/// The archive after a restart, with these records in it.
fn reopened(dir: &Path, records: &[Record]) -> Archive {
    put(&Archive::open(dir).unwrap(), records);
    Archive::open(dir).unwrap()
}

fn first_file(archive: &Archive) -> File {
    File::options().read(true).write(true).open(archive.path(0)).unwrap()
}

/// Where the record of `height` begins.
fn place(archive: &Archive, height: u64) -> u64 {
    let mut slot = [0; 8];
    first_file(archive).read_exact_at(&mut slot, 16 * height).unwrap();
    u64::from_be_bytes(slot) >> 8
}

#[track_caller]
fn assert_holds(archive: &Archive, records: &[Record]) {
    for record in records {
        let height = record.height();
        assert_eq!(archive.get(height).unwrap(), Lookup::Found(record.bytes().clone()));
        assert_eq!(gap(archive, height..=height), None);
    }
}

#[test]
fn a_bad_sector_under_the_newest_block_is_a_gap_and_is_repaired() {
    let (dir, all) = (tempfile::tempdir().unwrap(), records(8));
    let archive = reopened(dir.path(), &all);
    faults::spoil(&archive.path(0), place(&archive, 8));
    assert_eq!(archive.newest_certified().unwrap().unwrap().height(), 7);
    assert_eq!(archive.gaps(1..=8), [8..=8]);
    put(&archive, &all[7..]);
    assert_holds(&archive, &all);
}

#[test]
fn a_bad_sector_in_a_table_is_a_gap_and_is_repaired() {
    let (dir, all) = (tempfile::tempdir().unwrap(), records(300));
    let archive = reopened(dir.path(), &all);
    let size = archive.path(0).metadata().unwrap().len();
    faults::spoil(&archive.path(0), 4096);
    assert_eq!(archive.newest_certified().unwrap().unwrap().height(), 254);
    assert_eq!(archive.gaps(1..=300), [256..=300]);
    put(&archive, &all[255..]);
    assert_holds(&Archive::open(dir.path()).unwrap(), &all);
    let aside = archive.path(0).with_extension("damaged1");
    assert_eq!(aside.metadata().unwrap().len(), size, "it may have the last copy of a block");
}

#[test]
fn blocks_that_a_passing_fault_left_in_a_replaced_file_are_still_found() {
    let (dir, all) = (tempfile::tempdir().unwrap(), records(9));
    let archive = reopened(dir.path(), &all[..8]);
    faults::spoil(&archive.path(0), 16 * 9);
    put(&archive, &all[8..]);
    faults::heal();
    for archive in [archive, Archive::open(dir.path()).unwrap()] {
        for record in &all {
            assert_eq!(
                archive.get(record.height()).unwrap(),
                Lookup::Found(record.bytes().clone())
            );
        }
        // The operator may delete that file once the history is whole, so they are fetched again.
        assert_eq!(archive.gaps(1..=9), [1..=8]);
    }
}

#[test]
fn the_bad_sector_of_a_replaced_file_is_not_read_again_for_each_height() {
    let (dir, all) = (tempfile::tempdir().unwrap(), records(257));
    let archive = reopened(dir.path(), &all[..256]);
    (256..512).for_each(|height| faults::spoil(&archive.path(0), 16 * height));
    put(&archive, &all[256..]);
    let (archive, before) = (Archive::open(dir.path()).unwrap(), disk::losses());
    assert_eq!(archive.newest_certified().unwrap().unwrap().height(), 257);
    assert_eq!(archive.get(258).unwrap(), Lookup::Absent);
    assert_eq!(disk::losses() - before, 1);
}

#[test]
fn a_read_that_fails_once_discards_no_record() {
    let (dir, all) = (tempfile::tempdir().unwrap(), records(8));
    let archive = reopened(dir.path(), &all);
    faults::spoil(&archive.path(0), place(&archive, 4));
    assert_eq!(archive.get(4).unwrap(), Lookup::Damaged);
    faults::heal();
    assert_holds(&Archive::open(dir.path()).unwrap(), &all);
}

#[test]
fn a_read_that_fails_once_lets_no_bare_copy_replace_a_certificate() {
    let (dir, certified) = (tempfile::tempdir().unwrap(), records(1));
    let archive = reopened(dir.path(), &certified);
    faults::spoil_once(&archive.path(0), place(&archive, 1));
    put(&archive, &[Record::new(certified[0].block.clone(), None)]);
    assert_holds(&archive, &certified);
}

#[test]
fn a_damaged_file_is_kept_also_if_it_cannot_be_linked() {
    let (dir, all) = (tempfile::tempdir().unwrap(), records(300));
    let archive = reopened(dir.path(), &all);
    let size = archive.path(0).metadata().unwrap().len();
    // The name looks free, but no link can be made under it, as on a file system without links.
    let aside = archive.path(0).with_extension("damaged1");
    std::os::unix::fs::symlink("nowhere", &aside).unwrap();
    faults::spoil(&archive.path(0), 4096);
    put(&archive, &all[255..256]);
    assert_holds(&archive, &all[..256]);
    assert_eq!(aside.metadata().map(|it| it.len()).ok(), Some(size));
}

#[test]
fn a_replaced_file_is_deleted_once_its_heights_are_no_longer_kept() {
    for restarts in [false, true] {
        let (dir, all) = (tempfile::tempdir().unwrap(), records(9));
        let archive = reopened(dir.path(), &all[..8]);
        faults::spoil(&archive.path(0), 16 * 9);
        put(&archive, &all[8..]);
        let archive = if restarts { Archive::open(dir.path()).unwrap() } else { archive };
        let aside = archive.path(0).with_extension("damaged1");
        archive.drop_below(HEIGHTS - 1);
        assert!(aside.exists(), "it may have the last copy of a block that is kept");
        archive.drop_below(HEIGHTS);
        assert!(!aside.exists());
    }
}

#[test]
fn an_old_file_that_the_operator_has_deleted_is_no_error() {
    let dir = tempfile::tempdir().unwrap();
    let archive = reopened(dir.path(), &records(HEIGHTS as _));
    fs::remove_file(archive.path(0)).unwrap();
    assert!(archive.path(1).exists());
    archive.drop_below(2 * HEIGHTS);
    assert!(!archive.path(1).exists(), "it has stopped at the missing file");
    assert_eq!(archive.gaps(1..=HEIGHTS), [1..=HEIGHTS]);
}

#[test]
fn a_record_whose_sync_failed_is_a_gap_until_it_is_written_again() {
    let (dir, all) = (tempfile::tempdir().unwrap(), records(2));
    let archive = reopened(dir.path(), &all[..1]);
    faults::fail_next_sync(&archive.path(0));
    let unsynced = archive.put(&all[1..]).unwrap();
    assert!(!archive.inventory().confirms(2..=2));
    unsynced.sync().unwrap_err();
    // It still reads back, from the page cache.
    let failed_at = place(&archive, 2);
    archive.check(1..=2).unwrap();
    assert_eq!(archive.gaps(1..=2), [2..=2]);

    put(&archive, &all[1..]);
    assert!(archive.inventory().confirms(1..=2));
    first_file(&archive).write_all_at(&[0xff; 100], failed_at).unwrap();
    assert_holds(&Archive::open(dir.path()).unwrap(), &all);
}

#[test]
fn a_slot_without_its_record_is_never_confirmed() {
    let (dir, all) = (tempfile::tempdir().unwrap(), records(8));
    let archive = reopened(dir.path(), &all);
    first_file(&archive).write_all_at(&[0; 100], place(&archive, 4)).unwrap();
    first_file(&archive).set_len(place(&archive, 8)).unwrap();
    assert_eq!(archive.gaps(1..=8), [8..=8]);
    assert!(!archive.inventory().confirms(4..=4));

    let report = verify_archive(dir.path(), None).unwrap();
    assert_eq!((report.blocks, report.damaged), (6, vec![4, 8]));
    assert_eq!(archive.check(1..=7).unwrap().damaged, [4]);
    assert!(archive.inventory().confirms(1..=3) && archive.inventory().confirms(5..=7));
}

#[test]
fn zeros_in_a_table_are_reported_as_damage_and_a_gap_or_a_crash_is_not() {
    let (dir, all) = (tempfile::tempdir().unwrap(), records(80));
    let verify = || verify_archive(dir.path(), None).map(|it| (it.missing, it.damaged)).unwrap();
    // Block 1 is replaced, block 2 never comes, and a crash leaves block 80 without its slot.
    reopened(dir.path(), &[Record::new(all[0].block.clone(), None)]);
    let file = first_file(&reopened(dir.path(), &[&all[..1], &all[2..]].concat()));
    file.write_all_at(&[0; 16], 16 * 80).unwrap();
    assert_eq!(verify(), (1, vec![]));

    file.write_all_at(&[0; 512], 16 * 64).unwrap();
    assert_eq!(verify(), (17, Vec::from_iter(64..80)));
    file.write_all_at(&[0; 4096], 0).unwrap();
    assert_eq!(verify(), (79, Vec::from_iter((1..80).filter(|height| *height != 2))));
    reopened(dir.path(), &all);
    assert_eq!(verify(), (0, vec![]));
}

#[test]
fn a_rotten_byte_in_an_empty_slot_is_no_block_and_one_in_a_full_slot_hides_none() {
    let (dir, all) = (tempfile::tempdir().unwrap(), records(3));
    let file = first_file(&reopened(dir.path(), &all));
    let verify = || verify_archive(dir.path(), Some(5)).unwrap();
    let sound = verify();
    for place in 0..16 {
        for byte in [1, 0xff] {
            file.write_all_at(&[byte], 16 * 900 + place).unwrap();
            assert_eq!(verify(), sound, "byte {place}");
        }
        file.write_all_at(&[0], 16 * 900 + place).unwrap();
    }
    // Only the checksum is left of the newest block's slot.
    file.write_all_at(&[0; 12], 16 * 3).unwrap();
    assert_eq!(verify().damaged, [3]);
}

/// This is a known issue.
#[test]
#[should_panic(expected = "blocks that never existed")]
fn two_rotten_bytes_in_an_empty_slot_are_no_block_either() {
    let dir = tempfile::tempdir().unwrap();
    let file = first_file(&reopened(dir.path(), &records(3)));
    file.write_all_at(&[1, 1], 16 * 900 + 14).unwrap();
    assert_eq!(verify_archive(dir.path(), None).unwrap().missing, 0, "blocks that never existed");
}

#[test]
fn a_record_is_replaced_only_by_one_that_is_on_the_disk() {
    let (dir, certified) = (tempfile::tempdir().unwrap(), records(1));
    let archive = reopened(dir.path(), &[Record::new(certified[0].block.clone(), None)]);
    drop(archive.put(&certified).unwrap());
    // A power cut that keeps the slot, and no append that was not synced.
    first_file(&archive).set_len(faults::synced_length(&archive.path(0))).unwrap();
    assert!(matches!(Archive::open(dir.path()).unwrap().get(1), Ok(Lookup::Found(_))));
}

#[test]
fn gaps_are_found_newest_first_and_old_files_are_dropped() {
    let (dir, all) = (tempfile::tempdir().unwrap(), records(2100));
    let archive = Archive::open(dir.path()).unwrap();
    put(&archive, &all[2090..]);
    put(&archive, &all[..10]);

    let archive = Archive::open(dir.path()).unwrap();
    assert_eq!(archive.newest_certified().unwrap().unwrap().height(), 2099);
    let mut filled = Vec::new();
    while let Some(gap) = gap(&archive, 1..=2100) {
        put(&archive, &all[*gap.start() as usize - 1..*gap.end() as usize]);
        filled.push(gap);
    }
    assert_eq!(filled, [11..=2090]);
    for record in &all {
        assert_eq!(archive.get(record.height()).unwrap(), Lookup::Found(record.bytes().clone()));
    }

    archive.drop_below(2047);
    assert_eq!(gap(&archive, 1..=2100), Some(1..=1023));
}

#[test]
fn a_record_gains_a_certificate_and_never_loses_it() {
    let (dir, certified) = (tempfile::tempdir().unwrap(), records(1));
    let bare = [Record::new(certified[0].block.clone(), None)];
    let archive = Archive::open(dir.path()).unwrap();
    for records in [&bare[..], &certified, &bare] {
        put(&archive, records);
    }
    assert_eq!(archive.get(1).unwrap(), Lookup::Found(certified[0].bytes().clone()));
}

#[test]
fn damage_becomes_a_gap_and_never_a_wrong_block() {
    let all = records(8);
    let size: u64 = all.iter().map(|record| record.bytes().len() as u64).sum();
    let anywhere = prop_oneof![0..160_u64, 16_384..16_384 + size];
    proptest!(ProptestConfig::with_cases(200), |(at in anywhere, flip in 1..=255_u8, cut: bool)| {
        let dir = tempfile::tempdir().unwrap();
        let archive = Archive::open(dir.path()).unwrap();
        put(&archive, &all);
        let (file, mut byte) = (first_file(&archive), [0]);
        file.read_exact_at(&mut byte, at).unwrap();
        if cut { file.set_len(at) } else { file.write_all_at(&[byte[0] ^ flip], at) }.unwrap();

        archive.newest_certified().unwrap();
        for record in &all {
            let height = record.height();
            match archive.get(height).unwrap() {
                Lookup::Found(bytes) => prop_assert_eq!(&bytes, record.bytes()),
                _ => prop_assert_eq!(gap(&archive, height..=height), Some(height..=height)),
            }
        }
        put(&archive, &all);
        for record in &all {
            let found = archive.get(record.height()).unwrap();
            prop_assert_eq!(found, Lookup::Found(record.bytes().clone()));
        }
    });
}

#[test]
fn damaged_handovers_are_not_believed() {
    let dir = tempfile::tempdir().unwrap();
    let archive = Archive::open(dir.path()).unwrap();
    let handovers =
        [Handover(Committee::new(4, 60, kestrel_trie::Hash([1; 32])).step().certified())];
    archive.save_handovers(&handovers).unwrap();
    assert_eq!(archive.handovers().unwrap(), handovers);
    faults::spoil(&dir.path().join(COPIES[0]), 0);
    assert_eq!(archive.handovers().unwrap(), handovers);
    assert!(!archive.handovers_are_sound().unwrap());
    let file = File::options().write(true).open(dir.path().join(COPIES[1])).unwrap();
    file.write_all_at(&[0xaa; 4], 70).unwrap();
    assert_eq!(archive.handovers().unwrap(), []);
}
