//! What comes off the disk: each decoder alone, and whole folders after damage.

use std::{env, fs, path::PathBuf};

use commonware_cryptography::Crc32;
use kestrel_chain::fuzzing as chain;
use kestrel_consensus::fuzzing as consensus;
use kestrel_store::{MemoryDisk, Store, fuzzing as store};
use kestrel_trie::Lookup;

use crate::{
    fixture::{self, CHAIN, STATE},
    target::{BYTES_PER_BYTE, Target},
};

type Files = Vec<(String, Vec<u8>)>;

/// Reading 15 cells or more takes one buffer of a fixed size, in which they are hashed.
const BATCH_BYTES: usize = 256 << 10;
/// One bit of a record's position makes a level of the tree in memory, with a range of its own.
const LEVEL_BYTES: usize = 2 << 10;
/// Two keys that share 255 bits are 66 bytes of a cell, and 513 nodes of its subtree. A node takes
/// 52 bytes at most, in lists that double, and so hold three times that while they grow.
const NODE_BYTES: usize = 3 * 52;

pub fn targets() -> Vec<Target> {
    vec![
        Target::stable("store_cell", vec![store::cell_of(&fixture::proof())], store::cell)
            .with_earned(|bytes| {
                let subtree = NODE_BYTES * store::nodes_of_cell(bytes).unwrap_or(0);
                subtree.saturating_sub(BYTES_PER_BYTE * bytes.len())
            }),
        Target::new("store_frame", vec![store::records_of(&STATE).unwrap()], |bytes| {
            store::records(bytes).is_some()
        })
        .with_earned(|bytes| store::levels(bytes).map_or(0, to_read_a_tree)),
        Target::new("store_run", vec![store::run_of(&STATE).unwrap()], |bytes| {
            store::run(bytes).is_some()
        })
        .with_earned(|bytes| store::levels_of_run(bytes).map_or(0, to_read_a_tree)),
        Target::new("store_seal", vec![store::seal_of(&STATE).unwrap()], |bytes| {
            store::seal(bytes).is_some()
        })
        .with_earned(|bytes| 2 * BATCH_BYTES + 8 * NODE_BYTES * bytes.len()),
        Target::new("store_paths", vec![store::paths_of(&fixture::proof())], |bytes| {
            store::paths(bytes).is_some()
        })
        .with_earned(|bytes| BATCH_BYTES + 4 * NODE_BYTES * bytes.len()),
        damaged_store(),
        damaged_archive(),
        Target::canonical("vote_record", consensus::vote_records(), consensus::vote_record),
        damaged_vote_log(),
        damaged_view_files(),
    ]
}

fn to_read_a_tree(levels: usize) -> usize {
    BATCH_BYTES + levels * LEVEL_BYTES
}

/// Every four bytes are one harm: which file, where in it, and the bits to flip or 0 to cut there.
fn damage(mut files: Files, harms: &[u8]) -> Files {
    for &[file, high, low, bits] in harms.as_chunks().0 {
        let file = usize::from(file) % files.len();
        let (bytes, place) = (&mut files[file].1, usize::from(u16::from_be_bytes([high, low])));
        match (place.checked_rem(bytes.len()), bits) {
            (Some(place), 0) => bytes.truncate(place),
            (Some(place), _) => bytes[place] ^= bits,
            (None, _) => {}
        }
    }
    files
}

/// It refuses to open, or each answer is right or missing.
fn damaged_store() -> Target {
    let disk = MemoryDisk::new();
    fixture::store(disk.clone()).flush().unwrap();
    let (intact, keys) = (store::files(&disk).unwrap(), fixture::keys());
    Target::new("store_damage", vec![Vec::new(), vec![1, 0, 9, 0x80]], move |harms| {
        let disk = store::disk(&damage(intact.clone(), harms)).unwrap();
        let Ok(store) = Store::open_on(disk, fixture::STORE) else { return false };
        let Some(head) = store.head() else { return false };
        assert_eq!(head.root(), STATE.hash());
        let proof = head.prove(&keys).unwrap();
        for key in &keys {
            assert!([STATE.get(key), Lookup::Missing].contains(&proof.get(key)));
        }
        true
    })
    .with_slack(1 << 20)
}

