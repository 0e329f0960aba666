//! What each leader's word has made this node read, and no block has borne out.
//!
//! Slices cost a leader little. They cost each validator twice their bytes, and a joiner the paths of all their keys.
//! So a leader that is in debt has its slices left unread, and few of them passed on before it proposes. Its blocks
//! still get their votes, and each that is notarized pays off as many transfers as it holds.

use std::collections::HashMap;

use commonware_cryptography::ed25519::PublicKey;
use parking_lot::Mutex;

/// An honest leader's turn may fail too, and so few transfers delay nobody.
pub(super) const FORGIVEN: usize = 4096;

/// In transfers.
#[derive(Default)]
pub(crate) struct Unproven(Mutex<HashMap<PublicKey, usize>>);

impl Unproven {
    pub fn is_in_debt(&self, leader: &PublicKey) -> bool {
        self.0.lock().get(leader).is_some_and(|debt| *debt > FORGIVEN)
    }

    pub fn read(&self, leader: &PublicKey, transfers: usize) {
        *self.0.lock().entry(leader.clone()).or_default() += transfers;
    }

    pub fn notarized(&self, leader: &PublicKey, transfers: usize) {
        self.0.lock().entry(leader.clone()).and_modify(|it| *it = it.saturating_sub(transfers));
    }
}
