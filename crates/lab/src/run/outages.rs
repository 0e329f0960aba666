//! Spells out an `outages` step: draws the groups, their faults and their times.
//!
//! The outages stay within what the promises assume. At most f validators have lately lost their
//! disks, and only one group is cut off at a time, since a `heal` ends every partition.

use anyhow::{Result, ensure};
use rand::{
    Rng,
    seq::{IteratorRandom, SliceRandom},
};

use crate::{
    record::Time,
    scenario::{Action, Ending, Launch, Node, Outage, Outages, Step, Target, Wait},
};

/// For how long after its return a wiped node is taken to lack the state.
const FILLING_S: Time = 120.0;

/// One group's outage. Times are in seconds from the beginning of the step.
#[derive(Debug)]
struct Drawn {
    kind: Outage,
    nodes: Vec<Node>,
    from: Time,
    until: Time,
}

/// The steps that take groups of the `nodes` away and bring them back, where `faults` is f.
pub fn steps(
    outages: &Outages,
    nodes: &[Node],
    faults: usize,
    rng: &mut impl Rng,
) -> Result<Vec<Step>> {
    let drawn = draw(outages, nodes, faults, rng)?;
    let mut actions: Vec<_> = drawn.iter().flat_map(Drawn::actions).collect();
    actions.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (mut steps, mut now) = (Vec::new(), 0.0);
    for (time, action, nodes) in actions {
        if time > now {
            let wait = Wait { seconds: Some(hundredths(time - now)), ..Wait::default() };
            steps.push(Step { name: None, who: None, action: Action::Wait(wait) });
            now = time;
        }
        steps.push(Step { name: None, who: Some(Target::of(nodes)), action });
    }
    Ok(steps)
}

fn draw(
    outages: &Outages,
    nodes: &[Node],
    faults: usize,
    rng: &mut impl Rng,
) -> Result<Vec<Drawn>> {
    ensure!(faults > 0 && !nodes.is_empty(), "no validator can be spared for an outage");
    let count = |share: f64| ((share * faults as f64).round() as usize).max(1);
    let (mut drawn, mut kinds, mut from) = (Vec::<Drawn>::new(), Vec::new(), 0.0);
    while drawn.len() < outages.groups {
        // Every kind comes once before any comes again.
        if kinds.is_empty() {
            kinds.clone_from(&outages.kinds);
            kinds.shuffle(rng);
        }
        let kind = kinds.remove(0);
        let (size, most_away) = (count(outages.size.draw(rng)), count(outages.most_away.draw(rng)));
        from += outages.after_s.draw(rng);
        let group = loop {
            let away = || drawn.iter().filter(|other| other.until >= from);
            let present = nodes.iter().filter(|node| away().all(|it| !it.nodes.contains(node)));
            let room = most_away.saturating_sub(away().map(|other| other.nodes.len()).sum());
            let room = room.min(room_for(kind, &drawn, from, faults));
            let group = present.copied().sample(rng, size.min(room));
            if !group.is_empty() {
                break group;
            }
            from += 1.0;
        };
        let until = from + outages.away_s.draw_magnitude(rng);
        drawn.push(Drawn { kind, nodes: group, from, until });
    }
    Ok(drawn)
}

/// How many more nodes may suffer this kind of outage at `time`.
fn room_for(kind: Outage, drawn: &[Drawn], time: Time, faults: usize) -> usize {
    let mut alike = drawn.iter().filter(|other| other.kind == kind);
    match kind {
        Outage::CutOff if alike.any(|other| other.until >= time) => 0,
        Outage::Wipe => {
            let filling = alike.filter(|other| other.until + FILLING_S >= time);
            faults.saturating_sub(filling.map(|other| other.nodes.len()).sum())
        }
        _ => usize::MAX,
    }
}

impl Drawn {
    fn actions(&self) -> Vec<(Time, Action, &[Node])> {
        let (kill, start) = (|how| Action::Kill { how }, Action::Start(Launch::default()));
        let (leave, come_back) = match self.kind {
            Outage::Crash => (vec![kill(Ending::Crash)], start),
            Outage::PowerCut => (vec![kill(Ending::PowerCut)], start),
            Outage::Wipe => (vec![kill(Ending::Crash), Action::Wipe {}], start),
            Outage::Pause => (vec![Action::Pause {}], Action::Resume {}),
            Outage::CutOff => {
                (vec![Action::Partition { from: None, one_way: false }], Action::Heal {})
            }
        };
        let leave = leave.into_iter().map(|action| (self.from, action));
        let timed = leave.chain([(self.until, come_back)]);
        timed.map(|(time, action)| (hundredths(time), action, &self.nodes[..])).collect()
    }
}

fn hundredths(time: Time) -> Time {
    (100.0 * time).round() / 100.0
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::scenario::Span;

    #[test]
    fn outages_overlap_and_stay_within_their_bounds() {
        let outages =
            Outages { groups: 30, after_s: Span::Between(0.0, 9.0), ..Outages::default() };
        for seed in 0..50 {
            let (nodes, rng) = (Vec::from_iter(0..60), &mut ChaCha8Rng::seed_from_u64(seed));
            let drawn = draw(&outages, &nodes, 19, rng).unwrap();
            let mut most_at_once = 0;
            for Drawn { from, .. } in &drawn {
                let begun = || drawn.iter().filter(|it| it.from <= *from);
                let away: Vec<_> = begun().filter(|it| it.until >= *from).collect();
                let mut absent: Vec<_> = away.iter().flat_map(|it| &it.nodes).collect();
                absent.sort_unstable();
                assert!(absent.len() <= 19 && absent.is_sorted_by(|a, b| a < b));
                assert!(away.iter().filter(|it| it.kind == Outage::CutOff).count() <= 1);
                let blank = begun().filter(|it| it.kind == Outage::Wipe);
                let blank = blank.filter(|it| it.until + FILLING_S >= *from);
                assert!(blank.map(|it| it.nodes.len()).sum::<usize>() <= 19);
                most_at_once = most_at_once.max(away.len());
            }
            assert!(most_at_once > 1);
        }
    }
}
