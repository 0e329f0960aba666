//! One try at every hole of the head.
//!
//! A hole that fits a chunk is rebuilt and stored. Of a larger one, a first sweep stores only the hashes of
//! its chunks, which are then holes of their own. On a chain with an account fee, the sweeps go on until
//! they agree on who has paid it. If a hash is still wrong, older pieces are asked about the answers that
//! earlier builds left in doubt, and the rest of those are guessed.

mod attempt;
mod chunk;
mod doubts;
mod holes;
mod lines;
mod payees;
mod salvager;
mod sweep;
mod top;

use kestrel_store::Store;
use kestrel_trie::{Hash, Leaf, Position};
use tokio::sync::mpsc::Sender;

use self::attempt::Roll;
pub(crate) use self::attempt::Stop;
use self::holes::Holes;
pub(crate) use self::salvager::Salvager;
use self::sweep::{Sweep, Swept};
use crate::params::FEW_HOLES;
use crate::report::Missing;
use crate::shared::Shared;

/// Returns the first few things that it lacked. It leaves to the fill what peers hold at `tip` or above.
pub(crate) async fn roll(shared: &Shared, tip: u64) -> Result<Vec<Missing>, Stop> {
    let mut roll = Roll::new(shared, tip);
    roll.new_accounts.lock().first_guess = *shared.next_guess.lock();
    loop {
        let Swept { missing, has_mismatch, .. } = sweep_all(&mut roll).await?;
        let doubts_fees = has_mismatch && shared.config.fees.account > 0;
        let may_gain = doubts_fees
            && (payees::learn_more(&mut roll).await?
                || roll.new_accounts.lock().move_upgrade()
                || doubts::settle(&roll).await?);
        if !may_gain {
            let next_guess = roll.new_accounts.lock().next_guess;
            *shared.next_guess.lock() = if doubts_fees { next_guess } else { 0 };
            return Ok(missing);
        }
        lines::settle(&roll).await?;
        // Most rolls end with their second sweep, and so never follow a line.
        roll.new_accounts.lock().most_links = shared.config.most_links();
    }
}

/// Gives all leaves at `tip` to `sink` in order, and neither hashes nor stores them.
pub(crate) async fn stream(
    shared: &Shared,
    tip: u64,
    root: Hash,
    sink: Sender<Vec<Leaf>>,
) -> Result<Vec<Missing>, Stop> {
    let mut roll = Roll::new(shared, tip);
    roll.sink = Some(sink);
    let all = Holes { height: tip, positions: [Position::ROOT].into(), hashes: vec![root] };
    Ok(Sweep::run(&mut roll, &all).await?.missing)
}

async fn sweep_all(roll: &mut Roll<'_>) -> Result<Swept, Stop> {
    let shared = roll.shared;
    let list =
        move |from, most| shared.on_store(move |store: &Store| Holes::list(store, from, most));
    // A joiner whose fill is only slow has millions of holes, and the first few will do for a report.
    if let Some(first) = list(Position::ROOT, FEW_HOLES).await?
        && first.positions.len() == FEW_HOLES
        && !roll.sources.may_fill_holes(first.height).await
    {
        return Sweep::run(roll, &first).await;
    }
    let (mut from, mut all, mut last) = (Some(Position::ROOT), Swept::default(), None);
    while let Some(start) = from {
        let most =
            shared.config.most_holes(shared.report.lock().rolled_accounts - roll.rolled_before);
        let Some(holes) = list(start, most).await? else { break };
        let swept = Sweep::run(roll, &holes).await?;
        if !swept.has_divided || last.as_ref() == Some(&holes.positions) {
            from = holes.positions.last().and_then(Position::next);
            all.has_mismatch |= swept.has_mismatch;
            swept.missing.into_iter().for_each(|missing| all.lacks(missing));
        }
        last = Some(holes.positions);
    }
    Ok(all)
}
