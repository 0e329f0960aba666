//! The rate and the skew of the load at each moment. Every lane draws them from the same seed, so
//! the lanes agree without talking to each other.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{
    record::Time,
    scenario::{Load, Senders, SendersKind, Span},
};

/// A time in which the load's settings stay the same.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Phase {
    /// Valid transfers a second.
    pub rate: f64,
    /// The shares of senders and of receivers that are cold.
    pub cold_senders: f64,
    pub cold_receivers: f64,
    /// The exponents of the Zipf laws over the hot senders and the hot receivers.
    pub sender_zipf: Option<f64>,
    pub receiver_zipf: Option<f64>,
    /// Added to an account's rank by popularity, so that other accounts are the busiest.
    pub shift: u64,
}

/// The phases of one run, in order.
pub struct Traffic<'a> {
    load: &'a Load,
    rng: ChaCha8Rng,
    phase: Phase,
    ends: Time,
}

impl<'a> Traffic<'a> {
    pub fn new(load: &'a Load, mut rng: ChaCha8Rng) -> Self {
        let phase = Phase { shift: 0, ..Phase::draw(load, &mut rng) };
        let ends = load.change_s.map_or(Time::INFINITY, |span| span.draw(&mut rng));
        Self { load, rng, phase, ends }
    }

    /// The phase so many seconds after the load began. Times must not go back.
    pub fn at(&mut self, time: Time) -> Phase {
        while let Some(length) = self.load.change_s.filter(|_| time >= self.ends) {
            self.phase = Phase::draw(self.load, &mut self.rng);
            self.ends += length.draw(&mut self.rng);
        }
        self.phase
    }
}

impl Phase {
    fn draw(load: &Load, rng: &mut ChaCha8Rng) -> Self {
        let cold_senders = match load.senders {
            Senders::All(SendersKind::Hot) => Span::Fixed(0.0),
            Senders::All(SendersKind::Cold) => Span::Fixed(1.0),
            Senders::ColdShare(share) => share,
        };
        Self {
            rate: load.rate.draw(rng),
            cold_senders: cold_senders.draw(rng),
            cold_receivers: load.cold.draw(rng),
            sender_zipf: load.zipf.map(|exponent| exponent.draw(rng)),
            receiver_zipf: load.receiver_zipf.or(load.zipf).map(|exponent| exponent.draw(rng)),
            shift: rng.random::<u32>().into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn lanes_agree_on_the_phases_however_often_they_look() {
        let (rate, change_s) = (Span::Between(100.0, 900.0), Some(Span::Between(1.0, 3.0)));
        let load = Load { rate, change_s, ..Load::default() };
        let [mut often, mut seldom] =
            [(); 2].map(|()| Traffic::new(&load, ChaCha8Rng::seed_from_u64(1)));
        let mut phases: Vec<_> = (0..=60).map(|second| often.at(second.into())).collect();
        assert_eq!(phases.last(), Some(&seldom.at(60.0)));
        phases.dedup();
        assert!((20..=60).contains(&phases.len()));
        assert!(phases.iter().all(|phase| (100.0..900.0).contains(&phase.rate)));
    }
}
