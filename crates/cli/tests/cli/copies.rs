//! What an operator has copied into a home is on the disk before the node reports it as held.

use std::{fs, process::Command};

use rustix::process::Signal;

use crate::{shell::Shell, slow_disk::start_with};

/// Notes in `synced` through which file each file system is synced.
const NOTED_SYNCS: &str = r#"
    #include <stdio.h>
    #include <unistd.h>
    int syncfs(int file) {
        char link[64], path[4096] = {0};
        snprintf(link, sizeof link, "/proc/self/fd/%d", file);
        FILE *notes = fopen("synced", "a");
        if (readlink(link, path, sizeof path - 1) > 0) fprintf(notes, "%s\n", path);
        return fclose(notes);
    }"#;

/// What a follower has synced with `call` by the time that it gives its status.
fn synced_by_follower(shell: &mut Shell, call: &str) -> String {
    shell.write("synced", "");
    let _follower = start_with(shell, &NOTED_SYNCS.replace("syncfs", call), "net/node4", "");
    shell.await_status("net/node4", |_| true);
    shell.read("synced")
}

#[test]
fn a_follower_syncs_the_state_that_it_finds() {
    let mut shell = Shell::with_testnet("--followers 1");
    fs::create_dir_all(shell.path("net/node4/data")).unwrap();
    let state = shell.path("net/node4/data/state");
    let _ = fs::remove_dir_all(&state);
    fs::rename(shell.path("net/node0/data/state"), state).unwrap();
    assert!(synced_by_follower(&mut shell, "syncfs").ends_with("node4/data/state\n"));
}

#[test]
fn a_restart_syncs_no_file_system_unless_the_state_was_copied_in_since_the_last() {
    let mut shell = Shell::with_testnet("--followers 1");
    for _ in 0..2 {
        let script = "rm -rf node4/data/state && cp -a node0/data/state node4/data";
        let copy = Command::new("sh").args(["-c", script]).current_dir(shell.path("net")).status();
        assert!(copy.unwrap().success());
        assert!(synced_by_follower(&mut shell, "syncfs").ends_with("node4/data/state\n"));
        assert_eq!(synced_by_follower(&mut shell, "syncfs"), "");
    }
}

#[test]
fn a_node_that_began_blank_syncs_no_file_system_at_its_first_restart() {
    let mut shell = Shell::with_testnet("--followers 1");
    let _validators = [0, 1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    let follower = shell.start_node("net/node4", "");
    shell.await_status("net/node4", |status| status["complete"] == true);
    follower.stop(Signal::TERM);
    assert_eq!(synced_by_follower(&mut shell, "syncfs"), "");
}

#[test]
fn a_blank_follower_syncs_only_a_checkpoint() {
    let mut shell = Shell::with_testnet("--followers 1");
    let data = shell.path("net/node4/data");
    let _ = fs::remove_dir_all(&data);
    assert_eq!(synced_by_follower(&mut shell, "syncfs"), "");

    let _validators = [0, 1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status("net/node0", |status| status["ready"] == true);
    shell.write(
        "net/node4/checkpoint.json",
        shell.ok("validator checkpoint --stale --home net/node0"),
    );
    let config = shell.read("net/node4/config.toml").replace("#checkpoint =", "checkpoint =");
    shell.write("net/node4/config.toml", config);
    fs::remove_dir_all(&data).unwrap();
    assert!(synced_by_follower(&mut shell, "syncfs").ends_with("node4/checkpoint.json\n"));
}

#[test]
fn a_blank_follower_syncs_the_names_of_the_folders_that_it_makes() {
    let mut shell = Shell::with_testnet("--followers 1");
    let _ = fs::remove_dir_all(shell.path("net/node4/data"));
    let synced = synced_by_follower(&mut shell, "fsync");
    assert!(synced.contains("node4/data\n") && synced.contains("node4\n"), "{synced}");
}

#[test]
fn a_copy_that_the_disk_failed_to_write_is_written_again_or_ends_the_start() {
    /// The file `lost` says that the copy has not reached the disk, and `broken` that no write does.
    const LOST_WRITES: &str = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        static int is_copy(int file) {
            char link[64], path[4096] = {0};
            snprintf(link, sizeof link, "/proc/self/fd/%d", file);
            return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/state/copied");
        }
        int syncfs(int file) { return access("lost", F_OK) ? 0 : (errno = EIO, -1); }
        int fsync(int file) { return is_copy(file) ? syncfs(file) : 0; }
        ssize_t pwrite64(int file, const void *bytes, size_t length, off_t place) {
            if (is_copy(file) && access("broken", F_OK)) unlink("lost");
            return syscall(SYS_pwrite64, file, bytes, length, place);
        }"#;
    let mut shell = Shell::with_testnet("");
    for file in ["net/node0/data/state/copied", "lost", "broken"] {
        shell.write(file, "contents");
    }
    assert_eq!(start_with(&mut shell, LOST_WRITES, "net/node0", "").wait().code(), Some(1));
    fs::remove_file(shell.path("broken")).unwrap();
    let _node = start_with(&mut shell, LOST_WRITES, "net/node0", "");
    shell.await_status("net/node0", |_| true);
    assert!(!shell.path("lost").exists());
}
