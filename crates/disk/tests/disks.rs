//! What callers rely on, of the real folder and of the simulated one.
#![expect(clippy::unwrap_used, reason = "a test's helpers may fail as its body does")]

use std::io::ErrorKind;
use std::sync::{Arc, mpsc};

use kestrel_disk::{Disk, File, Folder, MemoryDisk};

fn write(disk: &dyn Disk, name: &str, bytes: &[u8]) {
    let file = disk.create(name).unwrap();
    file.write(0, bytes).and_then(|()| file.sync()).unwrap();
}

fn left_of(file: Arc<dyn File>) -> Vec<u8> {
    let mut bytes = vec![9; file.size().unwrap() as usize];
    file.read_what_is_left(0, &mut bytes);
    bytes
}

#[test]
fn the_device_gives_back_unsynced_changes_at_any_offset() {
    // The folder for temporary files may be in memory, where there is no device.
    let path = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    for disk in [&Folder::open(path.path()).unwrap() as &dyn Disk, &MemoryDisk::new()] {
        write(disk, "file", &[1; 9000]);
        let file = disk.open_to_write("file").unwrap();
        file.truncate(5001).and_then(|()| file.write(4999, &[2; 3])).unwrap();
        let (device, mut end) = (disk.open_on_device("file").unwrap(), [0; 4]);
        assert!(device.is_read(4998, &mut end) && !device.is_read(4999, &mut [0; 4]));
        assert_eq!(end, [1, 2, 2, 2]);
    }
}

#[test]
fn a_folder_that_is_open_can_be_opened_again_only_without_its_lock() {
    let path = tempfile::tempdir().unwrap();
    let _folder = Folder::open(path.path()).unwrap();
    for open in [Folder::open, Folder::shared] {
        assert_eq!(open(path.path()).err().map(|it| it.kind()), Some(ErrorKind::WouldBlock));
    }
    assert!(Folder::unlocked(path.path()).is_ok());
}

#[test]
fn a_bad_sector_outlasts_a_power_cut_and_costs_only_itself() {
    let disk = MemoryDisk::new();
    write(&disk, "file", &[1; 10_000]);
    disk.sync().unwrap();
    disk.set_bad_sectors("file", 5000..5001);
    let disk = disk.after_power_loss(0);
    let left = [&[1; 4096][..], &[0; 4096], &[1; 1808]].concat();
    assert_eq!(left_of(disk.open("file").unwrap()), left);
    disk.set_bad_sectors("file", 0..0);
    assert_eq!(left_of(disk.open("file").unwrap()), [1; 10_000]);
}

#[test]
fn only_a_read_of_the_device_shows_rot_under_the_cache() {
    let disk = MemoryDisk::new();
    write(&disk, "file", &[2; 3]);
    disk.rot_under_cache("file", 1);
    assert_eq!(left_of(disk.open_on_device("file").unwrap()), [2, 3, 2]);
    assert_eq!(left_of(disk.open("file").unwrap()), [2; 3]);
}

#[test]
fn syncing_one_folder_saves_no_name_in_another() {
    let disk = MemoryDisk::new();
    ["a", "b"].iter().for_each(|folder| write(&disk.folder(folder), "file", &[1]));
    disk.folder("a").sync().unwrap();
    let left = ["a", "b"].map(|folder| disk.synced_copy().folder(folder).list().unwrap());
    assert_eq!(left, [vec!["file"], vec![]]);
}

#[test]
fn the_hook_sees_each_file_that_is_removed_or_replaced_while_it_is_still_there() {
    let (disk, (sender, seen)) = (MemoryDisk::new(), mpsc::channel());
    let same = disk.clone();
    disk.on_remove(move |name| sender.send(left_of(same.open(name).unwrap())).unwrap());
    for (name, byte) in [("a", 1), ("a", 2), ("b", 3)] {
        write(&disk, name, &[byte]);
    }
    disk.rename("b", "a").and_then(|()| disk.remove("a")).and_then(|()| disk.remove("a")).unwrap();
    assert_eq!(Vec::from_iter(seen.try_iter()), [[1], [2], [3]]);
}
