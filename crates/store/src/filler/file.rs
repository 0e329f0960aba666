//! What the first state is, and the file that saves hashing all of it again.
//!
//! The trie is cut at one depth into *cells* of 16 to 32 leaves on average. A cell has the real
//! keys that fall in it, and a Poisson number of random ones, so that the trie has the shape that
//! so many hashed addresses would give. The file holds the recipe, the real keys, and the hashes
//! of the cells and of every third level above them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Buf;
use kestrel_trie::{Fragment, Hash, Key, Leaf, Position, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::layout::index;

/// Levels from one stored row of hashes to the next.
const STRIDE: usize = 3;
/// Saves a search of all the real keys for each cell.
const INDEX_DEPTH: usize = 20;
const HEADER_BYTES: u64 = 32 + 8 + 8 + 1 + 32;

/// All that a [`Filler`] follows from, but for the real keys themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipe {
    /// Gives the random keys. It must differ whenever the real keys do.
    pub seed: [u8; 32],
    /// How many random keys to expect: at most 2^36.
    pub random: u64,
    /// How many real keys are among them.
    pub real: u64,
    /// What every leaf holds.
    pub value: Value,
}

impl Recipe {
    fn encode(&self) -> Vec<u8> {
        let (value, counts) =
            (self.value.as_bytes(), [self.random, self.real].map(u64::to_le_bytes));
        let mut bytes = [&self.seed, counts.as_flattened(), &[value.len() as u8], value].concat();
        bytes.resize(HEADER_BYTES as usize, 0);
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let seed = bytes.split_off(..32)?.try_into().ok()?;
        let (random, real) = (bytes.try_get_u64_le().ok()?, bytes.try_get_u64_le().ok()?);
        let length = usize::from(bytes.try_get_u8().ok()?);
        Some(Self { seed, random, real, value: Value::new(bytes.get(..length)?)? })
    }
}

/// A trie of mostly random leaves, any part of which can be computed when it is needed.
pub struct Filler {
    recipe: Recipe,
    /// Sorted.
    real: Vec<Key>,
    /// Where the real keys of each position at [`INDEX_DEPTH`] begin, and then where all end.
    starts: Vec<u32>,
    file: File,
}

impl Filler {
    /// A store uses the filler that has this name in its folder.
    pub const NAME: &str = "filler";

    /// Hashes the whole trie, on all cores, and returns how many leaves it has.
    ///
    /// The file takes under 3 bytes for each of them, and 32 for each real key.
    pub fn create(path: &Path, recipe: Recipe, mut real: Vec<Key>) -> io::Result<u64> {
        assert_eq!(recipe.real, real.len() as u64, "the recipe counts the real keys");
        real.par_sort_unstable();
        let unfinished = path.with_extension("unfinished");
        let filler = Self::new(recipe, real, File::create(&unfinished)?);
        let keys: Vec<[u8; 32]> = filler.real.iter().map(|key| key.0).collect();
        filler.file.write_all_at(&recipe.encode(), 0)?;
        filler.file.write_all_at(keys.as_flattened(), HEADER_BYTES)?;

        let depth = filler.cell_depth();
        let mut row = vec![[0; 32]; 1 << depth];
        let hash_cell = |(index, hash): (usize, &mut [u8; 32])| {
            let mut path = Key([0; 32]);
            path.0[..8].copy_from_slice(&((index as u64) << (64 - depth)).to_be_bytes());
            let cell = filler.cell(Position::of(&path, depth));
            *hash = cell.hash().0;
            cell.leaves().len() as u64
        };
        let leaves = row.par_iter_mut().enumerate().map(hash_cell).sum();
        for depth in filler.depths() {
            filler.file.write_all_at(row.as_flattened(), filler.offset(depth))?;
            let groups = row.as_chunks::<{ 1 << STRIDE }>().0;
            row = groups.par_iter().map(|group| top(&group.map(Hash)).0).collect();
        }
        fs::rename(unfinished, path).map(|()| leaves)
    }

