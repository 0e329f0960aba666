//! Whom a node of a private network deals with. No I/O.
//!
//! A *private* node dials only with TLS, and deals only with the validators of its newest set, those that
//! have just left, and the keys on its list. Each call is judged anew, so a key that is struck off loses its open connections too.
//!
//! A node that is not private would pass on to anybody what it is given. So a follower must say that it is
//! private itself. A validator need not, so that a running network can be closed one node at a time.
//! Instead it closes itself, with an empty list, once more validators say that they are private than can lie.

use std::{
    collections::HashSet,
    fmt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Instant,
};

use commonware_cryptography::{Signer, ed25519::PrivateKey};
use parking_lot::{Mutex, RwLock};

use crate::{
    Peer,
    handshake::Reported,
    pass::{Key, Passes},
    tls::Tls,
};

/// With no key of its own, as in a command, it is not private and speaks no TLS.
#[derive(Default)]
pub(crate) struct Privacy {
    pub(crate) tls: Option<Tls>,
    own: Key,
    /// Whether its operator has made it private. Only that is told in replies, or no network could be opened again.
    pub(crate) is_configured: bool,
    /// Whether it has become private since, and the validators whose replies say that they are.
    is_closed: AtomicBool,
    private_validators: Mutex<HashSet<Key>>,
    listed: RwLock<HashSet<Key>>,
    recent: RwLock<HashSet<Key>>,
    /// The validators that have refused a call without TLS.
    insisting: Mutex<HashSet<Peer>>,
    reported: Mutex<Reported<String>>,
}

impl Privacy {
    pub(crate) fn new(own: &PrivateKey, listed: Option<HashSet<Key>>) -> Self {
        Self {
            tls: Some(Tls::new(own).expect("any 32 bytes are an Ed25519 key")),
            own: own.public_key()[..].try_into().expect("it has 32 bytes"),
            is_configured: listed.is_some(),
            listed: listed.unwrap_or_default().into(),
            ..Self::default()
        }
    }

    pub(crate) fn is_private(&self) -> bool {
        self.is_configured || self.is_closed.load(Relaxed)
    }

    pub(crate) fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }

    /// Notes whether a reply from the holder of `key` said that it is private.
    pub(crate) fn hear(&self, key: Key, is_private: bool, passes: &Passes) {
        if !self.is_private() {
            let mut keys = self.private_validators.lock();
            keys.insert(key);
            keys.retain(|it| passes.is_member(it) && (is_private || *it != key));
            if keys.len() > passes.faults() {
                self.close();
            }
        }
    }

    pub(crate) fn list(&self, keys: HashSet<Key>) {
        *self.listed.write() = keys;
    }

    pub(crate) fn set_recent(&self, keys: impl Iterator<Item = Key>) {
        *self.recent.write() = keys.collect();
    }

    /// Whether the holder of `key` may be told everything. Its own key is that of its standby too.
    pub(crate) fn admits(&self, key: Option<Key>, passes: &Passes) -> bool {
        let is_listed =
            |key| [&self.listed, &self.recent].iter().any(|it| it.read().contains(&key));
        !self.is_private()
            || key.is_some_and(|it| it == self.own || passes.is_member(&it) || is_listed(it))
    }

    /// The same for a caller, which says whether it is private.
    pub(crate) fn admits_caller(
        &self,
        key: Option<Key>,
        is_private: bool,
        passes: &Passes,
    ) -> bool {
        let is_admitted = self.admits(key, passes);
        let Some(key) = key.filter(|_| self.is_private() && is_admitted && !is_private) else {
            return is_admitted;
        };
        let (is_validator, key) = (passes.is_member(&key), hex::encode(key));
        self.report(format_args!("the node {key} answers anybody: set `admitted` in its config"));
        is_validator
    }

    /// The means to encrypt a new connection to `peer`, if it must be.
    pub(crate) fn tls_for(&self, peer: &Peer) -> Option<&Tls> {
        self.tls.as_ref().filter(|_| self.is_private() || self.insisting.lock().contains(peer))
    }

    /// Notes whether a validator wants TLS. True if new connections to it will have that.
    pub(crate) fn insists(&self, validator: &Peer, insists: bool) -> bool {
        match insists {
            true => self.insisting.lock().insert(validator.clone()),
            false => self.insisting.lock().remove(validator),
        };
        self.tls_for(validator).is_some()
    }

    pub(crate) fn report_refused_by(&self, peer: &Peer) {
        let own = hex::encode(self.own);
        self.report(format_args!(
            "{peer} is private and refuses this node: it must admit the key {own}, \
             and this node must have `admitted` in its config"
        ));
    }

    /// Logs each line now and then, and only so many different ones.
    pub(crate) fn report(&self, line: fmt::Arguments<'_>) {
        if self.reported.lock().is_news(line.to_string(), Instant::now()) {
            tracing::warn!("{line}");
        }
    }
}
