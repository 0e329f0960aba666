//! Checks each unit's signatures once, whether it comes from a client, a peer or a block.
//!
//! The memory of good signatures is apart from the pool, so a vote never waits for the pool's lock.

use kestrel_ledger::{Block, ChainId, Transfer, Unit, Wire, badly_signed, units_signed};
use kestrel_trie::{side_by_side, threads_for};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use crate::{
    params::{BLOCKS_IN_FLIGHT, TRANSFERS_IN_FLIGHT},
    recent::Recent,
};

/// A signature costs about as much as so many keys of the trie.
const KEYS_A_SIGNATURE: usize = 4;

/// A salted hash of a whole unit. Its id would not do, for that leaves the signatures out.
type Fingerprint = [u8; 16];

pub(crate) struct Signatures {
    chain: ChainId,
    /// Secret, so that nobody can search for a bad transfer with the fingerprint of a good one.
    salt: [u8; 16],
    good: Mutex<Recent<Fingerprint, ()>>,
    /// The digests of bodies whose signatures all hold.
    bodies: Mutex<Recent<kestrel_ledger::Digest, ()>>,
    /// A block comes right behind its last slices. Side by side, both would check the same signatures.
    all_cores: Mutex<()>,
}

/// A unit that is not known to be well signed.
#[derive(Clone)]
struct Unknown<'a> {
    index: usize,
    unit: Unit<'a>,
    fingerprint: Fingerprint,
}

impl Signatures {
    pub fn new(chain: ChainId) -> Self {
        let good = Mutex::new(Recent::new(TRANSFERS_IN_FLIGHT));
        let bodies = Mutex::new(Recent::new(BLOCKS_IN_FLIGHT));
        Self { chain, salt: rand::random(), good, bodies, all_cores: Mutex::default() }
    }

    /// Whether every signature holds.
    pub fn all_hold(&self, transfers: &[Transfer]) -> bool {
        self.check(&self.unknown(transfers))
    }

    /// The same for a block or a slice, on as many cores as it is worth. `None` if it is no longer wanted
    /// when its turn comes.
    pub fn all_hold_in_parallel(
        &self,
        transfers: &[Transfer],
        is_wanted: impl FnOnce() -> bool,
    ) -> Option<bool> {
        let parts = Unit::batches(transfers, part_length(transfers.len(), 1));
        let mut unknown = side_by_side(parts, |part| self.unknown(part)).concat();
        if unknown.is_empty() {
            return Some(true);
        }
        let records: usize = unknown.iter().map(|it| it.unit.records().len()).sum();
        let weight = KEYS_A_SIGNATURE * records / unknown.len();
        let _turn = self.all_cores.lock();
        if !is_wanted() {
            return None;
        }
        self.leave_out_known(&mut unknown);
        let parts = unknown.chunks(part_length(unknown.len(), weight));
        Some(!side_by_side(parts, |part| self.check(part)).contains(&false))
    }

    /// The same for a block. The digest of its body covers the signatures.
    pub fn hold_in(&self, block: &Block, is_wanted: impl FnOnce() -> bool) -> Option<bool> {
        let body = block.header().body;
        let is_known = self.bodies.lock().get(&body).is_some();
        let hold = is_known || self.all_hold_in_parallel(block.unit_records(), is_wanted)?;
        if hold {
            self.bodies.lock().insert(body, ());
        }
        Some(hold)
    }

    /// The indices, ascending, of the units whose signatures do not all hold.
    pub fn bad(&self, transfers: &[Transfer]) -> Vec<usize> {
        let unknown = self.unknown(transfers);
        let bad = badly_signed(&self.chain, &Vec::from_iter(unknown.iter().map(|it| it.unit)));
        let bad = Vec::from_iter(bad.into_iter().map(|at| unknown[at].index));
        self.remember(unknown.iter().filter(|it| bad.binary_search(&it.index).is_err()));
        bad
    }

