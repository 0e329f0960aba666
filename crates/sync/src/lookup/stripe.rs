//! Dividing a batch of holes between peers.

use std::time::Duration;

use kestrel_trie::Hole;

use crate::params::lookup::{
    A_MEGABYTE, KEYS_A_REQUEST, MAX_REQUESTS_A_PEER, MAX_STRIPES, MIN_KEYS, MIN_KEYS_AHEAD,
    ROUND_TRIPS_A_CALL, SERVER_SECONDS_A_KEY,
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

/// The best-ranked peers over which `keys` are expected to arrive soonest.
///
/// Another peer means less work for each, but the batch is as slow as the farthest.
pub(super) fn choose(mut choices: Vec<Choice>, keys: usize, priority: Priority) -> Vec<Choice> {
    let best = choices.iter().map(|choice| choice.rank).min();
    choices.retain(|choice| Some(choice.rank) == best);
    let least = choices.iter().map(|choice| choice.crowding).fold(f64::INFINITY, f64::min);
    let distance =
        |choice: &Choice| choice.round_trip + A_MEGABYTE.mul_f64(choice.crowding - least);
    choices.sort_by_key(|choice| distance(choice).mul_f64(choice.jitter));
    let fewest_keys = if priority == Priority::Ahead { MIN_KEYS_AHEAD } else { MIN_KEYS };
    choices.truncate(keys.div_ceil(fewest_keys).min(MAX_STRIPES));
    // No vote waits for a node that spares its peers, and in a herd their loads add up.
    if choices.iter().all(|choice| choice.spared) && choices.iter().any(|it| it.crowding > 0.0) {
        return choices;
    }

    let expected = |stripes: &usize| {
        let farthest = choices[..*stripes].iter().map(distance).max();
        let share = keys as f64 / *stripes as f64;
        ROUND_TRIPS_A_CALL * farthest.unwrap_or_default()
            + Duration::from_secs_f64(share * SERVER_SECONDS_A_KEY)
    };
    let stripes = (1..=choices.len()).min_by_key(expected);
    choices.truncate(stripes.unwrap_or(0));
    choices
}

/// Cuts `holes` into runs of as many keys, and as many runs for each of `peers`.
/// Neighbouring keys stay together, so that two replies share only the path between them.
pub(super) fn cut(holes: Vec<Hole>, peers: usize) -> Vec<Vec<Hole>> {
    let (keys, peers) = (count_keys(&holes), peers.max(1));
    let wanted = (keys / KEYS_A_REQUEST).min(MAX_REQUESTS_A_PEER * peers);
    let share = keys.div_ceil(wanted.max(keys.div_ceil(MAX_KEYS)).next_multiple_of(peers).max(1));
    let (mut runs, mut run, mut room) = (Vec::new(), Vec::new(), share);
    for mut hole in holes {
        while hole.keys.len() > room {
            if room > 0 {
                run.push(Hole { id: hole.id, keys: hole.keys.drain(..room).collect() });
            }
            runs.push(std::mem::take(&mut run));
            room = share;
        }
        room -= hole.keys.len();
        run.push(hole);
    }
    runs.push(run);
    runs
}

#[cfg(test)]
mod tests {
    use kestrel_trie::{Hash, Key, NodeId, Position};
    use proptest::prelude::*;

    use super::*;
    use crate::peers::PeerId;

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
        }
    }

    #[test]
    fn a_far_peer_gets_a_stripe_only_if_that_is_worth_its_lost_packets() {
        let peers = vec![choice(0, 50, 0.0), choice(1, 55, 0.0), choice(2, 150, 0.0)];
        let stripes = |keys| choose(peers.clone(), keys, Priority::Witness).len();
        assert_eq!([1000, 30_000, 130_000].map(stripes), [1, 2, 3]);
    }

    #[test]
    fn a_near_peer_is_passed_over_only_if_it_is_far_busier() {
        let first = |near| {
            choose(vec![choice(0, 1, near), choice(1, 50, 3.0)], 1, Priority::Witness)[0].peer
        };
        assert_eq!([first(4.0), first(7.0)], [PeerId(0), PeerId(1)]);
    }

    proptest! {
        #[test]
        fn stripes_hold_every_key_once_and_fit_a_request(
            sizes in prop::collection::vec(1..3000_usize, 1..12),
            stripes in 0..14_usize,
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
            let runs = cut(holes.clone(), stripes);
            prop_assert!(pairs(&runs.concat()) == pairs(&holes));
            for run in &runs {
                prop_assert!((1..=MAX_KEYS).contains(&count_keys(run)));
                prop_assert!(run.iter().all(|hole| !hole.keys.is_empty()));
            }
        }
    }
}
