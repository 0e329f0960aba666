//! A first state too large for any disk at hand, computed from a seed. For tests of size only.
//!
//! [`Filler`] is a [`Disk`](kestrel_store::Disk) around a real folder. It shows the store runs (its
//! immutable files of cells) of which the folder keeps only the hashes and the shape. The cells
//! are computed when they are read. The store cannot tell: it is complete, checks each cell against
//! its hash, and merges computed runs into real files as it would any others.
//!
//! | Module | Job |
//! |---|---|
//! | `recipe` | says which leaves there are |
//! | `run` | keeps a run without its cells, and reads it as if it had them |
//! | `disk` | shows such files as runs |
//! | `meter` | tells the lab how much CPU time all that takes |

mod disk;
pub mod meter;
mod recipe;
mod run;

use std::{fs, path::Path};

use kestrel_store::{Config, Error, Store};
use kestrel_trie::Key;
use rayon::prelude::*;

pub use disk::Filler;
pub use recipe::Recipe;

/// Makes `path` a store whose height 0 has the recipe's keys and the `real` ones, and returns how
/// many that is. The store's own bulk load hashes them all, and the cells are dropped on their way
/// to the disk. If it is cut short, there is nothing at `path`.
pub fn create(
    path: &Path,
    recipe: Recipe,
    mut real: Vec<Key>,
    config: Config,
) -> Result<u64, Error> {
    real.par_sort_unstable();
    let (unfinished, real) = (path.with_added_extension("unfinished"), std::sync::Arc::new(real));
    let _ = fs::remove_dir_all(&unfinished);
    let store = Store::open_on(Filler::loading(&unfinished, recipe, real.clone())?, config)?;
    let mut count = 0;
    store.load(recipe.all_leaves(&real).inspect(|_| count += 1))?;
    drop(store);
    fs::rename(unfinished, path)?;
    Ok(count)
}
