//! Checks each transfer's signature once, whether it comes from a client, a peer or a block.
//!
//! The memory of good signatures is apart from the pool, so a vote never waits for the pool's lock.

use kestrel_ledger::{ChainId, Transfer, Wire, all_signed, badly_signed};
use kestrel_trie::{side_by_side, threads_for};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use crate::{params::TRANSFERS_IN_FLIGHT, recent::Recent};

/// A signature costs about as much as so many keys of the trie.
const KEYS_A_SIGNATURE: usize = 4;

/// A salted hash of a whole transfer. Its id would not do, for that leaves the signature out.
type Fingerprint = [u8; 16];

pub(crate) struct Signatures {
    chain: ChainId,
    /// Secret, so that nobody can search for a bad transfer with the fingerprint of a good one.
    salt: [u8; 16],
    good: Mutex<Recent<Fingerprint, ()>>,
}

impl Signatures {
    pub fn new(chain: ChainId) -> Self {
        Self { chain, salt: rand::random(), good: Mutex::new(Recent::new(TRANSFERS_IN_FLIGHT)) }
    }

    /// Whether every signature holds.
    pub fn all_hold(&self, transfers: &[Transfer]) -> bool {
        let (places, fingerprints) = self.unknown(transfers);
        let hold = all_signed(&self.chain, places.iter().map(|&place| &transfers[place]));
        if hold {
            self.remember(fingerprints);
        }
        hold
    }

    /// The same for a block, on as many cores as it is worth.
    pub fn all_hold_in_parallel(&self, transfers: &[Transfer]) -> bool {
        let threads = threads_for(KEYS_A_SIGNATURE * transfers.len());
        let parts = transfers.chunks(transfers.len().div_ceil(threads).max(1));
        !side_by_side(parts, |part| self.all_hold(part)).contains(&false)
    }

    /// The indices, ascending, of the transfers whose signature does not hold.
    pub fn bad(&self, transfers: &[Transfer]) -> Vec<usize> {
        let (places, fingerprints) = self.unknown(transfers);
        let unknown: Vec<_> = places.iter().map(|&place| transfers[place]).collect();
        let bad = badly_signed(&self.chain, &unknown);
        let good = (0..).zip(fingerprints).filter(|(index, _)| bad.binary_search(index).is_err());
        self.remember(good.map(|(_, fingerprint)| fingerprint));
        bad.into_iter().map(|index| places[index]).collect()
    }

    /// The indices and fingerprints of the transfers that are not known to be well signed.
    fn unknown(&self, transfers: &[Transfer]) -> (Vec<usize>, Vec<Fingerprint>) {
        let fingerprints: Vec<_> = transfers.iter().map(|it| self.fingerprint(it)).collect();
        let good = self.good.lock();
        fingerprints.into_iter().enumerate().filter(|(_, it)| good.get(it).is_none()).unzip()
    }

    fn remember(&self, fingerprints: impl IntoIterator<Item = Fingerprint>) {
        let mut good = self.good.lock();
        fingerprints.into_iter().for_each(|fingerprint| good.insert(fingerprint, ()));
    }

    fn fingerprint(&self, transfer: &Transfer) -> Fingerprint {
        let hash = Sha256::new_with_prefix(self.salt).chain_update(transfer.to_bytes()).finalize();
        hash.as_chunks().0[0]
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{Address, testing::account_key};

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
    fn one_forgery_anywhere_spoils_a_block() {
        let transfers = payments(3001);
        assert!(Signatures::new(CHAIN).all_hold_in_parallel(&transfers));
        assert!(Signatures::new(CHAIN).all_hold_in_parallel(&[]));
        for place in [0, 1500, 3000] {
            let mut forged = transfers.clone();
            forged[place].amount += 1;
            assert!(!Signatures::new(CHAIN).all_hold_in_parallel(&forged));
        }
    }
}
