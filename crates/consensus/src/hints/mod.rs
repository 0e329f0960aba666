//! Hints: the coming leader says which keys its block will touch, so that the other validators can
//! read or fetch their paths before the block exists.
//!
//! A hint binds nobody and decides no vote. Without hints a validator loads a block's paths when
//! the block arrives, and votes later.
//!
//! - **Who.** A hint is signed by the leader of its turn, which must be one of the next few.
//! - **How much.** A turn has a [quota] of messages and of keys.
//! - **When.** Hints are read a few at a time, from the opening of their turn until its block
//!   arrives. So false ones cannot delay the vote before.
//! - **Which way.** In a small set the leader sends to everyone. A large set is divided into groups
//!   of about the square root of its size. The leader sends to one member of each, who passes the
//!   hint on to the others. If that member does not, its group has no hints for one block.

mod quota;
pub(crate) mod wire;

use std::{convert::Infallible, sync::Arc};

use commonware_consensus::types::Round;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Blocker, Receiver, Recipients, Sender};
use commonware_runtime::IoBuf;
use kestrel_ledger::{Genesis, NodeKey, engine};
use kestrel_trie::Key;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, task::JoinSet};

use self::{
    quota::Quota,
    wire::{Hint, MAX_HINTS},
};
use crate::{
    Error,
    host::Host,
    mesh::{Inlet, Outlet},
    progress::Progress,
    roster::Roster,
    routes::{Job, Routes},
};

/// So many hints are read at once, which keeps a disk or a link busy while one is being hashed.
const READ_AT_ONCE: usize = 3;

pub(crate) struct Hints<S = Outlet> {
    outlet: S,
    routes: Arc<Routes>,
    progress: Arc<Progress>,
    key: NodeKey,
    namespace: Vec<u8>,
    quota: Mutex<Quota>,
    /// This node's latest turn, and how many hints it has sent for that.
    sent: Mutex<(Round, u8)>,
    readers: Semaphore,
}

impl<S: Sender<PublicKey = PublicKey>> Hints<S> {
    pub fn new(
        outlet: S,
        routes: Arc<Routes>,
        progress: Arc<Progress>,
        key: NodeKey,
        genesis: &Genesis,
    ) -> Self {
        Self {
            outlet,
            routes,
            progress,
            key,
            namespace: namespace(genesis),
            quota: Mutex::default(),
            sent: Mutex::new((Round::zero(), 0)),
            readers: Semaphore::new(READ_AT_ONCE),
        }
    }

    /// Tells the other validators of `keys` that this node's block in `round` is likely to touch.
    pub fn send(&self, roster: &Roster, round: Round, keys: &[Key]) {
        let number = {
            let mut sent = self.sent.lock();
            let number = if sent.0 == round { sent.1 } else { 0 };
            *sent = (round, number.saturating_add(1));
            number
        };
        if number >= MAX_HINTS || keys.is_empty() {
            return;
        }
        let mut to = self.routes.draw(roster, round, Job::Relay);
        to.retain(|&index| Some(index) != roster.me());
        if !self.routes.is_direct(roster) {
            to = one_of_each_group(&to, roster.set.len());
        }
        let hint = Hint::sign(self.key.mesh(), &self.namespace, round, number, keys);
        self.send_to(roster, to.into_iter(), hint.encode());
    }

    /// Records that the block of `round` is here, so that no more of its hints are read.
    pub fn proposed(&self, round: Round) {
        let mut quota = self.quota.lock();
        if let Some((_, now)) = self.progress.current() {
            quota.forget_before(now);
        }
        quota.proposed(round);
    }

    /// Records that a block of so many transfers was valid.
    pub fn executed(&self, transfers: usize) {
        self.quota.lock().executed(transfers);
    }

    /// Takes the others' hints, passes them on, and has `host` read them.
    pub async fn listen(
        self: Arc<Self>,
        mut inlet: Inlet,
        host: Arc<dyn Host>,
        mut blocker: impl Blocker<PublicKey = PublicKey>,
    ) -> Result<Infallible, Error> {
        let mut reads = JoinSet::new();
        while let Ok((peer, bytes)) = inlet.recv().await {
            while reads.try_join_next().is_some() {}
            match self.receive(&peer, bytes) {
                Ok(Some(hint)) => _ = reads.spawn(self.clone().read(hint, host.clone())),
                Ok(None) => {}
                Err(Invalid) => {
                    tracing::warn!(%peer, "a validator sent an invalid hint");
                    blocker.block(peer);
                }
            }
        }
        Err(Error::Stopped("the mesh"))
    }

    /// `None` for a hint that is over its turn's quota, which an honest relay may have sent.
    fn receive(&self, peer: &PublicKey, bytes: IoBuf) -> Result<Option<Hint>, Invalid> {
        let hint = Hint::decode(bytes.clone()).ok_or(Invalid)?;
        let Some((roster, now)) = self.progress.current() else { return Ok(None) };
        let (round, mut quota) = (hint.round, self.quota.lock());
        quota.forget_before(now);
        if !quota.allows(now, round, hint.number, hint.key_count()) {
            return Ok(None);
        }
        if !hint.is_signed_by(roster.leader(round), &self.namespace) {
            return Err(Invalid);
        }
        quota.spend(round, hint.number, hint.key_count());
        if let Some(me) = roster.me()
            && peer == roster.leader(round)
            && !self.routes.is_direct(&roster)
        {
            let leader = roster.turn(round.view().get()).leader;
            let others = group_of(me, roster.set.len()).filter(|it| ![me, leader].contains(it));
            self.send_to(&roster, others, bytes);
        }
        Ok(Some(hint))
    }

    /// A read that has begun is left to the application, also if the quorum moves on: this node's own execution of
    /// the block may be waiting for it.
    async fn read(self: Arc<Self>, hint: Hint, host: Arc<dyn Host>) {
        self.progress.wait_for(|now| now.round >= hint.round).await;
        let _reader = self.readers.acquire().await;
        let Some((roster, now)) = self.progress.current() else { return };
        if now == hint.round && !self.quota.lock().is_proposed(now) {
            host.read_ahead(roster.turn(now.view().get()), hint.keys()).await;
        }
    }

    fn send_to(&self, roster: &Roster, to: impl Iterator<Item = usize>, message: IoBuf) {
        let to = to.map(|index| roster.voters()[index].clone()).collect();
        self.outlet.clone().send(Recipients::Some(to), message, false);
    }
}

/// A message that no honest validator sends or passes on.
struct Invalid;

/// What sets the signature of a hint apart from all others, and from those on other chains.
pub(crate) fn namespace(genesis: &Genesis) -> Vec<u8> {
    [engine::namespace(genesis.chain_id()).as_slice(), b"_HINT"].concat()
}

/// The validators whose indices leave the same remainder as `member`'s, in a set of this `size`.
fn group_of(member: usize, size: usize) -> impl Iterator<Item = usize> {
    (member % size.isqrt()..size).step_by(size.isqrt())
}

/// For each group, the first of its members in `drawn`.
fn one_of_each_group(drawn: &[usize], size: usize) -> Vec<usize> {
    let first = |group| drawn.iter().copied().find(|index| index % size.isqrt() == group);
    (0..size.isqrt()).filter_map(first).collect()
}

#[cfg(test)]
mod tests;
