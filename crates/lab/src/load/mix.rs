//! Draws one lane's transfers. A lane owns the senders whose number leaves its remainder, so it
//! knows their nonces without asking anyone.

use std::collections::HashMap;

use kestrel_ledger::{ChainId, Deadline, Transfer, Unsealed};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use super::traffic::Phase;
use crate::{
    accounts::{Accounts, LANES, address_of, policy_of},
    record::{Bundle, Flaw, Number, Payment},
    scenario::Load,
};

const MAX_AMOUNT: u64 = 99;
const OVERDRAFT: u64 = 1 << 52;
/// What a shared account is given before its first bundle.
const ENDOWMENT: u64 = 100_000_000;
/// A height and a second that no run reaches.
const FAR: u64 = 1 << 40;

/// One lane's source of payments. The same seed gives the same ones.
pub struct Mix<'a> {
    accounts: &'a Accounts,
    load: &'a Load,
    lane: u64,
    rng: ChaCha8Rng,
    nonces: HashMap<Number, u64>,
    drawn: u64,
}

impl<'a> Mix<'a> {
    pub fn new(accounts: &'a Accounts, load: &'a Load, lane: u64, rng: ChaCha8Rng) -> Self {
        Self { accounts, load, lane, rng, nonces: HashMap::new(), drawn: 0 }
    }

    /// `count` valid transfers, with invalid ones among them.
    pub fn draw(&mut self, count: u64, phase: &Phase) -> Vec<(Payment, Option<Flaw>)> {
        let mut drawn = Vec::new();
        for _ in 0..count {
            let from = self.sender(phase);
            let valid = self.valid(from, phase);
            if self.rng.random::<f64>() < self.load.invalid {
                drawn.push(self.spoil(valid));
            }
            drawn.push((valid, None));
        }
        drawn
    }

    /// Adds `count` valid transfers in bundles to those `drawn`, with invalid bundles among them. The block at
    /// the height `head` is final.
    pub fn bundle(
        &mut self,
        mut count: usize,
        phase: &Phase,
        head: u64,
        drawn: &mut Vec<(Payment, Option<Flaw>)>,
    ) -> Vec<Bundle> {
        let (mut bundles, shared) = (Vec::new(), Accounts::shared(self.lane, self.load.policy));
        while count > 0 {
            let is_shared = self.rng.random::<f64>() < self.load.shared;
            if is_shared && !self.nonces.contains_key(&shared) {
                let Payment(from, .., nonce) = self.valid(self.lane, phase);
                drawn.push((Payment(from, shared, ENDOWMENT, nonce), None));
            }
            let from = if is_shared { shared } else { self.sender(phase) };
            let rows = self.rng.random_range(1..=self.load.rows).min(count);
            let payments = Vec::from_iter((0..rows).map(|_| self.valid(from, phase)));
            let flaw = (self.rng.random::<f64>() < self.load.invalid)
                .then(|| if self.rng.random() { Flaw::Signature } else { Flaw::Expired });
            for flaw in flaw.map(Some).into_iter().chain([None]) {
                let last_height = if flaw == Some(Flaw::Expired) { head } else { FAR };
                bundles.push(Bundle(drawn.len(), rows, last_height));
                drawn.extend(payments.iter().map(|it| (*it, flaw)));
            }
            count -= rows;
        }
        bundles
    }

    /// `count` valid transfers of the lane's first sender.
    pub fn burst(&mut self, count: u64, phase: &Phase) -> Vec<(Payment, Option<Flaw>)> {
        (0..count).map(|_| (self.valid(self.lane, phase), None)).collect()
    }

    /// Counts the payments over all lanes without meeting another lane's.
    fn turn(&self) -> u64 {
        self.drawn * LANES + self.lane
    }

