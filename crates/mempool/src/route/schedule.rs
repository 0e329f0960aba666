//! The turns that come next, as far as the newest final block tells.

use kestrel_ledger::{Genesis, Header, MeshKey, ValidatorSet};

use super::{Turn, WINDOW};
use crate::{Round, params::VIEWS_AHEAD};

/// The coming turns of the epoch after `head`, which `set` signs, and near that epoch's end the
/// first turns of the next as a second list.
///
/// `voting_in` is the node's own round if it votes, which is ahead of any final block.
pub(crate) fn coming_turns(
    genesis: &Genesis,
    head: &Header,
    set: &ValidatorSet,
    me: &MeshKey,
    voting_in: Option<Round>,
) -> Vec<Vec<Turn>> {
    let schedule = |set: &ValidatorSet, first: Round| {
        let Round { epoch, view } = first.max(voting_in.unwrap_or_default());
        if epoch != first.epoch {
            return Vec::new();
        }
        let leaders = set.leaders(epoch);
        let turn = |view| {
            let leader = set.get(leaders.of(view))?;
            let address = leader.state_address.to_string().parse().ok()?;
            let leader = (leader.mesh_key != *me).then_some(address);
            Some(Turn { round: Round { epoch, view }, leader })
        };
        (view..view.saturating_add(VIEWS_AHEAD)).filter_map(turn).collect()
    };

    let epochs = genesis.epochs();
    let epoch = epochs.of(head.height + 1);
    let view = if epochs.is_last(head.height) { 1 } else { head.view() + 1 };
    let mut schedules = vec![schedule(set, Round { epoch, view })];
    if epochs.last(epoch) - head.height <= WINDOW as u64
        && let Ok(next) = set.upcoming(head, epochs)
    {
        schedules.push(schedule(&next, Round { epoch: epoch + 1, view: 1 }));
    }
    schedules
}
