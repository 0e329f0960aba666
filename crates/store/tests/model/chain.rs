//! A random chain of states, as full peers would hold it.

use std::rc::Rc;

use kestrel_trie::{Fragment, Hash, Key, Leaf, Position, Value};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::reference::{Reference, State, leaves};

pub struct Block {
    pub height: u64,
    pub root: Hash,
    pub state: State,
    pub full: Fragment,
    pub changes: Vec<Leaf>,
}

pub struct Chain {
    pub reference: Reference,
    /// The final blocks, by height.
    pub blocks: Vec<Rc<Block>>,
    /// Few, so that changes often bring back an earlier node. Some are not in the state yet.
    keys: Vec<Key>,
    hot: usize,
}

impl Chain {
    pub fn new(rng: &mut ChaCha8Rng) -> Self {
        let accounts = *[0, 1, 30, 70, 300, 1200, 1200, 2500].choose(rng).unwrap();
        let mut keys: Vec<Key> = Vec::new();
        for _ in 0..accounts + 150 {
            let mut key = Key(rng.random());
            // Crowds and long shared prefixes make deep pages out of few keys.
            if let Some(other) = keys.choose(rng).filter(|_| rng.random_bool(0.6)) {
                let shared = *[1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 9, 31].choose(rng).unwrap();
                key.0[..shared].copy_from_slice(&other.0[..shared]);
            }
            keys.push(key);
        }
        let state = keys[..accounts].iter().map(|key| (*key, value(rng))).collect();
        let hot = rng.random_range(1..keys.len() / 8);
        let mut chain = Self { reference: Reference::default(), blocks: Vec::new(), keys, hot };
        let genesis = chain.block(0, state, Vec::new());
        chain.blocks.push(genesis);
        chain
    }

    pub fn keys(&self, rng: &mut ChaCha8Rng, count: usize) -> Vec<Key> {
        let among = if rng.random() { self.hot } else { self.keys.len() };
        (0..count).map(|_| self.keys[rng.random_range(0..among)]).collect()
    }

    pub fn child(&mut self, rng: &mut ChaCha8Rng, parent: &Block) -> Rc<Block> {
        let count = *[0, 1, 2, 5, 20, 100].choose(rng).unwrap();
        let keys = self.keys(rng, count);
        let changes: Vec<_> = keys.into_iter().map(|key| Leaf { key, value: value(rng) }).collect();
        let mut state = parent.state.clone();
        state.extend(changes.iter().map(|leaf| (leaf.key, leaf.value)));
        self.block(parent.height + 1, state, changes)
    }

    /// The final block at `height`, which is made if the chain is shorter.
    pub fn at(&mut self, rng: &mut ChaCha8Rng, height: u64) -> Rc<Block> {
        while self.blocks.len() as u64 <= height {
            let tip = self.blocks.last().unwrap().clone();
            let next = self.child(rng, &tip);
            self.blocks.push(next);
        }
        self.blocks[height as usize].clone()
    }

    fn block(&mut self, height: u64, state: State, changes: Vec<Leaf>) -> Rc<Block> {
        let full = Fragment::from_leaves(Position::ROOT, &leaves(&state)).unwrap();
        Rc::new(Block { height, root: self.reference.root(&state), state, full, changes })
    }
}

fn value(rng: &mut ChaCha8Rng) -> Value {
    Value::new([&b""[..], b"one", &[7; 32]].choose(rng).unwrap()).unwrap()
}
