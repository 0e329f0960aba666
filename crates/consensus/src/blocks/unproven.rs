//! What each leader's word has made this node take in, and no block has borne out.
//!
//! Slices cost a leader little. They cost each validator twice their bytes, and a joiner the paths of all their keys.
//! So a leader that is in debt has its slices left unread, and few of them passed on before it proposes. Its blocks
//! still get their votes, and each that is notarized pays off as many transfers as it holds.

use std::collections::HashMap;

use commonware_consensus::types::Round;
use commonware_cryptography::ed25519::PublicKey;
use kestrel_ledger::Transfer;
use parking_lot::Mutex;

/// An honest leader's turn may fail too, and so few transfers delay nobody.
pub(super) const FORGIVEN: usize = 4096;

/// More than a header takes, or a slice besides its transfers.
const FREE_BYTES: usize = 1024;

#[derive(Default)]
pub(crate) struct Unproven(Mutex<HashMap<PublicKey, Account>>);

/// In transfers.
#[derive(Default)]
struct Account {
    debt: usize,
    /// The newest turn that was charged, and its part of the debt.
    newest: (Round, usize),
}

impl Unproven {
    /// A turn is not due while this node is still in it, `now`. A leader may have the next turn too, as at
    /// an epoch's end, and begins that before the first is notarized.
    pub fn is_in_debt(&self, leader: &PublicKey, now: Round) -> bool {
        self.0.lock().get(leader).is_some_and(|Account { debt, newest: (round, part) }| {
            *debt > FORGIVEN + if *round >= now { *part } else { 0 }
        })
    }

    /// The leader has signed the label of a slice of so many `bytes`.
    pub fn sent(&self, leader: &PublicKey, round: Round, bytes: usize) {
        let transfers = bytes.saturating_sub(FREE_BYTES) / Transfer::SIZE;
        let mut accounts = self.0.lock();
        let Account { debt, newest } = accounts.entry(leader.clone()).or_default();
        *newest = (round, transfers + if newest.0 == round { newest.1 } else { 0 });
        *debt += transfers;
    }

    pub fn notarized(&self, leader: &PublicKey, transfers: usize) {
        if let Some(Account { debt, .. }) = self.0.lock().get_mut(leader) {
            *debt = debt.saturating_sub(transfers);
        }
    }
}
