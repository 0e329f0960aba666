//! Backups of a node whose chain has halted, with faults on either side.

use std::{
    fs,
    ops::RangeInclusive,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
};

use super::{await_height, await_history, fails, files, height_of, start_validators};
use crate::{
    shell::{Running, Shell, eventually},
    slow_disk::preload,
};

pub const BACK_UP: &str = "db backup --home net/node0 kept";
pub const RESTORE: &str = "db restore --home net/node4 kept";
pub const BLOCKS: &str = "net/node0/data/chain/0000000000.blocks-v1";
pub const HEADERS: &str = "net/node0/data/chain/0000000000.headers-v1";

/// A stopped chain, with the heights of the backup `kept` and of node 0.
pub fn halted_chain() -> (Shell, u64, u64) {
    let shell = Shell::with_testnet("--followers 1 --copy-state");
    let nodes = start_validators(&shell);
    await_height(&shell, 0, 2);
    await_history(&shell, 0);
    shell.ok(BACK_UP);
    let kept = height_of(&shell, "kept").unwrap();
    await_height(&shell, 0, kept + 4);
    await_history(&shell, 0);
    drop(nodes);
    let blocks = kestrel_chain::BlockFolder::open(&shell.path("net/node0/data/chain")).unwrap();
    (shell, kept, blocks.height())
}

/// Takes these heights out of a file of the archive. Returns what puts them back.
pub fn hide(shell: &Shell, file: &str, heights: RangeInclusive<u64>) -> impl Fn() + use<> {
    let file = fs::File::options().read(true).write(true).open(shell.path(file)).unwrap();
    let (offset, mut slots) = (16 * heights.start(), vec![0; 16 * heights.count()]);
    file.read_exact_at(&mut slots, offset).unwrap();
    file.write_all_at(&vec![0; slots.len()], offset).unwrap();
    move || file.write_all_at(&slots, offset).unwrap()
}

pub fn files_of_kind(shell: &Shell, folder: &str, extension: &str) -> Vec<PathBuf> {
    let all = files(shell.path(folder)).into_keys();
    all.filter(|it| it.extension().is_some_and(|it| it == extension)).collect()
}

/// For later commands, until there is a file `recovered`.
pub fn spoil_first_sectors(shell: &mut Shell, files: &[PathBuf]) {
    let sectors = files.iter().map(|it| format!("{}:0", it.metadata().unwrap().ino()));
    shell.variables.push(("BAD_SECTORS", Vec::from_iter(sectors).join(" ")));
    preload(shell, include_str!("../bad_sectors.c"));
}

/// Returns once it has `said` that.
fn follow_until(shell: &Shell, said: &str) -> Running {
    let mut backup = shell.start(&format!("{BACK_UP} --follow"), "log");
    eventually(|| shell.read("log").contains(said) || !backup.is_running());
    assert!(backup.is_running());
    backup
}

#[test]
fn a_following_backup_is_level_once_a_gap_has_closed_although_no_block_comes() {
    let (shell, _, top) = halted_chain();
    for seal in files_of_kind(&shell, "net/node0/data/state", "seal") {
        fs::remove_file(seal).unwrap();
    }
    let put_back = hide(&shell, BLOCKS, top - 1..=top - 1);
    let _backup = follow_until(&shell, "of the state has a sound copy");
    assert!(height_of(&shell, "kept") < Some(top - 1));
    put_back();
    eventually(|| height_of(&shell, "kept") == Some(top));
    assert!(shell.ok(RESTORE).contains(&format!("height {top}, and every block")));
}

#[test]
fn a_backup_gains_what_is_below_a_gap_and_fails_if_it_gets_no_further() {
    let (shell, kept, top) = halted_chain();
    for seal in files_of_kind(&shell, "net/node0/data/state", "seal") {
        fs::remove_file(seal).unwrap();
    }
    let _ = hide(&shell, BLOCKS, top - 1..=top - 1);
    let blocks = kestrel_chain::BlockFolder::open(&shell.path("net/node0/data/chain")).unwrap();
    let last = (kept..top).rfind(|it| blocks.certificate(*it).is_some()).unwrap();
    let advice = format!("restores no more than height {last}");
    fails(&shell, BACK_UP, &advice);
    fails(&shell, &format!("{BACK_UP} --follow --patience-s 1"), &advice);
    assert!(shell.ok(RESTORE).contains(&format!("height {last}, and every block")));
}

