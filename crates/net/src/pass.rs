//! How a validator shows that it is one, so that strangers cannot take its place in a queue.
//!
//! A pass is its key, a stamp, and its signature of the chain, the address that it is calling and the
//! stamp, in hex. It buys precedence and never trust. Whoever reads the traffic can copy it, so it counts
//! at one node, on the first connection that shows it there, and for a while.

use std::{
    collections::HashMap,
    time::{Duration, SystemTime},
};

use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::{
    Signer, Verifier,
    ed25519::{PrivateKey, PublicKey, Signature},
};
use http::{HeaderMap, HeaderValue};
use kestrel_limit::Spent;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Peer,
    params::{PASS_COST, PASS_LASTS, PASS_RENEWAL, PASS_SKEW},
};

const PASS_HEADER: &str = "kestrel-dated-pass";
const NAMESPACE: &[u8] = b"kestrel/pass/v2";
/// A stamp is the seconds since 1970, and then so many random bits.
const RANDOM_BITS: u32 = 28;

pub(crate) type Key = [u8; 32];

pub(crate) struct Passes {
    network_id: [u8; 32],
    /// What callers know this node as.
    name: Peer,
    /// Only while this node is a validator.
    own: Option<PrivateKey>,
    validators: HashMap<Key, Mutex<Spent>>,
    wall_clock: fn() -> Duration,
}

/// What this node shows on a connection that it has dialled.
#[derive(Default)]
pub(crate) struct Showing {
    /// With when it was signed, by both clocks.
    dated: Option<(HeaderValue, Instant, Duration)>,
}

/// What a caller has shown on its connection.
#[derive(Default)]
pub(crate) struct Shown {
    last: Option<HeaderValue>,
    /// It is kept until its signer is a validator, which this node may learn later than the signer,
    /// and until its date fits a clock that may yet be put right.
    unspent: Option<(Key, u64)>,
    dated: Option<(Key, Instant)>,
}

impl Passes {
    pub(crate) fn new(network_id: [u8; 32], name: Peer) -> Self {
        Self { network_id, name, own: None, validators: HashMap::new(), wall_clock }
    }

    pub(crate) fn set_keys(&mut self, own: &PrivateKey, validators: Vec<(Key, Peer)>) {
        let me = own.public_key();
        let listed = validators.iter().find(|(key, _)| key[..] == me[..]);
        self.own = listed.map(|_| own.clone());
        if let Some((_, name)) = listed {
            self.name = name.clone();
        }
        let mut before = std::mem::take(&mut self.validators);
        for (key, _) in validators {
            self.validators.insert(key, before.remove(&key).unwrap_or_default());
        }
    }

    pub(crate) fn is_member(&self, key: &Key) -> bool {
        self.validators.contains_key(key)
    }

    /// How many validators may lie.
    pub(crate) fn faults(&self) -> usize {
        self.validators.len().saturating_sub(1) / 3
    }

    pub(crate) fn has_own(&self) -> bool {
        self.own.is_some()
    }

    /// Adds a pass for `server` to a request's headers, if this node is a validator.
    pub(crate) fn show(&self, server: &Peer, showing: &mut Showing, headers: &mut HeaderMap) {
        let Some(own) = &self.own else { return };
        let now = (self.wall_clock)();
        showing
            .dated
            .take_if(|(_, signed, date)| signed.elapsed().max(date.abs_diff(now)) >= PASS_RENEWAL);
        let (pass, ..) = showing.dated.get_or_insert_with(|| {
            let stamp = now.as_secs() << RANDOM_BITS | rand::random_range(0..1 << RANDOM_BITS);
            let signature = own.sign(NAMESPACE, &self.statement(server, stamp));
            let pass = hex::encode((own.public_key(), stamp, signature).encode());
            (pass.try_into().expect("hex is a valid header"), Instant::now(), now)
        });
        headers.insert(PASS_HEADER, pass.clone());
    }

    /// Checks the pass in a request's headers, unless it is the last one again. Returns what that has cost.
    pub(crate) fn check(&self, shown: &mut Shown, headers: &HeaderMap) -> u32 {
        let pass = headers.get(PASS_HEADER);
        let Some(pass) = pass.filter(|pass| shown.last.as_ref() != Some(pass)) else { return 0 };
        shown.last = Some(pass.clone());
        let bytes = bytes::Bytes::from(hex::decode(pass).unwrap_or_default());
        if let Ok((key, stamp, signature)) = <(PublicKey, u64, Signature)>::decode(bytes)
            && key.verify(NAMESPACE, &self.statement(&self.name, stamp), &signature)
        {
            shown.unspent = key[..].try_into().ok().zip(Some(stamp));
        }
        PASS_COST
    }

    /// The validator that a caller counts as now.
    pub(crate) fn validator(&self, shown: &mut Shown) -> Option<Key> {
        if let Some((key, stamp)) = shown.unspent
            && let Some(spent) = self.validators.get(&key)
            && (self.wall_clock)().abs_diff(Duration::from_secs(stamp >> RANDOM_BITS)) <= PASS_SKEW
        {
            shown.unspent = None;
            if spent.lock().spend(stamp) {
                shown.dated = Some((key, Instant::now()));
            }
        }
        let dated = shown.dated.filter(|(_, at)| at.elapsed() < PASS_LASTS).map(|(key, _)| key);
        dated.filter(|key| self.validators.contains_key(key))
    }

    fn statement(&self, server: &Peer, stamp: u64) -> Vec<u8> {
        [&self.network_id, server.as_str().as_bytes(), &stamp.to_be_bytes()].concat()
    }
}

fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_counts_as_soon_as_a_wrong_clock_at_either_end_is_put_right() {
        let (own, name) = (PrivateKey::from_seed(0), "node:1".parse::<Peer>().unwrap());
        let key = own.public_key()[..].try_into().unwrap();
        for wrong in 0..2 {
            let mut ends = [(); 2].map(|()| Passes::new([1; 32], name.clone()));
            ends.iter_mut().for_each(|it| it.set_keys(&own, vec![(key, name.clone())]));
            let (mut showing, mut shown, mut headers) = Default::default();
            let clocks: [fn() -> Duration; 2] = [|| wall_clock() - 2 * PASS_SKEW, wall_clock];
            let verdicts = clocks.map(|clock| {
                ends[wrong].wall_clock = clock;
                ends[0].show(&name, &mut showing, &mut headers);
                ends[1].check(&mut shown, &headers);
                ends[1].validator(&mut shown)
            });
            assert_eq!(verdicts, [None, Some(key)], "end {wrong}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_stays_a_validators_only_while_its_pass_is_renewed() {
        let (own, name) = (PrivateKey::from_seed(0), "node:1".parse::<Peer>().unwrap());
        let (key, mut passes) =
            (own.public_key()[..].try_into().unwrap(), Passes::new([1; 32], name.clone()));
        passes.set_keys(&own, vec![(key, name.clone())]);
        let (mut showing, mut shown, mut headers) = Default::default();
        for is_renewed in [true, true, false, true] {
            if is_renewed {
                passes.show(&name, &mut showing, &mut headers);
            }
            passes.check(&mut shown, &headers);
            assert_eq!(passes.validator(&mut shown), is_renewed.then_some(key));
            tokio::time::advance(PASS_LASTS).await;
        }
    }
}
