//! What this node has and wants of the history, as the count of copies needs it.

use kestrel_gates::{
    Own, Parts, Reliance,
    copies::{Holdings, Rule, Set, without},
};
use tokio::time::Instant;

use super::{kept, lacking};
use crate::{
    archive::{Shelf, set_of},
    shared::Shared,
};

pub(crate) fn rule(shared: &Shared) -> Rule {
    Rule {
        faults: shared.lineage().latest().faults(),
        is_validator: shared.network.is_validator(),
        now: Instant::now(),
    }
}

pub(crate) fn holdings(shared: &Shared) -> Holdings {
    let (blocks, wanted_blocks) = (unarchived_blocks(shared), wanted_blocks(shared));
    Holdings { blocks, wanted_blocks, wanted_headers: wanted_headers(shared) }
}

/// The blocks that this node is set to keep and has, proven or not. `None` until they are counted.
fn own_blocks(shared: &Shared) -> Option<Set> {
    let (kept, inventory) = (kept(shared), shared.archive.blocks.inventory());
    let is_listed = inventory.unlisted(kept.clone()).next().is_none();
    is_listed.then(|| Set::from_iter(inventory.held(kept)))
}

/// Those of them that are not [archived](Shared::archived).
pub(crate) fn unarchived_blocks(shared: &Shared) -> Option<Set> {
    Some(shared.archived().leaves_to_fetch(own_blocks(shared)?))
}

/// The lowest height from which this node has the handovers.
fn handovers_from(shared: &Shared) -> u64 {
    let lineage = shared.lineage();
    if lineage.reaches_genesis() { 1 } else { lineage.first_height() }
}

/// The headers that this node has, alone or in their blocks, together with the handovers among them.
fn own_headers(shared: &Shared) -> Set {
    let all = handovers_from(shared)..=*kept(shared).end();
    let shelves = [&shared.archive.headers, &shared.archive.blocks];
    shelves.into_iter().flat_map(|shelf| shelf.inventory().held(all.clone())).collect()
}

/// The blocks that this node is set to keep, lacks, and has not given up.
pub(crate) fn wanted_blocks(shared: &Shared) -> Option<Set> {
    Some(without(lacking(shared, &kept(shared))?, &given_up(shared).blocks))
}

/// The same of the headers.
fn wanted_headers(shared: &Shared) -> Set {
    let lacking = without(set_of(1..=*kept(shared).end()), &own_headers(shared));
    without(lacking, &given_up(shared).headers)
}

fn given_up(shared: &Shared) -> Parts {
    let (declared, rule) = (shared.copies.declared_lost.lock().clone(), rule(shared));
    if declared.is_empty() {
        return Parts::default();
    }
    shared.copies.offers.lock().given_up(&declared, rule)
}

/// What this process has synced or read back, and believes.
pub(crate) fn confirmed(shared: &Shared) -> Parts {
    let (archive, first, tip) = (&shared.archive, handovers_from(shared), shared.height());
    let confirmed = |shelf: &Shelf, from| shelf.inventory().confirmed(from..=tip);
    let headers = &confirmed(&archive.headers, first) | &confirmed(&archive.blocks, first);
    let (blocks, unproven) =
        (confirmed(&archive.blocks, shared.floor()), shared.unproven(&(1..=tip)));
    Parts {
        state: shared.copies.state_readings.last_began().is_some(),
        blocks: without(blocks, &unproven),
        headers: without(headers, &unproven),
    }
}

/// `None` until its blocks and headers are counted.
pub(crate) fn disk(shared: &Shared, has_state: bool) -> Option<Own> {
    let (archive, kept) = (&shared.archive, kept(shared));
    let (top, all) = (*kept.end(), 1..=*kept.end());
    archive.headers.inventory().unlisted(all.clone()).next().is_none().then_some(())?;
    let doubted = |shelf: &Shelf| Set::from_iter(shelf.inventory().doubted(all.clone()));
    let doubted_blocks = doubted(&archive.blocks);
    Some(Own {
        top,
        held: Parts { state: has_state, blocks: own_blocks(shared)?, headers: own_headers(shared) },
        confirmed: confirmed(shared),
        doubted: Parts {
            state: false,
            headers: &doubted(&archive.headers) | &doubted_blocks,
            blocks: doubted_blocks,
        },
        given_up: given_up(shared),
        kept: Parts { state: true, blocks: set_of(kept), headers: set_of(all) },
    })
}

/// The history that a wipe may take. `None` until it is counted.
pub(crate) fn at_stake(shared: &Shared) -> Option<Parts> {
    let own = disk(shared, true)?;
    let evidence = shared.copies.evidence.lock();
    let none = Reliance::inherited(Instant::now());
    Some(evidence.as_ref().map_or(&none, |it| &it.reliance).at_stake(&own))
}