    fn sender(&mut self, phase: &Phase) -> Number {
        let (senders, share) = (self.accounts.senders.end, phase.cold_senders);
        if share >= 1.0 || (share > 0.0 && self.rng.random::<f64>() < share) {
            return self.turn() % senders;
        }
        self.popular(senders, phase.sender_zipf, phase.shift) / LANES * LANES + self.lane
    }

    fn valid(&mut self, from: Number, phase: &Phase) -> Payment {
        let turn = self.turn();
        self.drawn += 1;
        let (cold, Load { new, ground, .. }) = (phase.cold_receivers, self.load);
        let [often, seldom] = self.accounts.receivers.clone();
        let to = match self.rng.random::<f64>() {
            luck if luck < cold => self.rng.random_range(seldom),
            luck if luck < cold + new => Accounts::NEW.start + turn,
            luck if luck < cold + new + ground => {
                *self.accounts.ground.choose(&mut self.rng).expect("ground keys were searched for")
            }
            _ => {
                often.start
                    + self.popular(often.end - often.start, phase.receiver_zipf, phase.shift)
            }
        };
        let next = self.nonces.entry(from).or_default();
        *next += 1;
        Payment(from, to, self.rng.random_range(1..=MAX_AMOUNT), *next - 1)
    }

    fn popular(&mut self, among: u64, exponent: Option<f64>, shift: u64) -> Number {
        match exponent.and_then(|exponent| Zipf::new(among as f64, exponent).ok()) {
            Some(zipf) => (self.rng.sample(zipf) as u64 - 1 + shift) % among,
            None => self.rng.random_range(0..among),
        }
    }

    /// It goes out just before the valid one, whose place it must not take.
    fn spoil(&mut self, Payment(from, to, amount, nonce): Payment) -> (Payment, Option<Flaw>) {
        let pauper = self.accounts.pauper(self.lane);
        match self.rng.random_range(0..3) {
            0 => (Payment(from, to, amount, nonce), Some(Flaw::Signature)),
            1 => (Payment(from, to, 0, nonce), Some(Flaw::Zero)),
            _ => (Payment(pauper, to, OVERDRAFT + self.drawn, 0), Some(Flaw::Overdraft)),
        }
    }
}

/// The transfer as it is sent, with a broken signature if that is its flaw.
pub fn sign(
    accounts: &Accounts,
    chain: &ChainId,
    payment: Payment,
    flaw: Option<Flaw>,
) -> Transfer {
    let Payment(from, to, amount, nonce) = payment;
    let key = accounts.population.key(from).expect("only spenders are drawn as senders");
    let mut transfer = key.transfer(chain, address_of(&accounts.population, to), amount, nonce);
    if flaw == Some(Flaw::Signature) {
        transfer.signature.0[32] ^= 1;
    }
    transfer
}

