//! No damaged byte and no bad sector under `data/` keeps a validator from coming back.
//!
//! The files are found by walking a real home, so a new kind of file is tried without a word here.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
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
        ("consensus/recent-cache-metadata", "consensus/lost-recent-cache-metadata.damaged1"),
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

/// All three that run are needed, and would wait for ever if each had to say that its disk is blank.
#[test]
fn a_folder_of_votes_that_cannot_be_listed_costs_no_vote() {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let homes = [0, 1, 2].map(|node| format!("net/node{node}"));
    let mut nodes = homes.each_ref().map(|home| shell.start_node(home, ""));
    let mut height = 1;
    for folder in ["votes-0", "copy-of-votes-0"] {
        for home in &homes {
            shell.await_status(home, |status| status["height"].as_u64() > Some(height));
        }
        height = shell.get(0, "/v1/status").1["height"].as_u64().unwrap() + 2;
        for node in nodes {
            node.stop(Signal::KILL);
        }
        nodes = homes.each_ref().map(|home| {
            let consensus = shell.path(home).join("data/consensus");
            let inode = fs::metadata(consensus.join(folder)).unwrap().ino();
            shell.variables.push(("BAD_FOLDER", inode.to_string()));
            let node = start_with(&mut shell, include_str!("bad_sectors.c"), home, "");
            let aside = consensus.join(format!("lost-{folder}.damaged1"));
            let all = consensus.with_extension("damaged1");
            eventually(|| aside.exists() || all.exists());
            assert!(!all.exists(), "sound votes were given up");
            node
        });
    }
    shell.await_status(HOME, |status| status["height"].as_u64() > Some(height));
}

/// All three that run are needed here too.
#[test]
fn a_file_of_consensus_that_cannot_be_opened_costs_no_vote() {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let homes = [0, 1, 2].map(|node| format!("net/node{node}"));
    let mut nodes = homes.each_ref().map(|home| shell.start_node(home, ""));
    let mut height = 1;
    for folder in ["votes-0", "copy-of-votes-0", "marks", "recent-cache-cache-0-verified-key"] {
        for home in &homes {
            shell.await_status(home, |status| status["height"].as_u64() > Some(height));
        }
        height = shell.get(0, "/v1/status").1["height"].as_u64().unwrap() + 2;
        for node in nodes {
            node.stop(Signal::KILL);
        }
        nodes = homes.each_ref().map(|home| {
            let consensus = shell.path(home).join("data/consensus");
            let files = fs::read_dir(consensus.join(folder)).unwrap().map(|it| it.unwrap().path());
            let inode = fs::metadata(files.min().unwrap()).unwrap().ino();
            shell.variables.push(("BAD_INODE", inode.to_string()));
            let mut node = start_with(&mut shell, include_str!("bad_sectors.c"), home, "");
            eventually(|| {
                assert!(node.is_running(), "the damage ended the start");
                consensus.join(format!("lost-{folder}.damaged1")).exists()
            });
            node
        });
    }
    shell.await_status(HOME, |status| status["height"].as_u64() > Some(height));
    for home in &homes {
        assert!(!shell.read(&format!("{home}.log")).contains("votes may be lost"));
    }
}

#[test]
fn votes_whose_inodes_are_all_unreadable_for_a_while_are_kept() {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let [node, _others @ ..] = [0, 1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    node.stop(Signal::KILL);

    let consensus = shell.path("net/node0/data/consensus");
    let files = ["votes-0", "copy-of-votes-0"].map(|it| fs::read_dir(consensus.join(it)).unwrap());
    let inodes = files.into_iter().flatten().map(|it| it.unwrap().metadata().unwrap().ino());
    shell.variables.push(("BAD_INODE", Vec::from_iter(inodes.map(|it| it.to_string())).join(" ")));
    let mut node = start_with(&mut shell, include_str!("bad_sectors.c"), "net/node0", "");
    let is_given_up = || consensus.join("lost-votes-0.damaged1").exists();
    eventually(|| !node.is_running() || is_given_up());
    assert!(!is_given_up(), "sound votes were given up");

    let height = shell.get(1, "/v1/status").1["height"].as_u64().unwrap();
    let _node = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(height + 2));
}

