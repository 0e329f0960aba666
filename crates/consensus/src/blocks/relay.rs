//! Carries a block's [pieces](super::pieces) from the leader, through relays, to everyone.
//!
//! A relay passes on one piece a view, from that view's leader, unchecked and without waiting for
//! the engine. It does so only if it was drawn for that view, and to no larger an audience than an
//! honest leader names, so a faulty leader cannot make everyone upload.
//!
//! A validator that is still short after a while asks the other relays, and in the end
//! everyone. So dead or lying relays cost time, as long as a third of them are sound.

use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode, EncodeSize};
use commonware_consensus::{marshal::coding::types::CodedBlock, types::Round};
use commonware_cryptography::{Committable, ed25519::PublicKey};
use commonware_p2p::{Recipients, Sender};
use commonware_parallel::{Rayon, Strategy};
use commonware_runtime::IoBuf;
use kestrel_ledger::{Block, engine::Commitment};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{sync::watch, time::sleep};

use super::{
    assembly::Assembly,
    pieces::{Audience, Cut, Message, Piece},
};
use crate::{
    coding::{Coded, digested, shard_counts},
    error::Error,
    params::RELAY_VIEWS,
    progress::Progress,
    roster::Roster,
    transport::{
        channel::{Inlet, Outlet},
        routes::{Job, Routes},
    },
};

/// Pieces kept from each peer.
const KEPT: usize = 4;
/// Pieces kept of our own: so many that the leaders of nearby views cannot crowd out the present one.
const PASSED: usize = 2 * RELAY_VIEWS as usize + 1;

pub(crate) struct Relay<S = Outlet> {
    outlet: S,
    routes: Arc<Routes>,
    progress: Arc<Progress>,
    /// How long pieces may take before more are asked for.
    patience: Duration,
    received: watch::Sender<HashMap<PublicKey, VecDeque<Received>>>,
    passed: Mutex<BTreeMap<Round, Passed>>,
    /// What the leaders of nearby views have sent as their blocks.
    whole: watch::Sender<BTreeMap<Round, Bytes>>,
}

type Received = (Arc<Piece>, Option<Audience>);

struct Passed {
    message: IoBuf,
    to: HashSet<PublicKey>,
}

impl<S: Sender<PublicKey = PublicKey>> Relay<S> {
    pub fn new(
        outlet: S,
        routes: Arc<Routes>,
        progress: Arc<Progress>,
        patience: Duration,
    ) -> Self {
        let (received, passed, whole) = Default::default();
        Self { outlet, routes, progress, patience, received, passed, whole }
    }

    pub async fn listen(&self, inlet: Inlet) -> Error {
        inlet.serve(|peer, bytes| self.receive(peer, bytes)).await
    }

    fn receive(&self, peer: PublicKey, bytes: IoBuf) {
        let Some((roster, now)) = self.progress.current() else { return };
        let is_near = |round: Round| round.view().get().abs_diff(now.view().get()) <= RELAY_VIEWS;
        match Message::decode(bytes, roster.set.len()) {
            Some(Message::Piece(piece, audience)) => {
                let received = (Arc::new(piece), audience);
                if is_near(received.0.round) {
                    self.pass_on(&roster, &peer, &received);
                }
                self.keep(peer, received);
            }
            Some(Message::Want(round)) => self.answer(round, peer),
            Some(Message::Whole(round, block)) if leads(&roster, round, &peer) => {
                self.whole.send_modify(|whole| {
                    whole.entry(round).or_insert(block);
                    whole.retain(|&round, _| round.epoch() == now.epoch() && is_near(round));
                });
            }
            Some(Message::Whole(..)) | None => {}
        }
    }