/// All that it still yields is what was written.
fn damaged_archive() -> Target {
    let folder = PathBuf::from(env::var_os("SCRATCH").expect("SCRATCH names a folder"));
    chain::write_archive(&folder, &CHAIN.tips).unwrap();
    let written = chain::read_archive(&folder, &[1, 2, 3]).unwrap();
    let read = |entry: fs::DirEntry| (entry.file_name().into_string().unwrap(), entry.path());
    let files = fs::read_dir(&folder).unwrap().flatten().map(read);
    let mut intact: Files = files.map(|(name, path)| (name, fs::read(path).unwrap())).collect();
    intact.sort();

    let seeds = vec![Vec::new(), vec![0, 0, 26, 1], vec![2, 0, 9, 0x80]];
    Target::new("chain_damage", seeds, move |harms| {
        for (name, bytes) in damage(intact.clone(), harms) {
            fs::write(folder.join(name), bytes).unwrap();
        }
        let found = chain::read_archive(&folder, &[1, 2, 3]).unwrap();
        assert!(found.iter().all(|item| written.contains(item)));
        true
    })
    // A slot's length is believed up to the end of its file.
    .with_slack(4 << 20)
}

/// One intact file gives every record. Otherwise each that is missing is admitted.
fn damaged_vote_log() -> Target {
    let (disk, written) = (MemoryDisk::new(), [vec![0; 9], vec![1; 4001], vec![2; 500]]);
    consensus::write_vote_log(&disk, &written).unwrap();
    let intact = store::files(&disk).unwrap();

    let seeds = vec![Vec::new(), vec![0, 16, 9, 1, 1, 16, 20, 1], vec![0, 50, 0, 0, 1, 0, 5, 8]];
    Target::new("vote_damage", seeds, move |harms| {
        let files = damage(intact.clone(), harms);
        let found = consensus::read_vote_log(&store::disk(&files).unwrap()).unwrap();
        if files.iter().any(|it| !it.1.is_empty() && intact.contains(it)) {
            assert!(found.iter().map(Option::as_deref).eq(written.iter().map(|it| Some(&it[..]))));
        }
        let (mut next, mut is_admitted) = (0, false);
        for record in found {
            if let Some(record) = &record {
                let place = written.iter().position(|it| it == record).expect("it was written");
                assert!(place == next || (place > next && is_admitted));
                next = place + 1;
            }
            is_admitted = record.is_none();
        }
        assert!(next == written.len() || is_admitted);
        true
    })
    .with_slack(1 << 20)
}

/// The two files of a view in data format 2. The input is one harm, and what two writes put in a page.
/// The second write is read whole, or a loss is admitted.
fn damaged_view_files() -> Target {
    const PAGE: usize = 4096;
    const SLOT: usize = 6;
    let folder = PathBuf::from(env::var_os("SCRATCH").expect("SCRATCH names a folder"));
    let seed = vec![0, 16, 2, 1, 4, 0, 1, 2, 9, 4, 5, 1, 2, 9];
    Target::new("view_files_damage", vec![seed], move |bytes| {
        let Some((harm, contents)) = bytes.split_at_checked(4) else { return false };
        if !(2..=PAGE - 2 * SLOT).contains(&contents.len()) {
            return false;
        }
        let mut page = contents.to_vec();
        page.resize(PAGE - 2 * SLOT, 0);
        for length in [contents.len() / 2, contents.len()] {
            page.extend((length as u16).to_be_bytes());
            page.extend(Crc32::checksum(&contents[..length]).to_be_bytes());
        }
        let read = |files: Files| {
            for (name, bytes) in files {
                fs::create_dir_all(folder.join(&name)).unwrap();
                fs::write(folder.join(name).join("2"), bytes).unwrap();
            }
            consensus::read_view_files(&folder).unwrap()
        };
        let own = [b"CWIK", &[0; PAGE - 4][..], &page].concat();
        let intact = vec![("votes-1".into(), own), ("copy-of-votes-1".into(), page.clone())];
        if read(intact.clone()).is_none() {
            return false;
        }
        if let Some(views) = read(damage(intact, harm)) {
            assert!(views[0].starts_with(contents) && views[0].ends_with(&page[PAGE - SLOT..]));
        }
        true
    })
    .with_slack(1 << 20)
}