    fn check(&self, unknown: &[Unknown<'_>]) -> bool {
        let hold = units_signed(&self.chain, unknown.iter().map(|it| it.unit));
        if hold {
            self.remember(unknown.iter());
        }
        hold
    }

    fn unknown<'a>(&self, transfers: &'a [Transfer]) -> Vec<Unknown<'a>> {
        let each = |(index, unit)| Unknown { index, unit, fingerprint: self.fingerprint(unit) };
        let mut unknown = Vec::with_capacity(transfers.len());
        unknown.extend(Unit::all(transfers).enumerate().map(each));
        self.leave_out_known(&mut unknown);
        unknown
    }

    fn leave_out_known(&self, unknown: &mut Vec<Unknown<'_>>) {
        let good = self.good.lock();
        unknown.retain(|it| good.get(&it.fingerprint).is_none());
    }

    fn remember<'a>(&self, checked: impl Iterator<Item = &'a Unknown<'a>>) {
        let mut good = self.good.lock();
        checked.for_each(|it| good.insert(it.fingerprint, ()));
    }

    fn fingerprint(&self, unit: Unit<'_>) -> Fingerprint {
        let mut hasher = Sha256::new_with_prefix(self.salt);
        unit.records().iter().for_each(|it| hasher.update(it.to_bytes()));
        hasher.finalize().as_chunks().0[0]
    }
}

/// How many of some `items` one thread takes, if one costs as much as so many `keys` of the trie.
fn part_length(items: usize, keys: usize) -> usize {
    items.div_ceil(threads_for(keys * items)).max(1)
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{
        Address,
        testing::{Committee, account_key},
    };
    use kestrel_trie::Hash;

    use super::*;

    const CHAIN: ChainId = ChainId([1; 32]);

    fn payments(count: u64) -> Vec<Transfer> {
        let key = account_key(0);
        (0..count).map(|nonce| key.transfer(&CHAIN, Address([2; 32]), 1, nonce)).collect()
    }

    #[test]
    fn a_good_transfer_vouches_for_no_other_bytes() {
        let (signatures, mut transfers) = (Signatures::new(CHAIN), payments(4));
        assert!(signatures.all_hold(&transfers));
        transfers[1].signature.0[0] ^= 1;
        transfers[3].amount += 1;
        // Twice, since a check that failed must leave nothing behind.
        for _ in 0..2 {
            assert!(!signatures.all_hold(&transfers));
            assert_eq!(signatures.bad(&transfers), [1, 3]);
        }
    }

    #[test]
    fn a_good_bundle_vouches_for_no_part_of_it_and_for_no_other_terms() {
        for keys in [1, 3] {
            let bundle = crate::testing::bundle(keys, &[8, 9], 0, kestrel_ledger::Deadline::NONE);
            let whole = Vec::from_iter(bundle.iter().map(|it| it.1));
            let signatures = Signatures::new(ChainId([0; 32]));
            assert_eq!(signatures.all_hold_in_parallel(&whole.repeat(400), || true), Some(true));
            let mut dearer = whole.clone();
            dearer[0].amount += 1;
            for forged in [&whole[..1], &whole[..2], &whole[1..], &whole[2..], &dearer] {
                assert!(!signatures.all_hold(forged));
                assert_eq!(signatures.bad(forged), [0]);
            }
        }
    }

    #[test]
    fn a_good_block_vouches_for_no_other_signatures() {
        let (signatures, mut transfers) = (Signatures::new(CHAIN), payments(4));
        let header = Committee::new(4, 60, Hash::EMPTY).genesis().block().header().clone();
        assert_eq!(
            signatures.hold_in(&Block::seal(header.clone(), transfers.clone()), || true),
            Some(true)
        );
        transfers[1].signature.0[0] ^= 1;
        let forged = Block::seal(header, transfers);
        assert!(
            signatures.hold_in(&forged, || true) == Some(false)
                && signatures.hold_in(&forged, || true) == Some(false)
        );
    }

    #[test]
    fn a_check_that_is_not_wanted_when_its_turn_comes_is_not_made_and_vouches_for_nothing() {
        let (signatures, mut transfers) = (Signatures::new(CHAIN), payments(4));
        transfers[1].amount += 1;
        let header = Committee::new(4, 60, Hash::EMPTY).genesis().block().header().clone();
        let forged = Block::seal(header, transfers);
        assert_eq!(signatures.hold_in(&forged, || !signatures.all_cores.is_locked()), None);
        assert_eq!(signatures.hold_in(&forged, || true), Some(false));
    }

    #[test]
    fn one_forgery_anywhere_spoils_a_block() {
        let transfers = payments(3001);
        assert_eq!(Signatures::new(CHAIN).all_hold_in_parallel(&transfers, || true), Some(true));
        assert_eq!(Signatures::new(CHAIN).all_hold_in_parallel(&[], || true), Some(true));
        for place in [0, 1500, 3000] {
            let mut forged = transfers.clone();
            forged[place].amount += 1;
            assert_eq!(Signatures::new(CHAIN).all_hold_in_parallel(&forged, || true), Some(false));
        }
    }
}
