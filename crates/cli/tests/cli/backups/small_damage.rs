//! Damage that costs no data keeps nobody from making a copy, or from restoring one.

use std::fs;

use super::{
    fails,
    faults::{BACK_UP, RESTORE, files_of_kind, halted_chain, hide, spoil_first_sectors},
};
use crate::{shell::Shell, slow_disk::preload};

#[test]
fn a_backup_without_its_lock_for_readers_restores() {
    let (shell, ..) = halted_chain();
    fs::remove_file(shell.path("kept/readers")).unwrap();
    assert!(shell.ok(RESTORE).contains("every block"));
}

#[test]
fn a_backup_whose_genesis_is_damaged_restores_and_is_mended() {
    let (shell, ..) = halted_chain();
    let sound = shell.read("kept/genesis.json");
    for damaged in [sound.replacen('{', "z", 1), sound.replacen("127.0.0.1", "127.0.0.3", 1)] {
        assert_ne!(damaged, sound);
        shell.write("kept/genesis.json", damaged);
        assert!(shell.ok(RESTORE).contains("every block"));
        fs::remove_dir_all(shell.path("net/node4/data")).unwrap();
        shell.ok(BACK_UP);
        assert_eq!(shell.read("kept/genesis.json"), sound);
    }
    shell.ok("testnet other --validators 4 --accounts 300");
    shell.write("kept/genesis.json", "z");
    fails(&shell, "db backup --home other/node0 kept", "genesis.json");
}

#[test]
fn a_backup_whose_highest_block_is_damaged_restores_the_height_below_by_force() {
    let (shell, kept, _) = halted_chain();
    let _put_back = hide(&shell, "kept/blocks/0000000000.blocks-v1", kept..=kept);
    fails(&shell, RESTORE, "--force to restore height");
    assert!(shell.ok(&format!("{RESTORE} --force")).contains("every block"));
    shell.ok("db verify --home net/node4");
}

#[test]
fn a_first_backup_is_made_over_a_bad_sector_in_each_seal() {
    let (mut shell, ..) = halted_chain();
    fs::remove_dir_all(shell.path("kept")).unwrap();
    let seals = files_of_kind(&shell, "net/node0/data/state", "seal");
    spoil_first_sectors(&mut shell, &seals);
    shell.ok(BACK_UP);
    shell.variables.clear();
    assert!(shell.ok(RESTORE).contains("every block"));
}

#[test]
fn a_snapshot_is_copied_where_there_are_no_hard_links() {
    let mut shell = Shell::with_testnet("--copy-state");
    fs::remove_dir_all(shell.path("net/node1/data/state")).unwrap();
    let files = fs::read_dir(shell.path("net/node0/data/state")).unwrap().flatten();
    let run =
        files.map(|it| it.path()).find(|it| it.extension().is_some_and(|it| it == "run")).unwrap();
    fs::set_permissions(&run, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    preload(&mut shell, "#include <errno.h>\nint linkat() { return errno = EPERM, -1; }");
    shell.ok("db snapshot --home net/node0 net/node1/data/state");
    let mode = |node| {
        let folder = shell.path(&format!("net/node{node}/data/state"));
        folder.join(run.file_name().unwrap()).metadata().unwrap().permissions()
    };
    assert_eq!(mode(0), mode(1));
    assert!(shell.ok("db verify --home net/node1").contains("accounts  300\nholes     0\n"));
}
