//! Lets each signed message count once. No I/O.

use std::collections::BTreeSet;

/// The *stamps* that one signer has used. A stamp is a number that rises with the signer's clock.
#[derive(Debug, Default)]
pub struct Spent<const REMEMBERED: usize = 1024>(BTreeSet<u64>);

impl<const REMEMBERED: usize> Spent<REMEMBERED> {
    /// Says whether the stamp was unused. Only the latest are remembered, so any older one counts as used.
    pub fn spend(&mut self, stamp: u64) -> bool {
        self.0.insert(stamp) && (self.0.len() <= REMEMBERED || self.0.pop_first() != Some(stamp))
    }

    /// Forgets the stamps below `oldest`, which the caller must refuse by their age.
    pub fn forget_below(&mut self, oldest: u64) {
        self.0.extract_if(..oldest, |_| true).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamps_may_come_out_of_order_but_never_twice_however_many_follow() {
        const REMEMBERED: usize = 1024;
        let (mut spent, end) = (Spent::<REMEMBERED>::default(), 4 * REMEMBERED as u64);
        assert!((0..end).all(|stamp| spent.spend(stamp ^ 15)));
        assert!(!(0..end).any(|stamp| spent.spend(stamp)));
        assert_eq!(spent.0.len(), REMEMBERED);
    }
}
