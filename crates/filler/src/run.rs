//! A run that is kept without its cells.
//!
//! | Part of the real file | Holds |
//! |---|---|
//! | header | the size of the run's cells, and the sizes of the next two parts |
//! | table | for each cell its offset in the run and its position, in 12 bytes |
//! | keys | the real keys that lie in the run |
//! | outline | the run from the end of its cells on, as the store wrote it |

use std::io;
use std::sync::{Arc, OnceLock};

use bytes::{Buf, BufMut};
use kestrel_store::{File, layout};
use kestrel_trie::{Key, Position};
use prefetch_index::prefetch_index;

use crate::meter;
use crate::recipe::{self, Recipe};

const HEADER_BYTES: u64 = 12;
/// An entry has a cell's depth in the low byte of its path.
const DEEPEST: usize = 56;
/// A search for the real keys of a cell begins at those of the first in its group.
const CELLS_A_GROUP: usize = 8;

type Entry = [u8; 12];

pub(crate) struct ComputedRun {
    file: Arc<dyn File>,
    recipe: Recipe,
    /// All keys that the recipe does not give, if the run is to be written.
    real: Option<Arc<Vec<Key>>>,
    /// Read with the first cell, so that opening the store does not wait for it.
    contents: OnceLock<Contents>,
}

struct Contents {
    cell_bytes: u64,
    table: Vec<Entry>,
    real: Vec<Key>,
    /// How many of those lie before each group of cells.
    real_before: Vec<u32>,
}

impl ComputedRun {
    pub fn new(file: Arc<dyn File>, recipe: Recipe, real: Option<Arc<Vec<Key>>>) -> Self {
        Self { file, recipe, real, contents: OnceLock::new() }
    }

    fn stored(&self, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        let is_read = self.file.read(offset, &mut bytes)?;
        is_read.then_some(bytes).ok_or_else(|| io::Error::other("a file of filler is cut short"))
    }

    /// The sizes of the cells, the table and the keys.
    fn header(&self) -> io::Result<[u64; 3]> {
        let mut header = &self.stored(0, HEADER_BYTES)?[..];
        Ok([(); 3].map(|()| header.get_u32_le().into()))
    }

    fn contents(&self) -> io::Result<&Contents> {
        if let Some(contents) = self.contents.get() {
            return Ok(contents);
        }
        let [cell_bytes, table, keys] = self.header()?;
        let keys = self.stored(HEADER_BYTES + table, keys)?;
        let real = Vec::from_iter(keys.as_chunks().0.iter().copied().map(Key));
        let table = self.stored(HEADER_BYTES, table)?.as_chunks().0.to_vec();
        let firsts = table.iter().step_by(CELLS_A_GROUP).map(|it| position(it).first_key());
        let real_before = firsts.map(|it| real.partition_point(|key| *key < it) as u32).collect();
        Ok(self.contents.get_or_init(|| Contents { cell_bytes, table, real, real_before }))
    }

    /// False if the table is damaged.
    fn compute(
        &self,
        Contents { cell_bytes, table, real, real_before }: &Contents,
        offset: u64,
        out: &mut [u8],
    ) -> bool {
        // Cells are of much the same size, and each step of a binary search would wait for memory.
        let start = |entry: &Entry| u64::from(u32::from_le_bytes(entry.as_chunks().0[0]));
        let guess = (offset * table.len() as u64 / cell_bytes) as usize;
        (0..6).for_each(|line| prefetch_index(table, (guess + 5 * line).saturating_sub(12)));
        prefetch_index(real_before, guess / CELLS_A_GROUP);
        let end = guess + table[guess..].iter().take_while(|it| start(it) <= offset).count();
        let Some(first) = table[..end].iter().rposition(|it| start(it) <= offset) else {
            return false;
        };
        let skipped = (offset - start(&table[first])) as usize;
        let mut bytes = Vec::with_capacity(skipped + out.len() + size_of::<Key>());
        let real = &real[real_before[first / CELLS_A_GROUP] as usize..];
        [0, 2].into_iter().for_each(|at| prefetch_index(real, at));
        for position in table[first..].iter().map(position) {
            layout::encode_cell(position, &self.recipe.leaves(position, real), &mut bytes);
            if let Some(wanted) = bytes.get(skipped..skipped + out.len()) {
                out.copy_from_slice(wanted);
                return true;
            }
        }
        false
    }
}

fn position(entry: &Entry) -> Position {
    let path = (&entry[4..]).get_u64_le();
    recipe::at(path, usize::from(path as u8))
}

impl File for ComputedRun {
    fn size(&self) -> io::Result<u64> {
        let [cells, table, keys] = self.header()?;
        Ok((self.file.size()? + cells).saturating_sub(HEADER_BYTES + table + keys))
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let known = self.contents.get().map(|contents| Ok(contents.cell_bytes));
        let cells = known.unwrap_or_else(|| self.header().map(|[cells, ..]| cells))?;
        let middle = cells.saturating_sub(offset).min(buffer.len() as u64);
        let (computed, outline) = buffer.split_at_mut(middle as usize);
        if !computed.is_empty()
            && !meter::timed(|| self.contents().map(|it| self.compute(it, offset, computed)))?
        {
            return Ok(false);
        }
        if outline.is_empty() {
            return Ok(true);
        }
        let [_, table, keys] = self.header()?;
        self.file.read(HEADER_BYTES + table + keys + offset.saturating_sub(cells), outline)
    }

    /// Takes a whole run of a load, which the store writes in one call.
    fn write(&self, offset: u64, run: &[u8]) -> io::Result<()> {
        let found = layout::cells(run).filter(|(_, cells)| {
            offset == 0 && cells.iter().all(|(position, _)| position.depth() <= DEEPEST)
        });
        let (Some(real), Some((top, cells))) = (&self.real, found) else {
            return Err(io::Error::other("only a whole run of a load can be computed"));
        };
        let (mut table, mut end) = (Vec::new(), 0);
        for (position, length) in cells {
            table.put_u32_le(end);
            table.put_u64_le(recipe::path(position) | position.depth() as u64);
            end += u32::from(length);
        }
        let keys: Vec<u8> = top.select(real).iter().flat_map(|key| key.0).collect();
        let header = [end, table.len() as u32, keys.len() as u32].map(u32::to_le_bytes);
        self.file.write(0, &[header.as_flattened(), &table, &keys, &run[end as usize..]].concat())
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}