    /// Sends each relay its piece of our own block, and then the next leader all of it.
    pub fn spread(&self, round: Round, block: &Coded, strategy: &Rayon) {
        let Some((roster, _)) = self.progress.current() else { return };
        let commitment = block.commitment();
        let cut = Cut::for_block(block.config(), block.inner().encode_size());
        let mut chosen = self.relays(&roster, round);
        chosen.truncate(cut.pieces.into());
        let relays = chosen.len() as u16;
        let reach = if self.routes.is_direct(&roster) { relays } else { cut.ample() };
        let pieces = block.shards(strategy).chunks_exact(cut.width.into());
        for ((relay, peer), shards) in (0..).zip(chosen).zip(pieces) {
            let piece =
                Piece { round, commitment, first: relay * cut.width, shards: shards.into() };
            let message = Message::Piece(piece, Some(Audience { relay, relays, reach }));
            self.send(Recipients::One(peer), message.encode());
        }
        if let Some(next) = self.routes.turns_after(&roster, round).next()
            && !is_left_out(&roster, round, next.leader)
        {
            let message = Message::Whole(round, block.inner().encode());
            self.send(Recipients::One(roster.voters()[next.leader].clone()), message.encode());
        }
    }

    /// Waits for a proposal's block, whole or in pieces. `None` if the pieces do not make it.
    pub async fn gather(
        &self,
        roster: &Roster,
        round: Round,
        commitment: Commitment,
        strategy: &Rayon,
    ) -> Option<Coded> {
        let assembly = Mutex::new(Assembly::new(commitment));
        tokio::select! {
            Some(block) = self.whole(round, commitment, strategy) => return Some(block),
            () = self.fill(roster, round, commitment, &assembly) => {}
            never = self.ask(roster, round, &assembly) => match never {},
        }
        let assembly = assembly.into_inner();
        strategy.spawn(Block::MAX_SIZE, |strategy| assembly.finish(&strategy)).await
    }

    /// Waits for what the leader sends as its whole block. `None` if that is not the one it proposed.
    async fn whole(&self, round: Round, commitment: Commitment, strategy: &Rayon) -> Option<Coded> {
        let mut whole = self.whole.subscribe();
        let bytes = whole.wait_for(|whole| whole.contains_key(&round)).await.ok()?[&round].clone();
        let block = strategy.spawn(bytes.len(), |_| Block::decode(bytes)).await.ok()?;
        let block = CodedBlock::encode(digested(block.into()), commitment.config(), strategy).await;
        (block.commitment() == commitment).then(|| block.into())
    }

    async fn fill(
        &self,
        roster: &Roster,
        round: Round,
        commitment: Commitment,
        assembly: &Mutex<Assembly>,
    ) {
        // Any leader can put this commitment on a piece for its own view, however distant.
        let is_wanted = |piece: &Piece| (piece.round, piece.commitment) == (round, commitment);
        let mut received = self.received.subscribe();
        loop {
            {
                let mut assembly = assembly.lock();
                let new: Vec<_> = (received.borrow_and_update().iter())
                    .filter_map(|(peer, kept)| {
                        let found = kept.iter().find(|(piece, _)| is_wanted(piece))?;
                        (!assembly.has_heard(peer)).then(|| (peer.clone(), found.clone()))
                    })
                    .collect();
                for (peer, received) in new {
                    // It may have come before this node had reached its epoch or its view.
                    self.pass_on(roster, &peer, &received);
                    assembly.add(peer, &received.0);
                }
                if assembly.missing() == 0 {
                    return;
                }
            }
            let _ = received.changed().await;
        }
    }

    /// Asks ever more validators at a time, each once, beginning with the likely relays.
    async fn ask(&self, roster: &Roster, round: Round, assembly: &Mutex<Assembly>) -> Infallible {
        sleep(self.patience).await;
        let (mut peers, cut) = (self.relays(roster, round), assembly.lock().cut());
        let likely = peers.len().min(cut.pieces.into());
        peers[..likely].shuffle(&mut rand::rng());
        let mut peers = peers.into_iter().peekable();
        let mut surplus = 2;
        while peers.peek().is_some() {
            let asked = {
                let assembly = assembly.lock();
                let count = assembly.missing().div_ceil(cut.width.into()) * surplus;
                peers.by_ref().filter(|peer| !assembly.has_heard(peer)).take(count).collect()
            };
            self.send(Recipients::Some(asked), Message::Want(round).encode());
            surplus *= 4;
            sleep(self.patience).await;
        }
        std::future::pending().await
    }