    /// Opens what [`Filler::create`] wrote.
    pub fn open(path: &Path) -> io::Result<Self> {
        let (mut file, mut header) = (File::open(path)?, [0; HEADER_BYTES as usize]);
        file.read_exact(&mut header)?;
        let recipe = Recipe::decode(&header).ok_or(io::ErrorKind::InvalidData)?;
        if recipe.real > file.metadata()?.len() / 32 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut keys = vec![[0; 32]; recipe.real as usize];
        file.read_exact(keys.as_flattened_mut())?;
        Ok(Self::new(recipe, keys.into_iter().map(Key).collect(), file))
    }

    fn new(recipe: Recipe, real: Vec<Key>, file: File) -> Self {
        let mut starts = vec![0; (1 << INDEX_DEPTH) + 1];
        real.iter()
            .for_each(|key| starts[index(Position::of(key, INDEX_DEPTH), INDEX_DEPTH) + 1] += 1);
        (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
        Self { recipe, real, starts, file }
    }

    fn real_below(&self, position: Position) -> &[Key] {
        let first = index(position, INDEX_DEPTH);
        let end = first + (1 << INDEX_DEPTH.saturating_sub(position.depth()));
        position.select(&self.real[self.starts[first] as usize..self.starts[end] as usize])
    }

    /// What it was made from.
    pub fn recipe(&self) -> Recipe {
        self.recipe
    }

    /// The root hash of the whole trie.
    pub fn root(&self) -> io::Result<Hash> {
        Ok(top(&self.hashes(Position::ROOT)?))
    }

    pub(super) fn cell_depth(&self) -> usize {
        (self.recipe.random / 16).max(2).ilog2() as usize
    }

    /// The whole subtree at `position`, which is at the depth of the cells.
    pub(super) fn cell(&self, position: Position) -> Fragment {
        let (depth, value) = (position.depth(), self.recipe.value);
        let mut rng = ChaCha8Rng::from_seed(self.recipe.seed);
        rng.set_stream(index(position, depth) as u64);
        // With two leaves in every cell, all nodes above the cells are branches.
        let count =
            poisson(self.recipe.random as f64 / (1u64 << depth) as f64, rng.random()).max(2);
        let prefix = (index(position, depth) as u64) << (64 - depth);
        let random = (0..count).map(|_| {
            let mut key = Key(rng.random());
            key.0[..8].copy_from_slice(&(prefix | rng.random::<u64>() >> depth).to_be_bytes());
            key
        });
        let keys = random.chain(self.real_below(position).iter().copied());
        let leaves: Vec<Leaf> = keys.map(|key| Leaf { key, value }).collect();
        Fragment::from_leaves(position, &leaves).expect("the keys have the cell's prefix")
    }

    /// The nodes below `position`, which is above the cells, in the next stored row.
    pub(super) fn hashes(&self, position: Position) -> io::Result<Vec<Hash>> {
        let depth = position.depth();
        let levels = (self.cell_depth() - depth - 1) % STRIDE + 1;
        let (mut row, first) = (vec![[0; 32]; 1 << levels], index(position, depth) << levels);
        let offset = self.offset(depth + levels) + 32 * first as u64;
        self.file.read_exact_at(row.as_flattened_mut(), offset)?;
        Ok(row.into_iter().map(Hash).collect())
    }

    /// Those of the stored rows, in the file's order.
    fn depths(&self) -> impl Iterator<Item = usize> {
        (1..=self.cell_depth()).rev().step_by(STRIDE)
    }

    fn offset(&self, depth: usize) -> u64 {
        let before: u64 = self.depths().take_while(|&d| d > depth).map(|d| 1 << d).sum();
        HEADER_BYTES + 32 * (self.recipe.real + before)
    }
}

/// The hash above a whole row of nodes.
pub(super) fn top(row: &[Hash]) -> Hash {
    if let [hash] = row {
        return *hash;
    }
    let (left, right) = row.split_at(row.len() / 2);
    Hash::of_branch(&top(left), &top(right))
}

/// The Poisson count at this quantile, from 0 to 1.
fn poisson(mean: f64, mut quantile: f64) -> usize {
    let (mut count, mut chance) = (0, (-mean).exp());
    while quantile > chance && chance > 0.0 {
        quantile -= chance;
        count += 1;
        chance *= mean / count as f64;
    }
    count
}
