//! No damaged byte and no bad sector under `data/` keeps a validator from coming back.
//!
//! The files are found by walking a real home, so a new kind of file is tried without a word here.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use rustix::process::Signal;

use crate::{
    load::Load,
    shell::{Running, Shell, eventually},
    slow_disk::start_with,
};

const HOME: &str = "net/node0";
const SECTOR: u64 = 512;
/// Where a file is damaged, in halves of its length: at its first, middle and last byte.
const PLACES: [u64; 3] = [0, 1, 2];

#[derive(Clone, Copy, PartialEq)]
enum Damage {
    FlippedBit,
    BadSector,
}

#[test]
fn a_flipped_bit_in_any_kind_of_file_ends_no_start() {
    damage_every_kind(Damage::FlippedBit);
}

#[test]
fn a_bad_sector_in_any_kind_of_file_ends_no_start() {
    damage_every_kind(Damage::BadSector);
}

#[test]
fn a_folder_that_cannot_be_listed_is_set_aside_and_ends_no_start() {
    let mut shell = Shell::with_testnet("");
    let start = |node| shell.start_node(&format!("net/node{node}"), "");
    let (mut node, _peers) = (start(0), [1, 2, 3].map(start));
    let data = shell.path(HOME).join("data");
    await_duty(&shell, &mut node);
    for (folder, aside) in [
        ("chain", "chain.damaged1"),
        ("chain/voted", "chain/voted.damaged1"),
        ("state", "state.damaged1"),
        ("consensus/marks", "consensus.damaged1"),
        ("consensus", "consensus.damaged2"),
    ] {
        eventually(|| data.join(folder).exists());
        node.stop(Signal::KILL);
        let inode = fs::metadata(data.join(folder)).unwrap().ino();
        shell.variables.push(("BAD_FOLDER", inode.to_string()));
        node = start_with(&mut shell, include_str!("bad_sectors.c"), HOME, "");
        await_duty(&shell, &mut node);
        assert!(data.join(aside).exists(), "{folder} was not kept");
        if aside.starts_with("consensus.") {
            // The name is "damaged" in hex.
            assert!(
                data.join("consensus/marks/64616d61676564").exists(),
                "it passes for a newcomer"
            );
        }
    }
    assert!(!data.join("consensus.damaged3").exists(), "sound votes were given up");
}

#[test]
fn a_lost_folder_is_renewed_where_its_link_leads_and_a_lost_data_folder_is_an_empty_disk() {
    let mut shell = Shell::with_testnet("");
    let link = shell.path(HOME).join("data/state");
    fs::rename(&link, shell.path("fast")).unwrap();
    std::os::unix::fs::symlink(shell.path("fast"), &link).unwrap();
    let start = |node| shell.start_node(&format!("net/node{node}"), "");
    let (mut node, _peers) = (start(0), [1, 2, 3].map(start));
    await_duty(&shell, &mut node);
    for folder in ["fast", "net/node0/data"] {
        node.stop(Signal::KILL);
        let inode = fs::metadata(shell.path(folder)).unwrap().ino();
        shell.variables.push(("BAD_FOLDER", inode.to_string()));
        node = start_with(&mut shell, include_str!("bad_sectors.c"), HOME, "");
        await_duty(&shell, &mut node);
        assert!(shell.path(&format!("{folder}.damaged1")).exists(), "{folder} was not kept");
        assert_eq!(link.is_symlink(), folder == "fast");
    }
}

#[test]
fn a_lost_folder_behind_a_link_ends_no_start_after_a_crash() {
    let shell = Shell::with_testnet("");
    let link = shell.path(HOME).join("data/state");
    fs::rename(&link, shell.path("fast.damaged1")).unwrap();
    for ending in ["", "damaged1"] {
        let target = shell.path("fast").with_extension(ending);
        std::os::unix::fs::symlink(target, link.with_extension(ending)).unwrap();
    }
    let start = |node| shell.start_node(&format!("net/node{node}"), "");
    let (mut node, _peers) = (start(0), [1, 2, 3].map(start));
    await_duty(&shell, &mut node);
}