    fn relays(&self, roster: &Roster, round: Round) -> Vec<PublicKey> {
        let mut drawn = self.routes.draw(roster, round, Job::Relay);
        drawn.retain(|&index| !is_left_out(roster, round, index));
        drawn.into_iter().map(|index| roster.voters()[index].clone()).collect()
    }

    fn keep(&self, peer: PublicKey, received: Received) {
        let finalized = self.progress.finalized();
        self.received.send_modify(|all| {
            // A review that is still waiting for a final block has it fetched whole.
            all.retain(|_, kept| {
                kept.retain(|(piece, _)| piece.round >= finalized);
                !kept.is_empty()
            });
            let kept = all.entry(peer).or_default();
            kept.truncate(KEPT - 1);
            kept.push_front(received);
        });
    }

    fn pass_on(&self, roster: &Roster, from: &PublicKey, (piece, audience): &Received) {
        let (round, Some(audience), Some(cut)) = (piece.round, audience, Cut::of(piece)) else {
            return;
        };
        let mut passed = self.passed.lock();
        let is_old = passed.len() == PASSED && passed.keys().all(|kept| round < *kept);
        let fits = piece.commitment.config() == shard_counts(&roster.set);
        if !leads(roster, round, from) || !fits || is_old || passed.contains_key(&round) {
            return;
        }
        let Some(audience) = self.agreed(roster, round, cut, *audience) else { return };
        let to = (roster.voters().iter().enumerate())
            .filter(|&(index, _)| audience.includes(index) && !is_left_out(roster, round, index))
            .map(|(_, validator)| validator.clone());
        let message = Message::Piece(Piece::clone(piece), None).encode();
        let to = self.send(Recipients::Some(to.collect()), message.clone());
        passed.insert(round, Passed { message, to: to.into_iter().collect() });
        if passed.len() > PASSED {
            passed.pop_first();
        }
    }

    /// The part of the audience that this node will serve, or `None` if it is no relay in `round`.
    fn agreed(
        &self,
        roster: &Roster,
        round: Round,
        cut: Cut,
        audience: Audience,
    ) -> Option<Audience> {
        if self.routes.is_direct(roster) {
            return Some(audience);
        }
        // A quarter more, since the leader may have passed over validators that seem sound from here.
        let places = usize::from(cut.pieces + cut.pieces / 4);
        let is_drawn = self.routes.earliest_place(roster, round, Job::Relay) < places;
        is_drawn.then(|| audience.at_most(cut, roster.set.quorum() as u16 - 1))
    }

    /// Each peer gets our piece once at most.
    fn answer(&self, round: Round, peer: PublicKey) {
        if let Some(passed) = self.passed.lock().get_mut(&round)
            && passed.to.insert(peer.clone())
        {
            self.send(Recipients::One(peer), passed.message.clone());
        }
    }

    /// Returns those who are connected.
    fn send(&self, to: Recipients<PublicKey>, message: IoBuf) -> Vec<PublicKey> {
        self.outlet.clone().send(to, message, true)
    }
}

fn leads(roster: &Roster, round: Round, validator: &PublicKey) -> bool {
    round.epoch() == roster.epoch && roster.leader(round) == validator
}

/// Neither this node nor the leader is to be sent a piece, or asked for one.
fn is_left_out(roster: &Roster, round: Round, index: usize) -> bool {
    Some(index) == roster.me() || index == roster.turn(round.view().get()).leader
}

#[cfg(test)]
mod tests;
