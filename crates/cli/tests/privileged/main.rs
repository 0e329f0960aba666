//! Tests of the `kestrel` binary that need a privilege. Where that is lacking they are reported as
//! ignored, which the built-in harness cannot decide at run time.
#![expect(clippy::unwrap_used, reason = "a test's helpers may fail as its body does")]

mod full_disk;
mod hidden_rot;
#[expect(dead_code, reason = "the other tests of the binary use the rest")]
#[path = "../cli/shell.rs"]
mod shell;

use std::{fs, os::unix::fs::chown, path::Path, process::ExitCode};

use libtest_mimic::{Arguments, Trial};

use crate::shell::Shell;

macro_rules! trials {
    ($needs:literal, $has_it:expr, [$($test:path),+ $(,)?]) => {{
        let is_lacking = !$has_it;
        [$(Trial::test(stringify!($test), || { $test(); Ok(()) })),+]
            .map(|trial| trial.with_kind($needs).with_ignored_flag(is_lacking))
    }};
}

fn main() -> ExitCode {
    let mounting = trials!("needs namespaces", full_disk::can_mount(), [
        full_disk::a_validator_warns_stops_and_votes_again_once_there_is_room,
        full_disk::a_follower_warns_stops_and_answers_again_once_there_is_room,
        full_disk::folders_on_another_disk_are_watched_and_can_be_reset_and_founded,
        full_disk::an_init_that_a_full_disk_cuts_short_can_be_run_again,
        full_disk::an_incomplete_node_stays_on_duty_on_a_low_disk,
        full_disk::a_start_on_a_full_disk_deletes_none_of_the_state_with_or_without_complete_peers,
    ]);
    let giving = trials!(
        "needs root",
        give_away(&Shell::new().path("")),
        [root_leaves_no_file_in_the_state_of_another_user]
    );
    let journaling = trials!(
        "needs a loop device",
        hidden_rot::can_mount(),
        [hidden_rot::without_direct_reads_a_check_finds_hidden_rot_and_saves_the_cached_copy,]
    );
    let all = mounting.into_iter().chain(giving).chain(journaling);
    libtest_mimic::run(&Arguments::from_args(), all.collect()).exit_code()
}

fn give_away(path: &Path) -> bool {
    chown(path, Some(54_321), None).is_ok()
}

fn root_leaves_no_file_in_the_state_of_another_user() {
    let shell = Shell::with_testnet("--copy-state");
    let _ = fs::remove_file(shell.path("net/node0/data/lock"));
    assert!(give_away(&shell.path("net/node0/node.key")));
    let files =
        || fs::read_dir(shell.path("net/node0/data/state")).unwrap().map(|it| it.unwrap().path());
    // With damage, a check would write new files.
    let run = files().find(|it| it.extension().is_some_and(|it| it == "run")).unwrap();
    fs::write(run, "rot").unwrap();
    let before = Vec::from_iter(files());
    for command in ["verify", "stats", "snapshot copy", "reset"] {
        shell.fails(&format!("db {command} --home net/node0"), "run this as that user");
    }
    assert_eq!(Vec::from_iter(files()), before);
}
