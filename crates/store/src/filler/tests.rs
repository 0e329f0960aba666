use kestrel_trie::{Key, Leaf, Lookup, Value};

use super::*;
use crate::{Config, Store};

fn key(number: u32) -> Key {
    Key::of(&number.to_be_bytes())
}

/// Block after block, it gives what a store that really holds every leaf gives.
#[test]
fn a_store_with_filler_cannot_be_told_from_a_full_one() {
    let (one, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (path, value) = (one.path().join(Filler::NAME), Value::new(&[1]).unwrap());
    let recipe = Recipe { seed: [7; 32], random: 50_000, real: 500, value };
    let count = Filler::create(&path, recipe, (0..500).map(key).collect()).unwrap();
    assert!((49_500..51_500).contains(&count), "{count} leaves");

    let stores = [&one, &other].map(|dir| Store::open(dir.path(), Config::default()).unwrap());
    let head = stores[0].jump(0, Filler::open(&path).unwrap().root().unwrap()).unwrap();
    let all = head.subtree(Position::ROOT, Limit::Leaves(usize::MAX)).unwrap().unwrap();
    assert_eq!((all.leaves().len() as u64, all.get(&key(499))), (count, Lookup::Present(value)));
    assert_eq!(stores[1].load(all.leaves().iter().copied()).unwrap().root(), head.root());
    assert!(stores[0].is_complete());

    for block in 0..5 {
        let keys: Vec<Key> = (block * 150..block * 150 + 400).map(key).collect();
        let value = Value::new(&[2, block as u8]).unwrap();
        let changes: Vec<Leaf> = keys.iter().map(|&key| Leaf { key, value }).collect();
        let [computed, stored] = stores.each_ref().map(|store| {
            let head = store.head().unwrap();
            assert!(head.holes(&keys).unwrap().is_empty());
            let witness = head.prove(&keys).unwrap();
            let next = store.stage(&head, witness.clone().update(&changes).unwrap()).unwrap();
            store.finalize(&next).unwrap();
            let mut seen = vec![Some(witness)];
            for position in (3..20).map(|depth| Position::of(&key(depth as u32 * 50), depth)) {
                seen.push(next.subtree(position, Limit::Leaves(usize::MAX)).unwrap());
                seen.push(next.subtree(position, Limit::Levels(5)).unwrap());
            }
            seen
        });
        assert_eq!(computed, stored);
    }

    let head = stores[0].head().unwrap();
    let chunk = head.subtree(Position::ROOT, Limit::Leaves(1000)).unwrap().unwrap();
    assert!((500..2000).contains(&chunk.leaves().len()), "{chunk:?}");
}
