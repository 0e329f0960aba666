//! One try at every hole of the head.
//!
//! A hole that fits a chunk is rebuilt and stored. Of a larger one, a first sweep stores only the hashes of
//! its chunks, which are then holes of their own. On a chain with an account fee, the sweeps go on until
//! they agree on who has paid it.

mod chunk;
mod holes;
mod payees;
mod sweep;

use kestrel_store::Store;
use kestrel_trie::Position;

use self::holes::Holes;
pub(crate) use self::sweep::Stop;
use self::sweep::{Roll, Sweep};
use crate::params::MOST_REPORTED;
use crate::report::Missing;
use crate::shared::Shared;

/// Returns the first few things that it lacked. It leaves to the fill what peers hold at `tip` or above.
pub(crate) async fn roll(shared: &Shared, tip: u64) -> Result<Vec<Missing>, Stop> {
    let (mut roll, most) = (Roll::new(shared, tip), shared.config.most_holes());
    let (mut from, mut missing, mut last) = (Some(Position::ROOT), Vec::new(), None);
    while let Some(start) = from {
        let list = move |store: &Store| Holes::list(store, start, most);
        let Some(holes) = shared.on_store(list).await? else { break };
        let swept = Sweep::run(&mut roll, &holes).await?;
        let has_divided = swept.has_divided && last.as_ref() != Some(&holes.positions);
        let doubts_fees = swept.has_mismatch && shared.config.fees.account > 0;
        if !(has_divided || doubts_fees && payees::learn_more(&mut roll).await?) {
            from = holes.positions.last().and_then(Position::next);
            missing.extend(swept.missing);
        }
        last = Some(holes.positions);
    }
    missing.truncate(MOST_REPORTED);
    Ok(missing)
}