#[test]
fn a_following_backup_outlasts_a_wipe_of_its_node_and_a_slip_in_its_config() {
    let (shell, kept, top) = halted_chain();
    let hide_from = |first, last| [HEADERS, BLOCKS].map(|it| hide(&shell, it, first..=last));
    let newer = hide_from(kept + 1, top + 9);
    let _backup = follow_until(&shell, "has the state");
    shell.write("net/node0/config.toml", "slip");
    let older = hide_from(1, kept);
    fs::remove_dir_all(shell.path("net/node0/data/state")).unwrap();
    eventually(|| shell.read("log").contains("warning: the folder restores no more"));
    newer.iter().chain(&older).for_each(|put_back| put_back());
    eventually(|| height_of(&shell, "kept") == Some(top));
    assert!(shell.ok(RESTORE).contains(&format!("height {top}, and every block")));
}

#[test]
fn a_following_backup_mends_a_folder_that_loses_files_and_ends_if_all_of_it_goes() {
    let (shell, _, top) = halted_chain();
    let backup = follow_until(&shell, "has the state");
    fs::rename(shell.path("kept"), shell.path("away")).unwrap();
    assert_eq!(backup.wait().code(), Some(1));
    assert!(!shell.path("kept").exists());
    fs::rename(shell.path("away"), shell.path("kept")).unwrap();

    for part in ["pieces", "blocks"] {
        let _backup = follow_until(&shell, "every block");
        fs::rename(shell.path("kept").join(part), shell.path(part)).unwrap();
        let is_mended = |(_, later): (&str, &str)| later.contains("every block");
        eventually(|| shell.read("log").split_once("files have gone").is_some_and(is_mended));
    }
    assert!(shell.ok(RESTORE).contains(&format!("height {top}, and every block")));
}

#[test]
fn a_backup_fails_while_the_newest_blocks_cannot_be_read() {
    let (mut shell, kept, top) = halted_chain();
    let too_new = "net/node0/data/chain/needs-protocol-99";
    shell.write(too_new, "");
    fails(&shell, "db backup --home net/node0 other", "need protocol 99");
    fs::remove_file(shell.path(too_new)).unwrap();

    let intact = fs::read(shell.path(BLOCKS)).unwrap();
    // With only their slots gone, the headers show that there are more, and the records are found.
    let put_back = hide(&shell, BLOCKS, kept + 1..=top);
    shell.ok("db backup --home net/node0 other");
    assert_eq!(height_of(&shell, "other"), Some(top));
    put_back();

    for height in kept + 1..=top {
        open(&shell, BLOCKS).write_all_at(&[0; 8], offset_of(&shell, height)).unwrap();
    }
    let _ = hide(&shell, BLOCKS, kept + 1..=top);
    fails(&shell, BACK_UP, &format!("the blocks above {kept} are damaged or cannot be read"));
    shell.write(BLOCKS, intact);

    let tables = [BLOCKS, HEADERS].map(|it| shell.path(it));
    spoil_first_sectors(&mut shell, &tables);
    fails(&shell, BACK_UP, "cannot be read");
    let _backup = follow_until(&shell, "cannot be read");
    assert_eq!(height_of(&shell, "kept"), Some(kept));
    shell.write("recovered", "");
    eventually(|| height_of(&shell, "kept") == Some(top));
}

#[test]
fn rot_in_the_slots_of_blocks_fails_a_backup_only_if_they_may_have_been_used() {
    let (shell, _, top) = halted_chain();
    let rot = |file, first_slot: u64, bytes: &[u8]| {
        open(&shell, file).write_all_at(bytes, 16 * first_slot).unwrap();
    };
    rot(BLOCKS, 512, &[0xa5; 512]);
    rot(BLOCKS, 600, &0x0101_u128.to_be_bytes());
    rot(HEADERS, 512, &[0xa5; 512]);
    shell.ok(BACK_UP);
    assert_eq!(height_of(&shell, "kept"), Some(top));
    rot(BLOCKS, top, &[0xa5; 512]);
    rot(HEADERS, top, &[0; 512]);
    fails(&shell, "db backup --home net/node0 other", "damaged or cannot be read");
}

