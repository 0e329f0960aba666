use std::collections::BTreeSet;

use super::*;

fn create(disk: &mut Disk, name: &str, bytes: &[u8]) -> Id {
    let id = disk.create((ROOT, name.into()), libc::S_IFREG, Duration::ZERO).unwrap();
    disk.inode(id).file.write(0, bytes).unwrap();
    id
}

/// All that a hundred power cuts leave at `path`.
fn outcomes(disk: &Disk, path: &str) -> BTreeSet<Option<Vec<u8>>> {
    let outcome = |_| {
        let mut disk = disk.clone();
        disk.cut_power();
        let id = disk.find_path(path).ok()?;
        disk.inode(id).file.read(0, usize::MAX, false).ok()
    };
    (0..100).map(outcome).collect()
}

#[test]
fn a_file_lasts_only_once_both_it_and_its_folder_are_synced() {
    let mut disk = Disk::default();
    let id = create(&mut disk, "a", &[7]);
    assert_eq!(outcomes(&disk, "a"), [None, Some(vec![]), Some(vec![0]), Some(vec![7])].into());
    disk.sync(id);
    assert_eq!(outcomes(&disk, "a"), [None, Some(vec![7])].into());
    disk.sync(ROOT);
    assert_eq!(outcomes(&disk, "a"), [Some(vec![7])].into());
}

#[test]
fn a_power_cut_leaves_the_old_file_or_the_one_renamed_over_it() {
    let mut disk = Disk::default();
    create(&mut disk, "a", &[1]);
    create(&mut disk, "b", &[2]);
    disk.sync_all();
    disk.rename((ROOT, "b".into()), (ROOT, "a".into())).unwrap();
    assert_eq!(outcomes(&disk, "a"), [Some(vec![1]), Some(vec![2])].into());
}

#[test]
fn a_power_cut_can_keep_a_later_sector_without_an_earlier_one() {
    let mut disk = Disk::default();
    create(&mut disk, "a", &[7; 1024]);
    disk.sync(ROOT);
    assert!(outcomes(&disk, "a").contains(&Some([[0; 512], [7; 512]].concat())));
}

#[test]
fn bytes_whose_sync_failed_can_be_read_but_no_later_sync_writes_them() {
    let mut file = File::default();
    file.write(0, &[7]).unwrap();
    file.fail_sync();
    file.sync();
    assert_eq!([false, true].map(|is_direct| file.read(0, 9, is_direct).unwrap()), [[7], [0]]);
    file.drop_cache();
    assert_eq!(file.read(0, 9, false).unwrap(), [0]);
}

#[test]
fn a_file_that_shrinks_and_grows_again_has_zeros_there() {
    let mut file = File::default();
    file.write(0, &[7; 2 * PAGE]).unwrap();
    file.sync();
    file.resize(1);
    file.write(PAGE + 1, &[8]).unwrap();
    let expected = [&[7][..], &[0; PAGE], &[8]].concat();
    assert_eq!(file.read(0, usize::MAX, false).unwrap(), expected);
    file.sync();
    assert_eq!(file.synced(), expected);
}

#[test]
fn an_unreadable_page_works_again_once_it_is_written_whole() {
    let mut file = File::default();
    file.write(0, &[7; PAGE]).unwrap();
    file.sync();
    file.damage(Damage::Unreadable);
    assert_eq!((file.read(5, 1, false), file.write(5, &[8])), (Err(Errno::IO), Err(Errno::IO)));
    file.write(0, &[8; PAGE]).unwrap();
    file.sync();
    assert_eq!(file.read(5, 1, false), Ok(vec![8]));
}
