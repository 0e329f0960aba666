//! What a seed asks for: a network, and the faults that strike it.
//!
//! Faults come in *storms*, and the network must recover after each. Any node may meet any fault, except
//! that in one storm at most f validators lose data. That keeps a run within the promises' assumptions.

use std::{fmt, time::Duration};

use clap::ValueEnum;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// SIGTERM
    Stop,
    /// SIGKILL
    Kill,
    /// Loses any part of what was not synced, and closes no connection
    PowerCut,
    /// No thread runs
    Pause,
    /// Threads now and then wait long for a core
    BusyCores,
    /// The data folder is deleted
    Wipe,
    /// The disk is put back to an earlier image
    OldDisk,
    /// Stored bits flip, and pages turn to zeros
    Rot,
    /// Pages fail every read until they are written again
    BadSectors,
    /// Some or all reads fail for a while
    ReadErrors,
    /// Some or all syncs fail, and their pages are never written
    FailedSyncs,
    /// Each sync takes up to 3 s more
    SlowSyncs,
    /// No file can be made or grow
    FullDisk,
    /// Some nodes cannot reach some or all of the others
    Partition,
    /// A link of 0.3 to 10 Mbit/s
    ThinLink,
    /// A link that loses 1 to 20% of its segments
    LossyLink,
    /// The wall clock steps by up to half an hour, and later back
    ClockStep,
    /// The node serves false state. Needs a build with the feature `adversary`
    StateLies,
    /// The governors make a follower a validator
    AddValidator,
    /// The governors remove a validator
    RemoveValidator,
    /// Up to 2,000 transfers come at once
    Burst,
    /// The folder of the state is deleted. Only with --one-copy
    LostState,
    /// Rot or bad sectors in that folder. Only with --one-copy
    DamagedState,
}

/// These leave the votes alone, so consensus allows them on any number of validators.
const OF_STATE: [Fault; 2] = [Fault::LostState, Fault::DamagedState];

impl Fault {
    pub fn loses_data(self) -> bool {
        matches!(self, Self::Wipe | Self::OldDisk | Self::Rot | Self::BadSectors)
    }

    pub fn changes_the_set(self) -> bool {
        matches!(self, Self::AddValidator | Self::RemoveValidator)
    }
}

#[derive(Clone)]
pub struct Step {
    pub fault: Fault,
    /// From the start of its storm.
    pub after: Duration,
    pub lasts: Duration,
    pub nodes: Vec<usize>,
    /// Decides how strong the fault is.
    pub seed: u64,
}

/// One run. The validators are the first nodes, and the followers the rest.
pub struct Plan {
    pub seed: u64,
    pub validators: usize,
    pub followers: usize,
    /// How many of the last validators start without the state.
    pub blank: usize,
    pub accounts: usize,
    pub epoch_blocks: u64,
    pub retain_blocks: u64,
    /// The longest between two nodes. The shortest is a quarter of it.
    pub round_trip_ms: u16,
    /// For a transfer, and for a new account.
    pub fees: [u64; 2],
    pub storms: Vec<Vec<Step>>,
    pub calm: Option<Calm>,
}

/// A time before the first storm, for measuring.
pub struct Calm {
    pub lasts: Duration,
    /// What each sync takes in addition, for the nodes in turn. It holds for the whole run.
    pub sync_delays: Vec<Duration>,
    /// How many of the last nodes start only afterwards.
    pub down: usize,
}

impl Plan {
    /// A run's cost grows with the square of its size, so most seeds draw few validators.
    pub fn draw(seed: u64, validators: Option<usize>) -> Self {
        let chance = &mut ChaCha8Rng::seed_from_u64(!seed);
        let sizes = match chance.random_range(0..100) {
            0..55 => 4..=4,
            55..95 => 5..=7,
            95..99 => 8..=13,
            _ => 14..=30,
        };
        let validators = validators.unwrap_or(chance.random_range(sizes));
        // A run with few kinds of fault meets each more often, and in combinations that others dilute.
        let mut kinds = Fault::value_variants().to_vec();
        kinds.retain(|kind| !OF_STATE.contains(kind));
        kinds.retain(|kind| *kind != Fault::RemoveValidator || validators > 4);
        let count = chance.random_range(3..=10);
        let mut kinds = kinds.into_iter().sample(chance, count);
        let fewest = validators - usize::from(kinds.contains(&Fault::RemoveValidator));
        let tolerated = (fewest - 1) / 3;
        let mut plan = Self {
            seed,
            validators,
            followers: usize::from(kinds.contains(&Fault::AddValidator) || chance.random_bool(0.1)),
            blank: chance.random_range(0..=tolerated),
            accounts: one_of(chance, &[100, 2_000, 20_000]),
            epoch_blocks: one_of(chance, &[4, 8, 20]),
            retain_blocks: one_of(chance, &[8, 120]),
            fees: one_of(chance, &[[0, 0], [3, 50]]),
            round_trip_ms: [2, 100, 200][(seed % 3) as usize],
            storms: Vec::new(),
            calm: None,
        };
        // In the first storm the blank validators have yet to vote, and so count as having lost data.
        let mut may_lose = Vec::from_iter(validators - tolerated..validators);
        for _ in 0..chance.random_range(1..=2) {
            may_lose.extend(validators..plan.nodes());
            let mut storm = Vec::new();
            for _ in 0..chance.random_range(3..=8) {
                let fault = one_of(chance, &kinds);
                kinds.retain(|kind| *kind != fault || !fault.changes_the_set());
                storm.push(plan.draw_step(chance, fault, &may_lose));
            }
            storm.sort_by_key(|step| step.after);
            plan.storms.push(storm);
            may_lose = (0..validators).sample(chance, tolerated);
        }
        plan
    }

