use kestrel_disk::{File, MemoryDisk};
use kestrel_ledger::{Handover, testing::Committee};
use proptest::prelude::*;

use super::{handovers::COPIES, *};

const FIRST: &str = "0000000000.blocks-v1";
const FIRST_HEADERS: &str = "0000000000.headers-v1";
const REPLACED: &str = "0000000000.damaged1";

/// Records for heights 1 to `count`, of which every third lacks a certificate.
fn records(count: u64) -> Vec<Record> {
    let mut committee = Committee::new(4, 60, kestrel_trie::Hash([1; 32]));
    let tips = (0..count).map(|_| committee.step());
    tips.map(|tip| {
        Record::new(tip.block.clone(), (tip.height() % 3 != 0).then_some(tip.certificate))
    })
    .collect()
}

fn open(disk: &MemoryDisk) -> Archive {
    Archive::open(Arc::new(disk.clone())).unwrap()
}

fn put(archive: &Archive, records: &[Record]) {
    archive.put(records).unwrap().sync().unwrap();
}

fn gap(archive: &Archive, within: Heights) -> Option<Heights> {
    archive.blocks.gaps(within).pop()
}

/// A disk with these records, and its archive after a restart.
fn reopened(records: &[Record]) -> (MemoryDisk, Archive) {
    let disk = MemoryDisk::new();
    put(&open(&disk), records);
    let archive = open(&disk);
    (disk, archive)
}

fn first_file(disk: &MemoryDisk) -> Arc<dyn File> {
    disk.open_to_write(FIRST).unwrap()
}

/// Where the record of `height` begins in the file `name`.
fn place(disk: &MemoryDisk, name: &str, height: u64) -> u64 {
    let mut slot = [0; 8];
    assert!(disk.open(name).unwrap().is_read(16 * height, &mut slot));
    u64::from_be_bytes(slot) >> 8
}

fn spoil(disk: &MemoryDisk, offset: u64) {
    disk.set_bad_sectors(FIRST, offset..offset + 1);
}

#[track_caller]
fn assert_holds(archive: &Archive, records: &[Record]) {
    for record in records {
        let height = record.height();
        assert_eq!(archive.blocks.get(height), Lookup::Found(record.bytes().clone()));
        assert_eq!(gap(archive, height..=height), None);
    }
}

#[test]
fn a_bad_sector_under_the_newest_block_is_a_gap_and_is_repaired() {
    let all = records(20);
    let (disk, archive) = reopened(&all);
    let sector = place(&disk, FIRST, 20) / 512 * 512;
    let lowest = (1..20).find(|it| place(&disk, FIRST, it + 1) > sector).unwrap();
    spoil(&disk, sector);
    let newest_intact = (1..lowest).rfind(|height| height % 3 != 0);
    assert_eq!(archive.newest_certified().map(|it| it.height()), newest_intact);
    assert_eq!(archive.blocks.gaps(1..=20), [lowest..=20]);
    put(&archive, &all[lowest as usize - 1..]);
    assert_holds(&archive, &all);
}

/// On a real disk, every append would fail on reading that sector.
#[test]
fn nothing_is_appended_to_a_file_that_ends_in_a_bad_sector() {
    let all = records(9);
    let (disk, archive) = reopened(&all[..8]);
    let size = first_file(&disk).size().unwrap();
    spoil(&disk, size - 1);
    put(&archive, &all[8..]);
    assert_eq!(disk.open(REPLACED).unwrap().size().unwrap(), size);
    assert_holds(&archive, &[&all[..5], &all[8..]].concat());
}

#[test]
fn a_bad_sector_in_a_table_is_a_gap_and_is_repaired() {
    let all = records(300);
    let (disk, archive) = reopened(&all);
    let size = first_file(&disk).size().unwrap();
    spoil(&disk, 4096);
    assert_eq!(archive.newest_certified().unwrap().height(), 254);
    assert_eq!(archive.blocks.gaps(1..=300), [256..=300]);
    put(&archive, &all[255..]);
    assert_holds(&open(&disk.synced_copy()), &all);
    let kept = disk.open(REPLACED).unwrap().size().unwrap();
    assert_eq!(kept, size, "it may have the last copy of a block");
}

