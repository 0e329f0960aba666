//! Logs what the governors change, and stops the node at a protocol that this build does not speak.

use kestrel_chain::Chain;
use kestrel_ledger::{Action, Epochs, MeshKey, Switch, Tip, ValidatorSet};
use kestrel_net::Build;
use tracing::{info, warn};

use crate::Error;

/// The switch that final blocks have scheduled, if it is still to come.
pub fn coming_switch(chain: &Chain, epochs: Epochs) -> Option<Switch> {
    let tip = chain.tip().borrow().clone()?;
    let accepted = tip.block.header().carried_changes(epochs).iter().rev();
    let mut switches = accepted.filter_map(|change| match change.action {
        Action::Switch(switch) => Some(switch),
        _ => None,
    });
    switches.next().or(tip.next_set.switch()).filter(|it| it.protocol > chain.protocol())
}

/// Follows the chain for the node named `own`, and returns only if it must stop.
pub async fn watch(chain: &Chain, own: MeshKey, epochs: Epochs) -> Error {
    let (mut tips, build) = (chain.tip(), Build::this());
    let (mut set, mut protocol, mut switch) = (chain.validators(), chain.protocol(), None);
    let mut next_serial = set.serial();
    loop {
        let (now_in_force, now_coming) = (chain.protocol(), coming_switch(chain, epochs));
        if !build.speaks(now_in_force) {
            return kestrel_chain::OpenError::Protocol(now_in_force).into();
        }
        if let Some(Tip { block, next_set, .. }) = tips.borrow_and_update().clone() {
            for change in block.header().changes.iter().filter(|it| it.serial >= next_serial) {
                info!("a final block holds {change}");
            }
            next_serial =
                next_serial.max(block.header().changes.last().map_or(0, |it| it.serial + 1));
            if next_set.serial() > set.serial() {
                log_handover(&set, &next_set, &own);
                set = next_set;
            }
        }
        if std::mem::replace(&mut protocol, now_in_force) != now_in_force {
            info!("protocol {protocol} is in force");
        }
        if std::mem::replace(&mut switch, now_coming) != now_coming
            && let Some(Switch { protocol, epoch }) = switch.filter(|it| !build.speaks(it.protocol))
        {
            let height = epochs.first(epoch);
            warn!(
                "the chain switches to protocol {protocol} at height {height}, and this build is {build}: upgrade it before then"
            );
        }
        // The sender is in the chain, so this cannot fail.
        let _ = tips.changed().await;
    }
}

fn log_handover(old: &ValidatorSet, new: &ValidatorSet, own: &MeshKey) {
    let only_in = |one: &ValidatorSet, other: &ValidatorSet| {
        one.iter().filter(|member| other.index_of(&member.mesh_key).is_none()).count()
    };
    info!(
        epoch = new.first_epoch(),
        joined = only_in(new, old),
        left = only_in(old, new),
        "a new validator set is in office: {} validators, of which {} must sign",
        new.len(),
        new.quorum()
    );
    match (old.index_of(own), new.index_of(own)) {
        (None, Some(_)) => info!("this node is now a validator"),
        (Some(_), None) => info!("this node is no longer a validator, and follows the chain"),
        _ => {}
    }
}

/// The height from which a final change gives the set other members or addresses, while that is to come.
pub fn members_change_at(chain: &Chain) -> Option<u64> {
    let (tip, epochs) = (chain.tip().borrow().clone()?, chain.genesis().epochs());
    let coming = tip.next_set.upcoming(tip.block.header(), epochs).ok()?;
    // At an epoch's last block the next set is known, and has yet to show that it signs.
    let changed = [&tip.next_set, &coming].into_iter().find(|it| !it.iter().eq(tip.set.iter()));
    changed.map(|set| epochs.first(set.first_epoch()))
}