#[test]
fn votes_that_are_all_unreadable_for_a_while_are_kept() {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let [node, _others @ ..] = [0, 1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status(HOME, |status| status["height"].as_u64() > Some(1));
    node.stop(Signal::KILL);

    let consensus = shell.path(HOME).join("data/consensus");
    let mut sectors = String::new();
    for folder in ["votes-0", "copy-of-votes-0"].map(|it| consensus.join(it)) {
        // Wherever the kill came, one view is then above the tip.
        fs::write(folder.join("00000000000000ff"), [0; 8192]).unwrap();
        for file in fs::read_dir(folder).unwrap() {
            sectors += &format!("{}:0 ", file.unwrap().metadata().unwrap().ino());
        }
    }
    shell.variables.push(("BAD_SECTORS", sectors));
    let mut node = start_with(&mut shell, include_str!("bad_sectors.c"), HOME, "");
    eventually(|| !node.is_running() || consensus.join("damaged").exists());
    assert!(!consensus.join("damaged").exists(), "sound votes were given up");

    for folder in ["votes-0", "copy-of-votes-0"] {
        fs::remove_file(consensus.join(folder).join("00000000000000ff")).unwrap();
    }
    shell.variables.push(("BAD_SECTORS", String::new()));
    let height = shell.get(1, "/v1/status").1["height"].as_u64().unwrap();
    let _node = shell.start_node(HOME, "");
    shell.await_status(HOME, |status| status["height"].as_u64() > Some(height + 2));
    assert!(!consensus.join("unreadable-since").exists());
}

#[test]
fn votes_that_are_all_unreadable_for_an_hour_are_kept() {
    takes_votes_back("BAD_SECTORS", ":0", true);
}

#[test]
fn votes_whose_inodes_are_all_unreadable_for_an_hour_are_kept() {
    takes_votes_back("BAD_INODE", "", true);
}

#[test]
fn the_votes_of_one_view_that_are_unreadable_for_a_while_are_kept() {
    takes_votes_back("BAD_SECTORS", ":0", false);
}

/// Two of the three validators that run give up their newest votes, so no block comes unless they take them
/// back. Nobody restarts them.
fn takes_votes_back(variable: &'static str, offset: &str, are_all_unreadable: bool) {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let homes = [0, 1, 2].map(|node| format!("net/node{node}"));
    let [first, second, third] = homes.each_ref().map(|home| shell.start_node(home, ""));
    for home in &homes {
        shell.await_status(home, |status| status["height"].as_u64() > Some(1));
    }
    third.stop(Signal::KILL);
    let folders = [0, 1].map(|node| shell.path(&homes[node]).join("data/consensus"));
    let files = |folder: PathBuf| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    // A view in which one of the three has signed a `nullify` stays above the tip.
    let has_timed_out = |consensus: &PathBuf| {
        ["votes-0", "copy-of-votes-0"].into_iter().all(|folder| {
            let newest = files(consensus.join(folder)).max().unwrap();
            let view = u64::from_str_radix(newest.file_name().unwrap().to_str().unwrap(), 16);
            // Its kind, its epoch and the first byte of its view.
            let record = view.map(|it| [3, 0, it as u8 | u8::from(it >= 0x80) << 7]).unwrap();
            fs::read(newest).unwrap().windows(3).any(|it| it == record)
        })
    };
    eventually(|| {
        [&first, &second].iter().for_each(|node| node.signal(Signal::STOP));
        folders.iter().all(has_timed_out) || {
            [&first, &second].iter().for_each(|node| node.signal(Signal::CONT));
            false
        }
    });
    for node in [first, second] {
        node.stop(Signal::KILL);
    }

    // The third stays down for now, or the second to recover might vote before it has tried its files.
    let mut nodes = Vec::new();
    for (home, consensus) in homes.iter().zip(&folders) {
        let mut bad = String::new();
        let newest = files(consensus.join("copy-of-votes-0")).max().unwrap();
        for file in ["votes-0", "copy-of-votes-0"].iter().flat_map(|it| files(consensus.join(it))) {
            if are_all_unreadable || file.file_name() == newest.file_name() {
                bad += &format!(" {}{offset}", fs::metadata(file).unwrap().ino());
            }
        }
        if are_all_unreadable {
            let since = SystemTime::now() - Duration::from_secs(3600);
            File::create(consensus.join("unreadable-since")).unwrap().set_modified(since).unwrap();
        }
        shell.variables.push((variable, bad));
        nodes.push(start_with(&mut shell, include_str!("bad_sectors.c"), home, ""));
        eventually(|| shell.read(&format!("{home}.log")).contains("votes may be lost"));
    }

    shell.write("recovered", "");
    for home in &homes[..2] {
        eventually(|| shell.read(&format!("{home}.log")).contains("took back the votes"));
    }
    shell.await_status(HOME, |_| true);
    let height = shell.get(0, "/v1/status").1["height"].as_u64().unwrap();
    let _third = shell.start_node(&homes[2], "");
    shell.await_status(HOME, |status| status["height"].as_u64() > Some(height + 2));
}

#[test]
fn a_bad_sector_in_the_store_of_blocks_costs_no_vote() {
    keeps_sound_votes(Damage::BadSector, "recent-cache-cache-0-verified-key");
}

#[test]
fn a_ruined_store_of_blocks_costs_no_vote() {
    keeps_sound_votes(Damage::FlippedBit, "recent-cache-cache-0-verified-key");
}

#[test]
fn a_bad_sector_in_one_views_votes_costs_no_other_views() {
    keeps_sound_votes(Damage::BadSector, "votes-0");
}

#[test]
fn a_flipped_bit_in_one_views_votes_costs_no_other_views() {
    keeps_sound_votes(Damage::FlippedBit, "votes-0");
}

/// Damages the first file in `folder` on each of the three validators that run, after all were killed.
fn keeps_sound_votes(damage: Damage, folder: &str) {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let homes = [0, 1, 2].map(|node| format!("net/node{node}"));
    let nodes = homes.each_ref().map(|home| shell.start_node(home, ""));
    for home in &homes {
        shell.await_status(home, |status| status["height"].as_u64() > Some(1));
    }
    let height = shell.get(0, "/v1/status").1["height"].as_u64().unwrap();
    nodes.iter().for_each(|node| node.signal(Signal::STOP));
    for node in nodes {
        node.stop(Signal::KILL);
    }

    let files = |folder: PathBuf| {
        let mut files = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
        files.sort();
        files
    };
    let (mut nodes, mut held) = (Vec::new(), Vec::new());
    for home in &homes {
        let consensus = shell.path(home).join("data/consensus");
        let mut files = files(consensus.join(folder)).into_iter();
        let path = files.find(|path| fs::metadata(path).unwrap().len() > 4096).unwrap();
        // It is kept open, so that no other file gets its inode.
        let file = File::options().read(true).write(true).open(&path).unwrap();
        let about = file.metadata().unwrap();
        let mut sectors = String::new();
        match damage {
            Damage::FlippedBit => flip(&file, 0),
            Damage::BadSector => sectors = format!("{}:{}", about.ino(), about.len() - 1),
        }
        held.push(file);
        shell.variables.push(("BAD_SECTORS", sectors));
        nodes.push(start_with(&mut shell, include_str!("bad_sectors.c"), home, ""));
        eventually(|| shell.read(&format!("{home}.log")).contains("consensus files aside"));
        assert!(!consensus.join("damaged/votes-0").exists(), "sound votes were given up");
    }
    shell.await_status(HOME, |status| status["height"].as_u64() > Some(height + 4));
    for home in &homes {
        assert!(!shell.read(&format!("{home}.log")).contains("panicked"), "the engine panicked");
    }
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