#[test]
fn blocks_that_a_passing_fault_left_in_a_replaced_file_are_still_found() {
    let all = records(9);
    let (disk, archive) = reopened(&all[..8]);
    spoil(&disk, 16 * 9);
    put(&archive, &all[8..]);
    disk.set_bad_sectors(REPLACED, 0..0);
    for archive in [archive, open(&disk.synced_copy())] {
        for record in &all {
            assert_eq!(archive.blocks.get(record.height()), Lookup::Found(record.bytes().clone()));
        }
        // The operator may delete that file once the history is whole, so they are copied first.
        assert_eq!(archive.blocks.gaps(1..=9), [1..=8]);
        archive.blocks.recover(1..=9).unwrap();
        archive.drive.disk.remove(REPLACED).unwrap();
        assert_holds(&archive, &all);
    }
}

#[test]
fn a_start_reads_the_bad_sector_of_a_replaced_file_only_once() {
    let all = records(257);
    let (disk, archive) = reopened(&all[..256]);
    spoil(&disk, 4096);
    put(&archive, &all[256..]);
    let archive = open(&disk);
    assert_eq!(archive.newest_certified().unwrap().height(), 257);
    assert_eq!(archive.blocks.get(258), Lookup::Absent);
    assert_eq!(archive.failed_reads(), 1);
}

#[test]
fn an_outage_discards_no_record_and_copies_none() {
    let all = records(9);
    let (disk, archive) = reopened(&all[..8]);
    assert_holds(&archive, &all[..8]);
    disk.fail_reads(1.0, 0);
    assert_eq!(archive.blocks.get(4), Lookup::Damaged);
    assert_eq!(archive.blocks.check(1..=8).unwrap().damaged, [1, 2, 3, 5, 6, 7, 8]);
    put(&archive, &all[8..]);
    disk.fail_reads(0.0, 0);
    assert_holds(&open(&disk.synced_copy()), &all);

    let before = disk.used_bytes();
    archive.blocks.recover(1..=9).unwrap();
    assert_holds(&archive, &all);
    assert_eq!(disk.used_bytes(), before);
    assert_eq!(disk.list().unwrap(), [FIRST, FIRST_HEADERS]);
}

#[test]
fn failed_reads_let_no_bare_copy_replace_a_certificate() {
    let certified = records(1);
    for (share, seed) in (0..20).map(|seed| (0.5, seed)).chain([(1.0, 0)]) {
        let (disk, archive) = reopened(&certified);
        assert_holds(&archive, &certified);
        disk.fail_reads(share, seed);
        let _ = archive.put(&[Record::new(certified[0].block.clone(), None)]).map(Unsynced::sync);
        disk.fail_reads(0.0, 0);
        assert_eq!(open(&disk).newest_certified().map(|it| it.height()), Some(1), "seed {seed}");
    }
}

#[test]
fn a_file_that_cannot_be_opened_is_kept_and_stops_no_write() {
    let all = records(9);
    let (disk, archive) = reopened(&all[..8]);
    disk.set_unopenable(FIRST, true);
    put(&archive, &all[8..]);
    assert_eq!(archive.blocks.gaps(1..=9), [1..=8]);
    disk.set_unopenable(REPLACED, false);
    archive.blocks.recover(1..=9).unwrap();
    assert_holds(&archive, &all);
}

#[test]
fn a_crash_at_any_step_of_replacing_a_file_loses_no_block() {
    let all = records(260);
    for steps in 0.. {
        let (disk, archive) = reopened(&[&all[..3], &all[256..258]].concat());
        spoil(&disk, 4096);
        disk.fail_after(Some(steps));
        let is_done = archive.put(&all[259..]).and_then(Unsynced::sync).is_ok();
        for disk in (0..8).map(|seed| disk.after_power_loss(seed)) {
            disk.list().unwrap().iter().for_each(|name| disk.set_bad_sectors(name, 0..0));
            let archive = open(&disk);
            archive.blocks.recover(1..=260).unwrap();
            for height in [1, 2, 3, 257, 258].into_iter().chain(is_done.then_some(260)) {
                assert!(archive.blocks.get(height).found().is_some(), "{height}, step {steps}");
            }
        }
        if is_done {
            break;
        }
    }
}

#[test]
fn a_replaced_file_is_deleted_once_its_heights_are_no_longer_kept() {
    let all = records(9);
    for restarts in [false, true] {
        let (disk, archive) = reopened(&all[..8]);
        spoil(&disk, 16 * 9);
        put(&archive, &all[8..]);
        let archive = if restarts { open(&disk) } else { archive };
        archive.drop_below(HEIGHTS - 1);
        assert!(disk.open(REPLACED).is_ok(), "it may have the last copy of a block that is kept");
        archive.drop_below(HEIGHTS);
        assert!(disk.open(REPLACED).is_err());
    }
}

