//! The bound on faults that `docs/promises.md` states. The search stops at a state beyond it.
//!
//! Each count covers the whole time from the first loss of a disk until all have voted again,
//! because a validator may be asked at any moment of that time.

use crate::{
    Setup,
    world::{BEGINNINGS, Group, World, members, round},
};

pub fn hold(setup: &Setup, world: &World) -> bool {
    let last = setup.sets.len() - 1;
    let end_is_remembered =
        |epoch: usize| world.behind[epoch].count_ones() <= faults(setup.sets[epoch]);
    few_are_faulty(setup, world, last)
        && (0..last).all(|it| few_are_faulty(setup, world, it) || end_is_remembered(it))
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
/// That does not apply while the set is in office, or if the founders could be taken for new.
pub fn behind(setup: &Setup, world: &World, epoch: usize) -> Group {
    let (set, handover) = (setup.sets[epoch], BEGINNINGS[epoch + 1]);
    let last_round = round(epoch, world.epochs[epoch].view - 1);
    let (mut behind, mut knows_a_block) = (set & !setup.honest(), false);
    for index in members(set & setup.honest()) {
        let node = &world.nodes[index];
        if !node.was_wiped || node.has_old_disk {
            if node.tip == 0 && epoch == 0 {
                return set;
            }
            knows_a_block = true;
            behind |= Group::from(node.tip < handover && node.finalized < last_round) << index;
        }
    }
    let looks_new = !knows_a_block && behind != 0;
    if world.height < handover || looks_new { set } else { world.behind[epoch] | behind }
}

fn faults(set: Group) -> u32 {
    (set.count_ones() - 1) / 3
}