#[test]
fn a_backup_fails_if_the_newest_block_has_been_cut_off_its_file() {
    let (shell, _, top) = halted_chain();
    open(&shell, BLOCKS).set_len(offset_of(&shell, top)).unwrap();
    open(&shell, HEADERS).write_all_at(&[0; 512], 16 * top).unwrap();
    fails(&shell, BACK_UP, "damaged or cannot be read");
}

#[test]
fn a_backup_fails_if_both_files_are_cut_inside_their_tables() {
    let (shell, ..) = halted_chain();
    [BLOCKS, HEADERS].iter().for_each(|it| open(&shell, it).set_len(8192).unwrap());
    fails(&shell, "db backup --home net/node0 other", "damaged or cannot be read");
}

#[test]
fn a_first_backup_fails_if_the_node_has_lost_all_its_blocks() {
    let (shell, ..) = halted_chain();
    fs::remove_dir_all(shell.path("net/node0/data/chain")).unwrap();
    fails(&shell, "db backup --home net/node0 other", "the node has no blocks");
    // Earlier releases left no note there.
    fs::remove_dir_all(shell.path("net/node0/trust")).unwrap();
    fails(&shell, "db backup --home net/node0 other", "the node has no blocks");
    Shell::with_testnet("").ok("db backup --home net/node0 of-genesis");
}

/// A power cut can leave the same bytes, and may also tear the last record.
#[test]
fn a_backup_takes_the_newest_blocks_although_their_slots_in_both_files_are_zeros() {
    let (shell, kept, top) = halted_chain();
    for file in [BLOCKS, HEADERS] {
        open(&shell, file).write_all_at(&[0; 4096], 16 * (kept + 1)).unwrap();
    }
    shell.ok(BACK_UP);
    assert!(shell.ok(RESTORE).contains(&format!("height {top}, and every block")));

    let file = open(&shell, BLOCKS);
    file.set_len(file.metadata().unwrap().len() - 9).unwrap();
    let reached = kestrel_store::height_reached(&shell.path("net/node0/data/state"));
    let has_passed = shell.output("db backup --home net/node0 other").status.success();
    assert_eq!(has_passed, reached <= height_of(&shell, "other").unwrap());
    assert!((kept + 1..top).contains(&height_of(&shell, "other").unwrap()));
}

#[test]
fn a_backup_sees_the_blocks_without_slots_that_follow_a_damaged_one() {
    let (shell, kept, top) = halted_chain();
    open(&shell, BLOCKS).write_all_at(&[0xa5; 40], offset_of(&shell, kept + 2)).unwrap();
    for file in [BLOCKS, HEADERS] {
        open(&shell, file).write_all_at(&[0; 4096], 16 * (kept + 1)).unwrap();
    }
    let chain = kestrel_chain::verify_archive(&shell.path("net/node0/data/chain"), None).unwrap();
    assert!(chain.damaged.contains(&(kept + 3)), "{chain:?}");
    for seal in files_of_kind(&shell, "net/node0/data/state", "seal") {
        fs::remove_file(seal).unwrap();
    }
    fails(&shell, BACK_UP, "restores no more than height");
    let taken = kestrel_chain::BlockFolder::open(&shell.path("kept/blocks")).unwrap();
    assert!(taken.block(top).is_some() && taken.block(kept + 2).is_none());
}

#[test]
fn a_first_backup_restores_the_blocks_below_a_damaged_one() {
    let (shell, kept, _) = halted_chain();
    open(&shell, BLOCKS).write_all_at(&[0xa5; 40], offset_of(&shell, kept + 2)).unwrap();
    fs::remove_dir_all(shell.path("kept")).unwrap();
    fails(&shell, BACK_UP, "restores no more than height");
    // A block may have no certificate of its own.
    let height = height_of(&shell, "kept").unwrap();
    assert!((kept..=kept + 1).contains(&height), "{height}");
    assert!(shell.ok(RESTORE).contains(&format!("height {height}, and every block")));

    // The state is below both gaps.
    open(&shell, BLOCKS).write_all_at(&[0xa5; 40], offset_of(&shell, kept)).unwrap();
    fails(&shell, "db backup --home net/node0 other", "restores no more than height");
}