#[test]
fn an_old_file_that_the_operator_has_deleted_is_no_error() {
    let (disk, archive) = reopened(&records(HEIGHTS));
    disk.remove(FIRST).unwrap();
    archive.drop_below(2 * HEIGHTS);
    assert!(disk.open("0000000001.blocks-v1").is_err(), "it has stopped at the missing file");
    assert_eq!(archive.blocks.gaps(1..=HEIGHTS), [1..=HEIGHTS]);
}

/// The archive of an earlier release has no file of headers. In this one, the header in block 5 and the
/// certificate of block 7 have rotted.
#[test]
fn the_headers_of_blocks_that_are_dropped_are_synced_first_and_none_is_false() {
    let all = records(9);
    for has_headers in [true, false] {
        let (disk, _) = reopened(&all);
        if !has_headers {
            disk.remove(FIRST_HEADERS).unwrap();
        }
        disk.rot(FIRST, place(&disk, FIRST, 6) as usize - 250);
        disk.rot(FIRST, place(&disk, FIRST, 7) as usize + 100);
        open(&disk).drop_below(HEIGHTS);
        disk.sync().unwrap();
        let archive = open(&disk.synced_copy());
        assert_eq!(archive.blocks.gaps(1..=9), [1..=9]);
        for record in &all {
            let expected = (has_headers || record.height() != 5).then(|| record.block.header());
            assert_eq!(archive.header(record.height()).as_ref(), expected);
        }
    }
}

#[test]
fn a_record_whose_sync_failed_is_a_gap_until_it_is_written_again() {
    let all = records(2);
    let (disk, archive) = reopened(&all[..1]);
    let unsynced = archive.put(&all[1..]).unwrap();
    assert!(!archive.blocks.inventory().confirms(2..=2));
    disk.fail_one_sync_after(0);
    unsynced.sync().unwrap_err();
    assert_eq!(archive.blocks.gaps(1..=2), [2..=2]);
    // It still reads back, from the page cache.
    archive.blocks.check(1..=2).unwrap();
    assert_eq!(archive.blocks.gaps(1..=2), [2..=2]);
    assert_eq!(archive.blocks.inventory().highest_confirmed(), 1);

    archive.blocks.recover(1..=2).unwrap();
    assert!(archive.blocks.inventory().confirms(1..=2));
    assert_holds(&open(&disk.synced_copy()), &all);
}

#[test]
fn rot_that_the_page_cache_hides_is_found_and_repaired_from_that_cache() {
    let all = records(3);
    let (disk, archive) = reopened(&all);
    disk.rot_under_cache(FIRST, place(&disk, FIRST, 2) as usize + 9);
    assert_eq!(archive.blocks.check(1..=3).unwrap().damaged, [2]);
    archive.blocks.recover(1..=3).unwrap();
    assert_holds(&open(&disk.synced_copy()), &all);
}

#[test]
fn a_slot_without_its_record_is_never_confirmed() {
    let (disk, archive) = reopened(&records(8));
    first_file(&disk).write(place(&disk, FIRST, 4), &[0; 100]).unwrap();
    first_file(&disk).truncate(place(&disk, FIRST, 8)).unwrap();
    let blocks = &archive.blocks;
    assert_eq!(blocks.gaps(1..=8), [8..=8]);
    assert!(!blocks.inventory().confirms(4..=4));

    let report = open(&disk).verify(None).unwrap();
    assert_eq!((report.blocks, report.damaged), (6, vec![4, 8]));
    assert_eq!(blocks.check(1..=7).unwrap().damaged, [4]);
    assert!(blocks.inventory().confirms(1..=3) && blocks.inventory().confirms(5..=7));
}

#[test]
fn zeros_in_a_table_are_reported_as_damage_and_a_gap_or_a_crash_is_not() {
    let all = records(80);
    // Block 1 is replaced, block 2 never comes, and a crash leaves block 80 without its slots.
    let (disk, archive) = reopened(&[Record::new(all[0].block.clone(), None)]);
    let verify = || open(&disk).verify(None).map(|it| (it.missing, it.damaged)).unwrap();
    put(&archive, &[&all[..1], &all[2..]].concat());
    for name in [FIRST, FIRST_HEADERS] {
        disk.open_to_write(name).unwrap().write(16 * 80, &[0; 16]).unwrap();
    }
    assert_eq!(verify(), (1, vec![]));

    first_file(&disk).write(16 * 64, &[0; 512]).unwrap();
    assert_eq!(verify(), (17, Vec::from_iter(64..80)));
    first_file(&disk).write(0, &[0; 4096]).unwrap();
    assert_eq!(verify(), (79, Vec::from_iter((1..80).filter(|height| *height != 2))));
    put(&open(&disk), &all);
    assert_eq!(verify(), (0, vec![]));
}

