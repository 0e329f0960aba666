use std::os::unix::fs::FileExt;

use kestrel_ledger::testing::Committee;
use proptest::prelude::*;

use super::*;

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

fn gap(archive: &Archive, within: RangeInclusive<u64>) -> Option<RangeInclusive<u64>> {
    archive.newest_gap(within, |_| false).unwrap()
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
    assert_eq!(filled, [2048..=2090, 1024..=2047, 11..=1023]);
    for record in &all {
        assert_eq!(archive.get(record.height()).unwrap(), Lookup::Found(record.bytes().clone()));
    }

    archive.drop_below(2047).unwrap();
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
        drop(archive.put(&all).unwrap());
        let (file, mut byte) = (archive.segment(0).unwrap().unwrap().0, [0]);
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
        drop(archive.put(&all).unwrap());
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
    let file = File::options().write(true).open(dir.path().join(HANDOVERS)).unwrap();
    file.write_all_at(&[0xaa; 4], 70).unwrap();
    assert_eq!(archive.handovers().unwrap(), []);
}