/// Without the right to write beside a folder, a node cannot tell its damage from an outage.
#[test]
fn a_start_during_an_outage_keeps_a_linked_disk_whose_root_is_not_the_nodes() {
    let mut shell = Shell::with_testnet("");
    assert_eq!(start_on_a_foreign_disk(&mut shell).wait().code(), Some(1));
    assert!(shell.path(HOME).join("data/state").is_symlink());
    shell.variables.clear();
    let start = |node| shell.start_node(&format!("net/node{node}"), "--fill off");
    let (mut node, _peers) = (start(0), [1, 2, 3].map(start));
    await_duty(&shell, &mut node);
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the damage ended the start")]
fn a_lost_folder_that_the_node_may_not_renew_ends_no_start() {
    let mut shell = Shell::with_testnet("");
    let mut node = start_on_a_foreign_disk(&mut shell);
    let _peers = [1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    await_duty(&shell, &mut node);
}

/// The state is in a folder that cannot be listed, inside one that the node may not change.
fn start_on_a_foreign_disk(shell: &mut Shell) -> Running {
    let (link, target) = (shell.path(HOME).join("data/state"), shell.path("foreign/state"));
    fs::create_dir(shell.path("foreign")).unwrap();
    fs::rename(&link, &target).unwrap();
    std::os::unix::fs::symlink(target, &link).unwrap();
    shell.variables.push(("BAD_FOLDER", fs::metadata(&link).unwrap().ino().to_string()));
    let no_right = "int access(const char *path, int mode) { return errno = EACCES, -1; }";
    start_with(shell, &[include_str!("bad_sectors.c"), no_right].concat(), HOME, "")
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the damage ended the start")]
fn a_lost_folder_that_cannot_be_renamed_ends_no_start() {
    let mut shell = Shell::with_testnet("");
    let inode = fs::metadata(shell.path(HOME).join("data/state")).unwrap().ino();
    shell.variables.extend([("BAD_FOLDER", inode.to_string()), ("MOUNT_POINT", "yes".into())]);
    let mut node = start_with(&mut shell, include_str!("bad_sectors.c"), HOME, "");
    let _peers = [1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    await_duty(&shell, &mut node);
}

#[test]
fn the_mark_of_a_safety_violation_outlasts_a_lost_folder() {
    for folder in ["data", "data/chain"] {
        let mut shell = Shell::with_testnet("");
        let home = shell.path(HOME);
        fs::create_dir_all(home.join("data/chain")).unwrap();
        shell.write(&format!("{HOME}/data/chain/safety-violation-14-{}", "ab".repeat(32)), "");
        assert_eq!(shell.start_node(HOME, "").wait().code(), Some(3));
        shell
            .variables
            .push(("BAD_FOLDER", home.join(folder).metadata().unwrap().ino().to_string()));
        let mut node = start_with(&mut shell, include_str!("bad_sectors.c"), HOME, "");
        eventually(|| {
            assert!(!shell.read("net/node0.log").contains("started"), "the mark is forgotten");
            !node.is_running()
        });
        assert_eq!(node.wait().code(), Some(3));
        assert!(home.join(format!("{folder}.damaged1")).exists());
    }
}

#[test]
fn the_mark_of_a_safety_violation_outlasts_a_missing_folder_of_blocks_but_no_wipe() {
    for (folder, stays) in [("data/chain", true), ("data", false)] {
        let shell = Shell::with_testnet("--copy-state");
        fs::create_dir_all(shell.path(HOME).join("data/chain")).unwrap();
        shell.write(&format!("{HOME}/data/chain/safety-violation-14-{}", "ab".repeat(32)), "");
        assert_eq!(shell.start_node(HOME, "").wait().code(), Some(3));
        fs::remove_dir_all(shell.path(HOME).join(folder)).unwrap();
        let mut node = shell.start_node(HOME, "");
        eventually(|| shell.read("net/node0.log").contains("started") || !node.is_running());
        assert_eq!(node.is_running(), !stays, "without {folder}");
        assert!(!stays || node.wait().code() == Some(3));
    }
}

#[test]
fn the_mark_of_a_safety_violation_outlasts_its_blocks_beside_a_reset_or_an_empty_subfolder() {
    for steps in [["lose", "voted"], ["lose", "reset"], ["reset", "lose"]] {
        let shell = Shell::with_testnet("--copy-state");
        let chain = shell.path(HOME).join("data/chain");
        fs::create_dir_all(&chain).unwrap();
        shell.write(&format!("{HOME}/data/chain/safety-violation-14-{}", "ab".repeat(32)), "");
        assert_eq!(shell.start_node(HOME, "").wait().code(), Some(3));
        for step in steps {
            match step {
                "lose" => fs::remove_dir_all(&chain).unwrap(),
                "voted" => fs::create_dir_all(chain.join("voted")).unwrap(),
                _ => _ = shell.ok(&format!("db reset --force --home {HOME}")),
            }
        }
        let mut node = shell.start_node(HOME, "");
        eventually(|| shell.read("net/node0.log").contains("started") || !node.is_running());
        assert!(!node.is_running() && node.wait().code() == Some(3), "{steps:?}");
    }
}

#[test]
fn a_node_starts_once_the_mark_beside_its_blocks_is_deleted() {
    let shell = Shell::with_testnet("--copy-state");
    let nodes = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status(HOME, |it| it["height"].as_u64() > Some(1));
    drop(nodes);
    let mark = format!("{HOME}/data/chain/safety-violation-1-{}", "ab".repeat(32));
    shell.write(&mark, "");
    assert_eq!(shell.start_node(HOME, "").wait().code(), Some(3));
    fs::remove_file(shell.path(&mark)).unwrap();
    shell.ok(&format!("db reset --force --home {HOME}"));
    let mut node = shell.start_node(HOME, "");
    eventually(|| shell.read("net/node0.log").contains("started") || !node.is_running());
    assert!(node.is_running());
}

/// The chain's genesis has expired and its set has changed, so the node needs all that it has saved.
fn damage_every_kind(damage: Damage) {
    let mut shell =
        Shell::with_testnet("--followers 1 --epoch-blocks 8 --trusting-period 1h --founded 1000");
    let start = |node| shell.start_node(&format!("net/node{node}"), "--accept-expired");
    let (mut node, _peers) = (start(0), [1, 2, 3, 4].map(start));
    let _load = Load::start(&shell, 1, 20);
    shell.await_status(HOME, |status| status["height"].as_u64() > Some(0));
    eventually(|| shell.path(HOME).join("data/chain/checkpoint.json").exists());
    shell.write("new.json", shell.ok("validator candidate --home net/node4"));
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator add new.json --home {HOME} {keys} --force --accept-expired"));
    let data = shell.path(HOME).join("data");
    shell.await_status("net/node4", |status| status["role"] == "validator");
    await_duty(&shell, &mut node);

    // Each start has one damaged file in each folder of `data/`, which saves most of the starts.
    let mut tried = Vec::new();
    for round in 0.. {
        node.stop(Signal::KILL);
        let mut chosen = BTreeMap::new();
        for (kind, path) in kinds(&data) {
            let folder = kind.split_once('/').map_or("", |(folder, _)| folder).to_owned();
            let place = PLACES.into_iter().find(|place| !tried.contains(&(kind.clone(), *place)));
            chosen.extend(place.map(|place| (folder, (kind, place, path))));
        }
        if chosen.is_empty() && round > 20 {
            break;
        }
        let (mut sectors, mut damaged) = (String::new(), Vec::new());
        for (kind, place, path) in chosen.into_values() {
            // It is kept open, so that no other file gets its inode.
            let file = File::options().read(true).write(true).open(&path).unwrap();
            let about = file.metadata().unwrap();
            let offset = (about.len() - 1) * place / 2;
            println!("byte {offset} of {} in {}", about.len(), path.display());
            match damage {
                Damage::FlippedBit => flip(&file, offset),
                Damage::BadSector => {
                    sectors += &format!("{}:{} ", about.ino(), offset - offset % SECTOR);
                }
            }
            if damage == Damage::BadSector && about.len() <= SECTOR {
                tried.extend(PLACES.map(|place| (kind.clone(), place)));
            }
            tried.push((kind, place));
            damaged.push((fs::read(&path).unwrap(), path, file, offset));
        }
        shell.variables.push(("BAD_SECTORS", sectors));
        node = start_with(&mut shell, include_str!("bad_sectors.c"), HOME, "");
        await_duty(&shell, &mut node);
        // The index of transfers writes its first file after a minute.
        if round == 20 {
            eventually(|| kinds(&data).keys().any(|kind| kind.starts_with("index")));
        }
        // Damage that is still there would add to that of the next start.
        node.signal(Signal::STOP);
        for (bytes, path, file, offset) in damaged {
            if damage == Damage::FlippedBit && fs::read(path).is_ok_and(|now| now == bytes) {
                flip(&file, offset);
            }
        }
    }
    for folder in ["identity", "chain/", "consensus/", "index/", "state/"] {
        assert!(tried.iter().any(|(kind, _)| kind.starts_with(folder)), "{tried:?}");
    }
}

/// Waits until the node answers from a whole state and has signed a vote, as the margin shows.
fn await_duty(shell: &Shell, node: &mut Running) {
    eventually(|| {
        assert!(node.is_running(), "the damage ended the start");
        let output = shell.output(&format!("status --json --home {HOME}"));
        let status = serde_json::from_slice(&output.stdout).unwrap_or(serde_json::Value::Null);
        ["voting", "ready", "complete"].iter().all(|it| status[it] == true)
            && status["quorum_margin"] == 1
    });
}

fn flip(file: &File, offset: u64) {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

/// One file of each kind that is not empty: the last by name. A kind is a path without its numbers.
fn kinds(data: &Path) -> BTreeMap<String, PathBuf> {
    let (mut files, mut folders) = (Vec::new(), vec![data.to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()) {
            match fs::metadata(&path) {
                // The node never reads what it has set aside.
                Ok(about) if about.is_dir() && !path.ends_with("damaged") => folders.push(path),
                Ok(about) if about.is_file() && about.len() > 0 => files.push(path),
                _ => {}
            }
        }
    }
    files.sort();
    let kind = |path: &Path| {
        let name = path.strip_prefix(data).unwrap().to_str().unwrap();
        let words = name.split_inclusive(['/', '-', '.', '_']);
        words.map(without_number).collect::<String>()
    };
    files.into_iter().map(|path| (kind(&path), path)).collect()
}

/// `word` may end with a separator, which stays.
fn without_number(word: &str) -> &str {
    let rest = word.trim_start_matches(|it: char| it.is_ascii_hexdigit());
    if rest.starts_with(char::is_alphabetic) { word } else { rest }
}