#[test]
fn rot_in_an_empty_slot_is_no_block_and_rot_in_a_full_slot_hides_none() {
    let (disk, _) = reopened(&records(3));
    let (file, verify) = (first_file(&disk), || open(&disk).verify(Some(5)).unwrap());
    let sound = verify();
    for place in 0..16 {
        for bytes in [&[1][..], &[0xff], &[1, 1], &[0xff; 16]] {
            file.write(16 * 900 + place, bytes).unwrap();
            assert_eq!(verify(), sound, "{bytes:?} at byte {place}");
        }
        file.write(16 * 900 + place, &[0; 16]).unwrap();
    }
    // Only the checksum is left of the newest block's slot.
    file.write(16 * 3, &[0; 12]).unwrap();
    assert_eq!(verify().damaged, [3]);
}

#[test]
fn a_rotten_header_is_reported_and_never_given() {
    let (disk, archive) = reopened(&records(3));
    disk.rot(FIRST_HEADERS, place(&disk, FIRST_HEADERS, 2) as usize + 50);
    assert_eq!(archive.header(2), None);
    assert_eq!(open(&disk).verify(None).unwrap().damaged_files, [FIRST_HEADERS]);
}

#[test]
fn a_record_is_replaced_only_by_one_that_is_on_the_disk() {
    let certified = records(1);
    let (disk, archive) = reopened(&[Record::new(certified[0].block.clone(), None)]);
    drop(archive.put(&certified).unwrap());
    for seed in 0..50 {
        assert!(open(&disk.after_power_loss(seed)).blocks.get(1).found().is_some(), "seed {seed}");
    }
}

#[test]
fn gaps_are_found_newest_first_and_old_files_are_dropped() {
    let all = records(2100);
    let (_, archive) = reopened(&[&all[2090..], &all[..10]].concat());
    assert_eq!(archive.newest_certified().unwrap().height(), 2099);
    assert_eq!(archive.blocks.gaps(1..=2100), [11..=2090]);
    put(&archive, &all[10..2090]);
    assert_holds(&archive, &all);

    archive.drop_below(2047);
    assert_eq!(gap(&archive, 1..=2100), Some(1..=1023));
    assert_eq!(archive.headers.gaps(1..=2100), []);
}

#[test]
fn a_record_gains_a_certificate_and_never_loses_it() {
    let certified = records(1);
    let bare = [Record::new(certified[0].block.clone(), None)];
    let archive = open(&MemoryDisk::new());
    for records in [&bare[..], &certified, &bare] {
        put(&archive, records);
    }
    assert_holds(&archive, &certified);
}

#[test]
fn damage_becomes_a_gap_and_never_a_wrong_block() {
    let all = records(8);
    let size: u64 = all.iter().map(|record| record.bytes().len() as u64).sum();
    let anywhere = prop_oneof![0..160_u64, 16_384..16_384 + size];
    proptest!(ProptestConfig::with_cases(200), |(at in anywhere, flip in 1..=255_u8, cut: bool)| {
        let disk = MemoryDisk::new();
        let archive = open(&disk);
        put(&archive, &all);
        let (file, mut byte) = (first_file(&disk), [0]);
        prop_assert!(file.is_read(at, &mut byte));
        if cut { file.truncate(at) } else { file.write(at, &[byte[0] ^ flip]) }.unwrap();

        archive.newest_certified();
        for record in &all {
            let height = record.height();
            match archive.blocks.get(height) {
                Lookup::Found(bytes) => prop_assert_eq!(&bytes, record.bytes()),
                _ => prop_assert_eq!(gap(&archive, height..=height), Some(height..=height)),
            }
        }
        put(&archive, &all);
        assert_holds(&archive, &all);
    });
}

#[test]
fn damaged_handovers_are_not_believed() {
    let disk = MemoryDisk::new();
    let archive = open(&disk);
    let handovers =
        [Handover(Committee::new(4, 60, kestrel_trie::Hash([1; 32])).step().certified())];
    archive.save_handovers(&handovers).unwrap();
    assert_eq!(archive.handovers(), handovers);
    disk.set_bad_sectors(COPIES[0], 0..1);
    assert_eq!(archive.handovers(), handovers);
    assert!(!archive.handovers_are_sound());
    disk.open_to_write(COPIES[1]).unwrap().write(70, &[0xaa; 4]).unwrap();
    assert_eq!(archive.handovers(), []);
}