    /// Lets every storm harm the state of all nodes but one, which began with it and never loses data.
    pub fn spare_one_copy(&mut self) {
        let chance = &mut ChaCha8Rng::seed_from_u64(self.seed);
        let losses = self.storms.iter().flatten().filter(|it| it.fault.loses_data());
        let is_sound = |node: &usize| losses.clone().all(|it| !it.nodes.contains(node));
        let sound = (0..self.validators - self.blank).filter(is_sound);
        let spared = sound.choose(chance).expect("two storms take data from at most 2f");
        for storm in 0..self.storms.len() {
            for node in (0..self.nodes()).filter(|node| *node != spared) {
                let fault = one_of(chance, &OF_STATE);
                let step = self.draw_step(chance, fault, &[]);
                self.storms[storm].push(Step { nodes: vec![node], ..step });
            }
            self.storms[storm].sort_by_key(|step| step.after);
        }
    }

    /// Leaves out the steps with other faults.
    pub fn keep(mut self, is_wanted: impl Fn(Fault) -> bool) -> Self {
        self.storms.iter_mut().for_each(|storm| storm.retain(|it| is_wanted(it.fault)));
        self
    }

    pub fn nodes(&self) -> usize {
        self.validators + self.followers
    }

    fn draw_step(&self, chance: &mut ChaCha8Rng, fault: Fault, may_lose: &[usize]) -> Step {
        let candidates = match fault {
            Fault::AddValidator => vec![self.validators],
            Fault::RemoveValidator | Fault::Burst => vec![chance.random_range(0..self.validators)],
            _ if fault.loses_data() => may_lose.to_vec(),
            _ => Vec::from_iter(0..self.nodes()),
        };
        let most = candidates.len() - usize::from(fault == Fault::Partition);
        let counts = [1, 1, chance.random_range(1..=most), most];
        let count = one_of(chance, &counts);
        let mut nodes = candidates.into_iter().sample(chance, count);
        nodes.sort();
        let longest = one_of(chance, &[1_000, 6_000, 20_000]);
        let [after, lasts] =
            [15_000, longest].map(|ms| Duration::from_millis(chance.random_range(0..ms)));
        Step { fault, after, lasts, nodes, seed: self.seed ^ after.as_nanos() as u64 }
    }
}

fn one_of<T: Copy>(chance: &mut ChaCha8Rng, choices: &[T]) -> T {
    *choices.choose(chance).expect("there is a choice")
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { validators, blank, followers, accounts, epoch_blocks, round_trip_ms, .. } = self;
        write!(f, "  validators: {validators}, blank: {blank}, followers: {followers}, ")?;
        write!(f, "accounts: {accounts}, epoch: {epoch_blocks}, round trip: {round_trip_ms} ms")?;
        for (number, storm) in (1..).zip(&self.storms) {
            for Step { fault, after, lasts, nodes, .. } in storm {
                write!(
                    f,
                    "\n  storm {number}, after {after:.1?}: {fault:?} {nodes:?} for {lasts:.1?}"
                )?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_storm_takes_data_from_a_third_of_the_validators() {
        for plan in (0..5000).map(|seed| Plan::draw(seed, None)) {
            let steps = plan.storms.iter().flatten();
            let fewest =
                plan.validators - steps.filter(|it| it.fault == Fault::RemoveValidator).count();
            let mut losers = BTreeSet::from_iter(plan.validators - plan.blank..plan.validators);
            for storm in &plan.storms {
                losers.extend(
                    storm.iter().filter(|it| it.fault.loses_data()).flat_map(|it| &it.nodes),
                );
                assert!(3 * losers.range(..plan.validators).count() < fewest, "{plan}");
                losers.clear();
            }
        }
    }
}
