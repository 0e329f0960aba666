//! Dividing a batch of holes between peers.

use std::collections::VecDeque;

use kestrel_trie::Hole;

use crate::params::lookup::{
    A_MEGABYTE, KEYS_A_REQUEST, MAX_LOTS, MAX_REQUESTS_A_PEER, MAX_STRIPES, MIN_KEYS,
    MIN_KEYS_AHEAD,
};
use crate::peers::Choice;
use crate::priority::Priority;
use crate::wire::MAX_KEYS;

pub(super) fn count_keys(holes: &[Hole]) -> usize {
    holes.iter().map(|hole| hole.keys.len()).sum()
}

/// Sorts the holes of several runs of keys, and makes one of those that are the same.
pub(super) fn combine(mut holes: Vec<Hole>) -> Vec<Hole> {
    holes.sort_by_key(|hole| hole.id);
    holes.dedup_by(|later, first| {
        let same = later.id == first.id;
        if same {
            first.keys.append(&mut later.keys);
        }
        same
    });
    for hole in &mut holes {
        hole.keys.sort_unstable();
        hole.keys.dedup();
    }
    holes
}

/// How many of `keys` to ask of which of the best-ranked peers, so that all are expected to arrive soonest.
pub(super) fn share(
    mut choices: Vec<Choice>,
    keys: usize,
    priority: Priority,
) -> Vec<(Choice, usize)> {
    let best = choices.iter().map(|choice| choice.rank).min();
    choices.retain(|choice| Some(choice.rank) == best);
    let least = choices.iter().map(|choice| choice.crowding).fold(f64::INFINITY, f64::min);
    let time = |choice: &Choice, keys| {
        choice.outlook.time_for(keys) + A_MEGABYTE.mul_f64(choice.crowding - least)
    };
    let fewest_keys = if priority == Priority::Ahead { MIN_KEYS_AHEAD } else { MIN_KEYS };
    let lots = keys.div_ceil(fewest_keys).min(MAX_LOTS);
    choices.sort_by_key(|choice| time(choice, keys / lots.max(1)).mul_f64(choice.jitter));
    choices.truncate(lots.min(MAX_STRIPES));
    // No vote waits for a node that spares its peers, and in a herd their loads add up.
    let is_even =
        choices.iter().all(|choice| choice.spared) && choices.iter().any(|it| it.crowding > 0.0);

    let mut shares = Vec::from_iter(choices.into_iter().map(|choice| (choice, 0)));
    for lot in 0..lots {
        let lot = (keys + lot) / lots;
        let soonest = shares.iter_mut().min_by_key(|(choice, share)| {
            (if is_even { *share } else { 0 }, time(choice, share + lot))
        });
        soonest.into_iter().for_each(|(_, share)| *share += lot);
    }
    shares.retain(|(_, share)| *share > 0);
    shares
}

/// The sizes of the requests for one peer's `share`.
pub(super) fn requests(share: usize) -> impl Iterator<Item = usize> {
    let count = (share / KEYS_A_REQUEST).min(MAX_REQUESTS_A_PEER).max(share.div_ceil(MAX_KEYS));
    (0..count).map(move |index| (share + index) / count)
}

/// Cuts `holes` into runs of so many keys each, which add up to all of theirs.
/// Neighbouring keys stay together, so that two replies share only the path between them.
pub(super) fn cut(holes: Vec<Hole>, sizes: impl Iterator<Item = usize>) -> Vec<Vec<Hole>> {
    let mut holes = VecDeque::from(holes);
    let run = |mut room: usize| {
        let mut run = Vec::new();
        while let Some(hole) = holes.pop_front_if(|hole| hole.keys.len() <= room) {
            room -= hole.keys.len();
            run.push(hole);
        }
        if let Some(hole) = holes.front_mut().filter(|_| room > 0) {
            run.push(Hole { id: hole.id, keys: hole.keys.drain(..room).collect() });
        }
        run
    };
    sizes.map(run).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kestrel_trie::{Hash, Key, NodeId, Position};
    use proptest::prelude::*;

    use super::*;
    use crate::peers::{Outlook, PeerId};

    fn choice(peer: u64, millis: u64, crowding: f64) -> Choice {
        Choice {
            peer: PeerId(peer),
            rank: 0,
            delivers: true,
            strikes: 0,
            partial: false,
            spared: false,
            round_trip: Duration::from_millis(millis),
            crowding,
            jitter: 1.0,
            outlook: Outlook {
                wait: Duration::from_millis(millis),
                a_key: Duration::from_micros(10),
                room: 1,
            },
        }
    }

    #[test]
    fn a_far_peer_gets_only_what_it_can_deliver_as_soon_as_the_near_ones() {
        let peers = vec![choice(0, 50, 0.0), choice(1, 70, 0.0), choice(2, 150, 0.0)];
        let thousands = |keys| {
            let shares = share(peers.clone(), keys, Priority::Witness);
            Vec::from_iter(shares.iter().map(|(_, keys)| (keys + 500) / 1000))
        };
        assert_eq!([1000, 10_000, 30_000].map(thousands), [&[1][..], &[6, 4], &[14, 12, 4]]);
    }

    #[test]
    fn a_near_peer_is_passed_over_only_if_it_is_far_busier() {
        let first = |near| {
            share(vec![choice(0, 1, near), choice(1, 50, 3.0)], 1, Priority::Witness)[0].0.peer
        };
        assert_eq!([first(4.0), first(7.0)], [PeerId(0), PeerId(1)]);
    }

    proptest! {
        #[test]
        fn stripes_hold_every_key_once_and_fit_a_request(
            sizes in prop::collection::vec(1..3000_usize, 1..12),
            peers in 1..14_u64,
        ) {
            let hole = |(index, &size): (usize, &usize)| {
                let key = Key([index as u8; 32]);
                let id = NodeId { position: Position::of(&key, 8), hash: Hash(key.0) };
                Hole { id, keys: vec![key; size] }
            };
            let holes: Vec<_> = sizes.iter().enumerate().map(hole).collect();
            let pairs = |holes: &[Hole]| -> Vec<_> {
                holes.iter().flat_map(|hole| hole.keys.iter().map(|key| (hole.id, *key))).collect()
            };
            let peers = Vec::from_iter((0..peers).map(|peer| choice(peer, 10 * peer, 0.0)));
            let shares = share(peers, count_keys(&holes), Priority::Witness);
            let runs = cut(holes.clone(), shares.iter().flat_map(|(_, share)| requests(*share)));
            prop_assert!(pairs(&runs.concat()) == pairs(&holes));
            for run in &runs {
                prop_assert!((1..=MAX_KEYS).contains(&count_keys(run)));
                prop_assert!(run.iter().all(|hole| !hole.keys.is_empty()));
            }
        }
    }
}
