//! The bound on faults that `docs/promises.md` states. The search stops at a state beyond it.
//!
//! Each count covers the whole time from the first loss of a disk until all have voted again,
//! because a validator may be asked at any moment of that time.

use crate::{
    Setup,
    world::{Group, HANDOVER, World, members, round},
};

const FOUNDERS: usize = 0;
const SUCCESSORS: usize = 1;

pub fn hold(setup: &Setup, world: &World) -> bool {
    let end_is_remembered = world.behind.count_ones() <= faults(setup.sets[FOUNDERS]);
    few_are_faulty(setup, world, SUCCESSORS)
        && (few_are_faulty(setup, world, FOUNDERS) || end_is_remembered)
}

/// Fewer than n - 2f members lie or have lost their disks.
fn few_are_faulty(setup: &Setup, world: &World, epoch: usize) -> bool {
    let set = setup.sets[epoch];
    let faulty = (world.lost | !setup.honest()) & set;
    faulty.count_ones() < set.count_ones() - 2 * faults(set)
}

/// Of a set that has been replaced, any number may be wiped, as long as at most f are *behind*: they
/// lie, or have a disk that holds neither the set's end nor a `finalize` of its last view.
///
/// That does not apply while the set is in office, or if it could be taken for a new one.
pub fn behind(setup: &Setup, world: &World) -> Group {
    let founders = setup.sets[FOUNDERS];
    let last_round = round(0, world.epochs[FOUNDERS].view - 1);
    let (mut behind, mut knows_a_block) = (founders & !setup.honest(), false);
    for index in members(founders & setup.honest()) {
        let node = &world.nodes[index];
        if !node.was_wiped || node.has_old_disk {
            if node.tip == 0 {
                return founders;
            }
            knows_a_block = true;
            behind |= Group::from(node.tip < HANDOVER && node.finalized < last_round) << index;
        }
    }
    let looks_new = !knows_a_block && behind != 0;
    if world.height < HANDOVER || looks_new { founders } else { world.behind | behind }
}

fn faults(set: Group) -> u32 {
    (set.count_ones() - 1) / 3
}
