//! A store on computed runs, beside one that really holds the same leaves.
#![expect(clippy::unwrap_used, reason = "a test's helpers may fail as its body does")]

use std::{fs, path::Path};

use kestrel_filler::{Filler, Recipe};
use kestrel_store::{Config, Limit, Store};
use kestrel_trie::{Key, Leaf, Lookup, Position, Value};

fn key(number: u32) -> Key {
    Key::of(&number.to_be_bytes())
}

/// How many files have this extension, and their bytes.
fn files(folder: &Path, extension: &str) -> (usize, u64) {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|it| it == extension));
    paths.fold((0, 0), |(count, bytes), path| (count + 1, bytes + path.metadata().unwrap().len()))
}

/// Returns all that the block's version gave.
fn apply(store: &Store, block: u32) -> impl PartialEq + std::fmt::Debug + use<> {
    let keys: Vec<Key> = (block * 150..block * 150 + 400).map(key).collect();
    let value = Value::new(&[2, block as u8]).unwrap();
    let changes: Vec<Leaf> = keys.iter().map(|&key| Leaf { key, value }).collect();
    let head = store.head().unwrap();
    let witness = head.prove(&keys).unwrap();
    let next = store.stage(&head, witness.clone().update(&changes).unwrap()).unwrap();
    store.finalize(&next).unwrap();
    while store.maintain().unwrap() {}
    let parts = (0..12).map(|depth| {
        let top = next.subtree(Position::of(&keys[depth], depth), Limit::Levels(5)).unwrap();
        let id = top.as_ref().unwrap().id();
        let sent = match next.export(id, 3000).unwrap() {
            Some(bytes) => kestrel_store::verify_export(&bytes, id, usize::MAX, usize::MAX),
            None => next.subtree(id.position, Limit::Leaves(3000)).unwrap(),
        };
        (sent.unwrap(), top)
    });
    (next.root(), witness, parts.collect::<Vec<_>>())
}

fn cannot_be_told_from_a_loaded_store(memory_bytes: u64) {
    let config = Config { retain: 2, memory_bytes, file_bytes: 32 << 10, ..Config::default() };
    let dir = tempfile::tempdir().unwrap();
    let [first, path, other] = ["first", "computed", "loaded"].map(|name| dir.path().join(name));
    let recipe = Recipe { seed: [7; 32], random: 50_000, value: Value::new(&[1]).unwrap() };
    let count =
        kestrel_filler::create(&first, recipe, (0..500).map(key).collect(), config).unwrap();
    assert!((49_500..51_500).contains(&count), "{count} leaves");
    kestrel_store::snapshot(&first, &path).unwrap();

    let open = || Store::open_on(Filler::open(&path).unwrap(), config).unwrap();
    let (mut computed, loaded) = (open(), Store::open(&other, config).unwrap());
    let head = computed.head().unwrap();
    let all = head.subtree(Position::ROOT, Limit::Leaves(usize::MAX)).unwrap().unwrap();
    assert_eq!(all.leaves().len() as u64, count);
    assert_eq!(all.get(&key(499)), Lookup::Present(recipe.value));
    assert_eq!(loaded.load(all.leaves().iter().copied()).unwrap().root(), head.root());
    assert!(computed.is_complete() && computed.check().unwrap().is_sound());
    assert_eq!(computed.stats().head_bytes, loaded.stats().head_bytes);
    let (runs, kept) = files(&path, "computed");
    assert!(files(&path, "run").0 == 0 && kept < files(&other, "run").1 / 4);
    drop(head);

    for block in 0..30 {
        assert_eq!(apply(&computed, block), apply(&loaded, block));
        if block % 10 == 5 {
            drop(computed);
            computed = open();
        }
    }
    assert!(files(&path, "run").0 > 0 && files(&path, "computed").0 < runs, "nothing was merged");
    assert!(computed.is_complete() && computed.check().unwrap().is_sound());
    assert_eq!(computed.stats().damaged_reads, 0);
    assert_eq!(files(&first, "computed"), (runs, kept));
}

#[test]
fn with_cells_smaller_than_a_bucket() {
    cannot_be_told_from_a_loaded_store(1 << 30);
}

#[test]
fn with_cells_of_several_buckets_as_at_real_size() {
    cannot_be_told_from_a_loaded_store(150_000);
}
