//! What this node has and wants of the history, as the count of copies needs it.

use kestrel_gates::copies::{Holdings, Rule, Set, without};
use tokio::time::Instant;

use super::{kept, lacking};
use crate::{archive::set_of, shared::Shared};

pub(crate) fn rule(shared: &Shared) -> Rule {
    Rule {
        faults: shared.lineage().latest().faults(),
        is_validator: shared.network.is_validator(),
        now: Instant::now(),
        read_since: None,
    }
}

pub(crate) fn holdings(shared: &Shared) -> Holdings {
    let (blocks, wanted_blocks) = (unarchived_blocks(shared), wanted_blocks(shared));
    Holdings { blocks, wanted_blocks, wanted_headers: wanted_headers(shared) }
}

/// The blocks that this node is set to keep and has, proven or not. `None` until they are counted.
pub(crate) fn own_blocks(shared: &Shared) -> Option<Set> {
    let (kept, inventory) = (kept(shared), shared.archive.blocks.inventory());
    let is_listed = inventory.unlisted(kept.clone()).next().is_none();
    is_listed.then(|| Set::from_iter(inventory.held(kept)))
}

/// Those of them that are not [archived](Shared::archived).
pub(crate) fn unarchived_blocks(shared: &Shared) -> Option<Set> {
    Some(shared.archived().leaves_to_fetch(own_blocks(shared)?))
}

/// The lowest height from which this node has the handovers.
pub(super) fn handovers_from(shared: &Shared) -> u64 {
    let lineage = shared.lineage();
    if lineage.reaches_genesis() { 1 } else { lineage.first_height() }
}

/// The headers that this node has, alone or in their blocks, together with the handovers among them.
pub(crate) fn own_headers(shared: &Shared) -> Set {
    let all = handovers_from(shared)..=*kept(shared).end();
    let shelves = [&shared.archive.headers, &shared.archive.blocks];
    shelves.into_iter().flat_map(|shelf| shelf.inventory().held(all.clone())).collect()
}

/// The blocks that this node is set to keep, lacks, and has not been told to give up.
pub(crate) fn wanted_blocks(shared: &Shared) -> Option<Set> {
    Some(without(lacking(shared, &kept(shared))?, &shared.copies.declared_lost.lock()))
}

/// The same of the headers. They outlive their blocks, so none is given up that a validator claims.
fn wanted_headers(shared: &Shared) -> Set {
    let lacking = without(set_of(1..=*kept(shared).end()), &own_headers(shared));
    let (declared, rule) = (shared.copies.declared_lost.lock().clone(), rule(shared));
    let offers = shared.copies.offers.lock();
    let lost =
        offers.count(rule).of_validators().fold(declared, |lost, it| without(lost, &it.headers));
    without(lacking, &lost)
}
