//! Charges each address for the handshakes that it begins. Told the time.
//!
//! Anyone can name a validator, and so have this node check a signature. All strangers share one rate,
//! and whoever has had most of it is hung up on. Validators' addresses share another.

use std::{
    collections::HashSet,
    net::IpAddr,
    time::{Duration, Instant},
};

use kestrel_ledger::MAX_VALIDATORS;
use kestrel_limit::Allowance;
use kestrel_net::{PerClass, address_block};

/// Every validator may be behind one address, and all may start at once.
const HANDSHAKES_A_SECOND: u32 = 2 * MAX_VALIDATORS as u32;
const REMEMBERED: usize = 4 * MAX_VALIDATORS;

pub(crate) struct Callers {
    rates: PerClass<Allowance<IpAddr>>,
    /// The latest addresses of validators, and those before.
    known: [HashSet<IpAddr>; 2],
}

impl Default for Callers {
    fn default() -> Self {
        let rate = || Allowance::per_second(HANDSHAKES_A_SECOND, Duration::from_secs(1), 1);
        Self { rates: PerClass::new(rate), known: Default::default() }
    }
}

impl Callers {
    /// A validator is listed at this address, or has called from it.
    pub fn know(&mut self, ip: IpAddr) {
        if self.known[0].insert(address_block(ip)) && self.known[0].len() >= REMEMBERED {
            self.known[1] = std::mem::take(&mut self.known[0]);
        }
    }

    /// Counts a new connection, unless it is to be closed unread.
    pub fn admit(&mut self, ip: IpAddr, now: Instant) -> bool {
        let (block, PerClass { strangers, validators }) = (address_block(ip), &mut self.rates);
        let is_known = self.known.iter().any(|it| it.contains(&block));
        if is_known { validators } else { strangers }.take(now, block, 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strangers_share_one_rate_however_many_they_are_and_keep_no_validator_out() {
        for addresses in [1, 16, 50_000] {
            let (mut callers, start, mut admitted) = (Callers::default(), Instant::now(), 0);
            let (known, new) = ([10, 0, 0, 1].into(), [10, 0, 0, 2].into());
            callers.know(known);
            for call in 0..200_000_u32 {
                let now = start + Duration::from_micros(50) * call;
                admitted += u32::from(callers.admit((call % addresses).to_be_bytes().into(), now));
                if call % 10_000 == 0 {
                    assert!(callers.admit(known, now));
                    assert!(addresses > 16 || callers.admit(new, now));
                }
            }
            assert!(admitted < 13 * HANDSHAKES_A_SECOND, "{addresses} had {admitted} in 10 s");
        }
    }
}