/// As when the newest files are gone, or an old copy shows where a disk is not mounted.
#[test]
fn a_backup_fails_if_the_blocks_end_far_below_the_state() {
    let (shell, _, top) = halted_chain();
    let old = [BLOCKS, HEADERS].map(|it| (it, fs::read(shell.path(it)).unwrap()));
    let nodes = start_validators(&shell);
    await_height(&shell, 0, top + 6);
    drop(nodes);
    old.into_iter().for_each(|(file, bytes)| shell.write(file, bytes));
    fails(&shell, BACK_UP, &format!("its blocks end at {top}"));
    assert_eq!(height_of(&shell, "kept"), Some(top));
}

/// Where the record of a block begins.
fn offset_of(shell: &Shell, height: u64) -> u64 {
    let mut slot = [0; 8];
    open(shell, BLOCKS).read_exact_at(&mut slot, 16 * height).unwrap();
    u64::from_be_bytes(slot) >> 8
}

fn open(shell: &Shell, file: &str) -> fs::File {
    fs::File::options().read(true).write(true).open(shell.path(file)).unwrap()
}

#[test]
fn a_bad_sector_in_the_nodes_state_costs_only_what_the_folder_lacks_and_only_while_it_lasts() {
    let (mut shell, _, top) = halted_chain();
    // That seals the state at the top, so the backup prefers the node's pieces to its own.
    shell.ok("db snapshot --home net/node0 snapshot");
    let runs = files_of_kind(&shell, "net/node0/data/state", "run");
    spoil_first_sectors(&mut shell, &runs);
    shell.ok(BACK_UP);
    assert!(shell.ok(RESTORE).contains(&format!("height {top}, and every block")));

    fs::remove_dir_all(shell.path("kept")).unwrap();
    fails(&shell, BACK_UP, "the folder restores nothing");
    let _backup = follow_until(&shell, ".run: Input/output error");
    shell.write("recovered", "");
    eventually(|| height_of(&shell, "kept") == Some(top));
}

#[test]
fn a_false_certificate_in_the_folder_is_mended_although_its_checksum_fits() {
    let (shell, kept, top) = halted_chain();
    shell.ok(BACK_UP);
    let name = "kept/blocks/0000000000.blocks-v1";
    let mut bytes = fs::read(shell.path(name)).unwrap();
    let number = |at: usize, size| {
        bytes[at..at + size].iter().fold(0, |all, it| all << 8 | usize::from(*it))
    };
    let slot = 16 * kept as usize;
    let (at, length, other) = (number(slot, 7), number(slot + 8, 4), number(16 * top as usize, 7));
    let certificate = other..other + 4 + number(other, 4);
    bytes.copy_within(certificate, at);
    let checksum = crc32fast::hash(&[&kept.to_be_bytes(), &bytes[at..at + length]].concat());
    bytes[slot + 12..slot + 16].copy_from_slice(&checksum.to_be_bytes());
    shell.write(name, bytes);
    fails(&shell, RESTORE, &format!("block {kept} is damaged"));
    shell.ok(BACK_UP);
    assert!(shell.ok(RESTORE).contains("every block"));
    let restored = kestrel_chain::BlockFolder::open(&shell.path("net/node4/data/chain")).unwrap();
    assert!(restored.certificate(kept).is_some());
}

#[test]
fn a_backup_whose_folder_hangs_ends_and_says_so() {
    let (shell, ..) = halted_chain();
    // To open a pipe waits for its other end.
    let lock = shell.path("kept/readers");
    fs::remove_file(&lock).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &lock, rustix::fs::Mode::RWXU).unwrap();
    let mut backup = shell.start(&format!("{BACK_UP} --follow --patience-s 1"), "log");
    eventually(|| !backup.is_running());
    assert!(backup.wait().code() == Some(1) && shell.read("log").contains("has not answered"));
}
