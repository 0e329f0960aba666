//! A map that remembers its latest entries in bounded memory.

use std::hash::Hash;

use foldhash::HashMap;

/// Keeps at least the last `generation` insertions, and at most twice as many.
///
/// Forgetting a whole generation at once needs no order among the entries, which would double
/// their size.
pub(crate) struct Recent<K, V> {
    young: HashMap<K, V>,
    old: HashMap<K, V>,
    generation: usize,
}

impl<K: Eq + Hash, V: Copy> Recent<K, V> {
    pub fn new(generation: usize) -> Self {
        Self { young: HashMap::default(), old: HashMap::default(), generation }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.young.get(key).or_else(|| self.old.get(key)).copied()
    }

    pub fn remove(&mut self, key: &K) {
        for map in [&mut self.young, &mut self.old].into_iter().filter(|it| !it.is_empty()) {
            map.remove(key);
        }
    }

    pub fn retain(&mut self, keep: impl Fn(V) -> bool) {
        self.young.retain(|_, value| keep(*value));
        self.old.retain(|_, value| keep(*value));
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.make_room();
        self.young.insert(key, value);
    }

    /// Inserts at the cost of one lookup. The value starts anew, unless it is of the young generation.
    pub fn young_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.make_room();
        self.young.entry(key).or_default()
    }

    fn make_room(&mut self) {
        if self.young.len() >= self.generation {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
    }
}
