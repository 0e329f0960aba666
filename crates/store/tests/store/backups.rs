//! Backups of a store that goes on merging and deleting, by runs that are cut short.

use kestrel_store::Backup;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const ACCOUNTS: u64 = 8000;
/// More pieces than one step takes.
const TINY: Config = Config { file_bytes: 4 << 10, ..SMALL };

fn all_files(backup: &Path) -> Vec<PathBuf> {
    let list = |dir| fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
    let mut all = Vec::from_iter(list(backup.to_owned()).flat_map(list));
    all.sort();
    all
}

/// Reads the folder as a restore does.
fn has_every_account(backup: &Path, height: u64, roots: &[Hash]) -> bool {
    let pieces = Backup::open(backup).unwrap().pieces().into_iter();
    let read = |piece: kestrel_store::Piece| {
        let is_true = |it: &Fragment| it.hash() == roots[piece.height() as usize];
        piece.read(Position::ROOT).filter(is_true)
    };
    let fragments = Vec::from_iter(pieces.filter(|it| it.height() <= height).filter_map(read));
    let keys = fragments.iter().flat_map(|it| it.leaves()).map(|leaf| leaf.key);
    std::collections::BTreeSet::from_iter(keys).len() as u64 == ACCOUNTS
}

#[test]
fn no_run_takes_what_the_folder_had_and_the_folder_stays_small() {
    let (dir, rng) = (tempfile::tempdir().unwrap(), &mut ChaCha8Rng::seed_from_u64(1));
    let (source, folder) = (dir.path().join("state"), dir.path().join("pieces"));
    let mut store = Store::open(&source, TINY).unwrap();
    let mut roots = vec![store.load(genesis(ACCOUNTS)).unwrap().root()];
    let (mut promised, mut finished) = (None, 0);
    for round in 0..24 {
        // As after a wipe: the new store gives its files the same names.
        if round % 8 == 7 {
            let copy = loaded(ACCOUNTS);
            (1..roots.len()).for_each(|_| drop(commit(&copy, 60)));
            drop(store);
            fs::remove_dir_all(&source).unwrap();
            store = Store::open(&source, TINY).unwrap();
            let head = copy.head().unwrap();
            store.jump(head.height(), head.root()).unwrap();
            store.import(&[head.subtree(Position::ROOT, ALL).unwrap().unwrap()]).unwrap();
        }
        let (before, mut backup) = (all_files(&folder), Backup::open(&folder).unwrap());
        let (steps, prunes) = if round % 3 == 2 { (100, true) } else { (1, rng.random()) };
        for _ in 0..steps {
            roots.push(commit(&store, 60).root());
            store.seal_from(if rng.random() { u64::MAX } else { 0 });
            maintain(&store);
            let heights = 0..=roots.len() as u64 - 1;
            backup.add_some(&source, &heights, |at| Some(roots[at as usize])).unwrap();
            let is_whole = backup.whole_from(&heights).is_some();
            promised = is_whole.then_some(*heights.end()).or(promised);
            if prunes {
                backup.prune(promised).unwrap();
            }
            if is_whole {
                finished += 1;
                break;
            }
        }
        // A step that is killed, or meets a full disk, leaves any part of its files.
        if !prunes && backup.whole_from(&(0..=u64::MAX)).is_none() {
            for file in all_files(&folder).into_iter().filter(|it| !before.contains(it)) {
                let bytes = fs::read(&file).unwrap();
                let kept = rng.random_range(0..=3 * bytes.len()).min(bytes.len());
                fs::write(file, &bytes[..kept]).unwrap();
            }
        }
        assert!(promised.is_none_or(|it| has_every_account(&folder, it, &roots)), "{round}");
        let bytes: u64 = all_files(&folder).iter().map(|it| it.metadata().unwrap().len()).sum();
        assert!(bytes < 6 * store.stats().head_bytes, "{round}: {bytes}");
    }
    assert_eq!(finished, 8);
}