/// The records of a bundle of these `payments`. Each one's reference is its nonce. A flawed one has another salt.
pub fn seal(
    Accounts { population, .. }: &Accounts,
    chain: &ChainId,
    payments: &[(Payment, Option<Flaw>)],
    last_height: u64,
) -> anyhow::Result<Vec<Transfer>> {
    let (Payment(from, .., nonce), flaw) = payments[0];
    let row = |(Payment(_, to, amount, nonce), _): &(Payment, _)| {
        Ok((address_of(population, *to), *amount, format!("#{nonce}").parse()?))
    };
    let rows = payments.iter().map(row).collect::<anyhow::Result<Vec<_>>>()?;
    let (deadline, salt) = (Deadline { last_height, last_second: FAR }, [flaw.is_some().into(); 8]);
    let (mut bundle, keys) = match policy_of(population, from) {
        Some((policy, keys)) => (Unsealed::shared(policy, nonce, &rows, deadline, salt)?, keys),
        None => {
            let own = Unsealed::new(population.address(from), nonce, &rows, deadline, salt)?;
            (own, Vec::from_iter(population.key(from)))
        }
    };
    keys.iter().try_for_each(|key| bundle.sign(chain, key).map(drop))?;
    let mut records = bundle.seal()?;
    if let Some(last) = records.last_mut().filter(|_| flaw == Some(Flaw::Signature)) {
        last.signature.0[0] ^= 1;
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use kestrel_ledger::Population;
    use rand::SeedableRng;

    use super::*;
    use crate::{
        load::traffic::Traffic,
        scenario::{Senders, SendersKind, Span},
    };

    fn draw(load: &Load, count: u64) -> (Accounts, Vec<(Payment, Option<Flaw>)>) {
        let accounts = Accounts::new(Population::new("mix", 1_000_000), load);
        let lane = |lane| Mix::new(&accounts, load, lane, ChaCha8Rng::seed_from_u64(lane));
        let phase = Traffic::new(load, ChaCha8Rng::seed_from_u64(0)).at(0.0);
        let drawn = (0..LANES).flat_map(|index| lane(index).draw(count / LANES, &phase)).collect();
        (accounts, drawn)
    }

    #[test]
    fn nine_picks_in_ten_are_hot_and_nonces_count_up() {
        for zipf in [None, Some(Span::Fixed(1.0))] {
            let (accounts, drawn) = draw(&Load { zipf, invalid: 0.0, ..Load::default() }, 40_000);
            let picks = || drawn.iter().flat_map(|(Payment(from, to, ..), _)| [from, to]);
            let hot = picks().filter(|pick| **pick < 50_000).count();
            assert!((71_500..72_500).contains(&hot), "{hot} of 80,000");
            assert!(picks().all(|pick| !accounts.unseen().contains(pick)));

            let mut nonces = HashMap::new();
            for (Payment(from, _, _, nonce), _) in &drawn {
                assert_eq!(nonces.insert(from, nonce + 1).unwrap_or(0), *nonce);
            }
        }
    }

    #[test]
    fn cold_senders_and_new_receivers_never_repeat() {
        let (senders, cold) = (Senders::All(SendersKind::Cold), Span::Fixed(0.0));
        let load = Load { senders, cold, new: 1.0, invalid: 0.0, ..Load::default() };
        let (_, drawn) = draw(&load, 8000);
        let keys: HashSet<_> = drawn.iter().flat_map(|(Payment(a, b, ..), _)| [a, b]).collect();
        assert_eq!(keys.len(), 16_000);
    }

    #[test]
    fn senders_and_receivers_are_skewed_apart() {
        let load = Load {
            senders: Senders::ColdShare(Span::Fixed(0.75)),
            zipf: Some(Span::Fixed(9.0)),
            receiver_zipf: Some(Span::Fixed(0.0)),
            invalid: 0.0,
            ..Load::default()
        };
        let (_, drawn) = draw(&load, 8000);
        let busy =
            |pick: fn(&Payment) -> Number| drawn.iter().filter(|it| pick(&it.0) < LANES).count();
        assert!((1800..2200).contains(&busy(|payment| payment.0)));
        assert!(busy(|payment| payment.1) < 10);
    }

    #[test]
    fn only_the_flaw_in_the_signature_breaks_it() {
        let (accounts, drawn) = draw(&Load { invalid: 1.0, ..Load::default() }, 40);
        let chain = ChainId([7; 32]);
        for (payment, flaw) in drawn {
            let signed = sign(&accounts, &chain, payment, flaw).is_signed(&chain);
            assert_eq!(signed, flaw != Some(Flaw::Signature));
        }
    }

    #[test]
    fn ground_keys_share_long_prefixes() {
        let (accounts, _) = draw(&Load { ground: 0.5, ground_bits: 18, ..Load::default() }, 8);
        let first_bytes = |number| accounts.population.address(number).key().0[..3].to_vec();
        let close =
            accounts.ground.chunks(2).filter(|two| first_bytes(two[0]) == first_bytes(two[1]));
        assert!(close.count() > 1800);
    }
}
