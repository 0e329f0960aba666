//! Which validators have only just started, or are still filling in their state. No I/O.
//!
//! For its first seconds a validator is busy connecting and fetching state. As a leader it would be
//! late, and split those who have heard of it from those who have not. So in a large set it lets its
//! turns go, and others keep work off it. They know its age from the fence's questions and answers.
//!
//! A validator that is filling gets a transfer's accounts half a second later than the others. Its block
//! would be half empty, and the next too large for its like to vote on in time. So it rests as well,
//! and says so in its keepalives. A peer that lies about either only shirks, which it could anyway.
//!
//! In a large set each validator works out who rests. In a small one, where a single early timeout can cost a
//! view, each decides for itself, and is skipped only on its own word.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use commonware_cryptography::ed25519::PublicKey;

#[derive(Debug)]
pub(crate) struct Newcomers {
    started: HashMap<PublicKey, Instant>,
    /// Older ones are forgotten.
    longest: Duration,
}

impl Newcomers {
    pub fn new(longest: Duration) -> Self {
        Self { started: HashMap::new(), longest }
    }

    pub fn record(
        &mut self,
        validators: impl IntoIterator<Item = PublicKey>,
        started: Instant,
        now: Instant,
    ) {
        self.started.retain(|_, started| now.saturating_duration_since(*started) < self.longest);
        self.started.extend(validators.into_iter().map(|validator| (validator, started)));
    }

    pub fn has_any(&self, age: Duration, now: Instant) -> bool {
        self.started.values().any(|at| now.saturating_duration_since(*at) < age)
    }

    /// Those of `live` that are younger than `age`. Nobody is, unless more than `elders` have
    /// reached `elder_age`: when all start together, someone has to do the work.
    pub fn among<'a>(
        &self,
        live: impl Iterator<Item = (usize, &'a PublicKey)>,
        age: Duration,
        (elders, elder_age): (usize, Duration),
        now: Instant,
    ) -> Vec<usize> {
        let is_young = |validator, age| {
            self.started.get(validator).is_some_and(|at| now.saturating_duration_since(*at) < age)
        };
        let live: Vec<_> = live.collect();
        let has_elders = |age| live.iter().filter(|(_, it)| !is_young(it, age)).count() > elders;
        // Elders that are themselves under `age` have to work all the same.
        let Some(age) = [age, elder_age.min(age)].into_iter().find(|age| has_elders(*age)) else {
            return Vec::new();
        };
        live.iter().filter(|(_, it)| is_young(it, age)).map(|(index, _)| *index).collect()
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;
    use kestrel_ledger::testing::node_key;

    use super::*;

    #[test]
    fn newcomers_are_spared_for_a_while_and_only_if_enough_others_are_there() {
        let keys: Vec<_> = (0..4).map(|node| node_key(node).mesh().public_key()).collect();
        let (start, age) = (Instant::now(), Duration::from_secs(8));
        let mut newcomers = Newcomers::new(age);
        let among = |newcomers: &Newcomers, now| {
            newcomers.among(keys.iter().enumerate(), age, (1, age), now)
        };
        keys[2..].iter().for_each(|key| newcomers.record([key.clone()], start, start));
        assert_eq!(among(&newcomers, start + age / 2), [2, 3]);
        assert_eq!(among(&newcomers, start + age), [0; 0]);
        newcomers.record([keys[1].clone()], start, start);
        assert_eq!(among(&newcomers, start + age / 2), [0; 0]);
    }

    #[test]
    fn a_newcomer_is_spared_as_soon_as_the_others_have_settled() {
        let keys: Vec<_> = (0..4).map(|node| node_key(node).mesh().public_key()).collect();
        let [settled, now, probation] = [60, 62, 65].map(Duration::from_secs);
        let (start, mut newcomers) = (Instant::now(), Newcomers::new(probation));
        keys[..3].iter().for_each(|key| newcomers.record([key.clone()], start, start));
        newcomers.record([keys[3].clone()], start + settled, start + settled);
        let spared = newcomers.among(keys.iter().enumerate(), probation, (1, settled), start + now);
        assert_eq!(spared, [3]);
    }
}
