//! Hints: the coming leader says which keys its block will touch, so that the other validators can
//! read or fetch their paths before the block exists.
//!
//! A hint binds nobody and decides no vote. Without hints a validator loads a block's paths when
//! the block arrives, and votes later.
//!
//! - **Who.** A hint is signed by the leader of its turn, which must be one of the next few. An honest
//!   leader begins two blocks before its own. Its *early* hints name the transfers that the block in
//!   between will take, so they stand in for that leader's, should it send none or false ones.
//! - **How much.** A turn has a [quota] of messages and of keys.
//! - **When.** A turn's hints are read a few at a time, from the opening of the turn before until its
//!   own block arrives. So two turns share the time that votes leave, and false hints get half of it.
//! - **Which way.** In a small set the leader sends to everyone. A large set is divided into groups
//!   of about the square root of its size. The leader sends to one member of each, who passes the
//!   hint on to the others. If that member does not, its group has no hints for one block.

mod quota;
pub(crate) mod wire;

use std::{collections::BTreeMap, pin::pin, sync::Arc};

use commonware_consensus::types::{Round, View};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Blocker, Recipients, Sender};
use commonware_runtime::IoBuf;
use kestrel_ledger::{Genesis, NodeKey, engine};
use kestrel_trie::Key;
use parking_lot::Mutex;
use tokio::{
    sync::{
        Semaphore,
        mpsc::{UnboundedSender, unbounded_channel},
    },
    task::JoinSet,
};

use self::{
    quota::Quota,
    wire::{Hint, MAX_HINTS},
};
use crate::{
    application::Application,
    error::Error,
    progress::Progress,
    roster::Roster,
    transport::{
        channel::{Inlet, Outlet},
        routes::{Job, Routes},
    },
};

/// So many hints of a turn are read at once, which keeps a disk or a link busy while one is being hashed.
const READ_AT_ONCE: usize = 3;

pub(crate) struct Hints<S = Outlet> {
    outlet: S,
    routes: Arc<Routes>,
    progress: Arc<Progress>,
    key: NodeKey,
    namespace: Vec<u8>,
    quota: Mutex<Quota>,
    sent: Mutex<Sent>,
}

/// What this node has hinted for its latest turn.
#[derive(Clone, Copy, Default)]
struct Sent {
    round: Round,
    hints: u8,
    keys: usize,
}

/// Whether the parent of a leader's block is here.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Notice {
    /// It is not. Such hints may use half of the turn's quota.
    Early,
    Due,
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
            sent: Mutex::default(),
        }
    }

    /// Runs the application's `work` for this node's turn in `round`, and sends its hints.
    pub async fn sending<W: Future>(
        &self,
        roster: &Roster,
        round: Round,
        notice: Notice,
        work: impl FnOnce(UnboundedSender<Vec<Key>>) -> W,
    ) -> W::Output {
        let (hints, mut to_send) = unbounded_channel();
        let mut work = pin!(work(hints));
        loop {
            tokio::select! {
                biased;
                Some(keys) = to_send.recv() => self.send(roster, round, notice, &keys),
                output = &mut work => return output,
            }
        }
    }

    fn send(&self, roster: &Roster, round: Round, notice: Notice, keys: &[Key]) {
        let parts = if notice == Notice::Early { 2 } else { 1 };
        let (most_hints, most_keys) =
            (MAX_HINTS / parts, self.quota.lock().keys() / parts as usize);
        let mut sent = self.sent.lock();
        if sent.round != round {
            *sent = Sent { round, ..Sent::default() };
        }
        let (number, keys) =
            (sent.hints, &keys[..keys.len().min(most_keys.saturating_sub(sent.keys))]);
        if number >= most_hints || keys.is_empty() {
            return;
        }
        (sent.hints, sent.keys) = (number + 1, sent.keys + keys.len());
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

    /// The most keys that the next block is expected to have.
    pub fn expected_keys(&self) -> usize {
        self.quota.lock().keys_of(1)
    }

    /// Records that a block of so many transfers was notarized.
    pub fn executed(&self, transfers: usize) {
        self.quota.lock().executed(transfers);
    }

    /// Takes the others' hints, passes them on, and has `host` read them.
    pub async fn listen(
        self: Arc<Self>,
        inlet: Inlet,
        host: Arc<dyn Application>,
        mut blocker: impl Blocker<PublicKey = PublicKey>,
    ) -> Error {
        let (mut reads, mut readers) = (JoinSet::new(), BTreeMap::new());
        let take = |peer, bytes| {
            while reads.try_join_next().is_some() {}
            match self.receive(&peer, bytes) {
                Ok(Some(hint)) => {
                    readers.retain(|_, readers| Arc::strong_count(readers) > 1);
                    let new = || Arc::new(Semaphore::new(READ_AT_ONCE));
                    let readers = readers.entry(hint.round).or_insert_with(new).clone();
                    reads.spawn(self.clone().read(hint, readers, host.clone()));
                }
                Ok(None) => {}
                Err(Invalid) => {
                    tracing::warn!(%peer, "a validator sent an invalid hint");
                    blocker.block(peer);
                }
            }
        };
        inlet.serve(take).await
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
    async fn read(
        self: Arc<Self>,
        hint: Hint,
        readers: Arc<Semaphore>,
        host: Arc<dyn Application>,
    ) {
        let Some((roster, now)) = self.progress.current() else { return };
        let turn = roster.turn(hint.round.view().get());
        let before = self.routes.turns_after(&roster, now).take_while(|it| it.view < turn.view);
        let opens = before.last().map_or(now, |it| Round::new(now.epoch(), View::new(it.view)));
        self.progress.wait_for(|now| now.round >= opens).await;
        let _reader = readers.acquire().await;
        let is_coming = self.progress.current().is_some_and(|(_, now)| now <= hint.round);
        if is_coming && !self.quota.lock().is_proposed(hint.round) {
            host.read_ahead(turn, hint.keys()).await;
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
