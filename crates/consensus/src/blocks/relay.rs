//! Carries the [pieces](super::pieces) of a block's slices from the leader, through relays, to everyone.
//!
//! A relay passes on one piece of a slice, from that view's leader, without waiting for the engine.
//! It does so only if it was drawn for that slice, and to no larger an audience than an honest leader
//! names, so a faulty leader cannot make everyone upload. Only the present turn and the next have their
//! slices taken. A few messages for later ones wait, since this node may be the one that is behind.
//! The pieces of a leader [in debt](super::unproven) wait for its proposal.
//!
//! A validator that is still short after a while asks the other relays, and in the end
//! everyone. So dead or lying relays cost time, as long as a third of them are sound.

use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    sync::Arc,
    time::Instant,
};

use commonware_consensus::types::{Round, View};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_p2p::{Blocker, Receiver, Recipients, Sender};
use commonware_parallel::{Rayon, Strategy};
use commonware_runtime::IoBuf;
use kestrel_ledger::{Block, Genesis, NodeKey, Transfer};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::sleep,
};

use super::{
    pieces::{Audience, Cut, Load, Loads, Message, Piece},
    slices::{Label, MAX_SLICES, Slice, join},
    stream::{Arrival, Arrivals, Enough, Stream},
    unproven::Unproven,
    uplink::Uplink,
};
use crate::{
    error::{Error, Part},
    params::{RELAY_VIEWS, TICK, Timing},
    progress::Progress,
    roster::Roster,
    transport::{
        channel::{Inlet, Outlet},
        routes::{Job, Routes},
    },
};

pub(crate) struct Relay<S = Outlet> {
    outlet: S,
    routes: Arc<Routes>,
    progress: Arc<Progress>,
    key: PrivateKey,
    genesis: Genesis,
    strategy: Rayon,
    timing: Timing,
    pub uplink: Mutex<Uplink>,
    pub unproven: Unproven,
    /// The next epoch's roster, from the first sight of a block that ends this one. That block may lose.
    coming: Mutex<Option<Roster>>,
    opened: UnboundedSender<Arc<Stream>>,
    streams: Mutex<BTreeMap<Round, Arc<Stream>>>,
    /// Each peer's latest messages for rounds that are not near yet.
    early: Mutex<HashMap<PublicKey, VecDeque<IoBuf>>>,
}

/// A message that no honest validator sends or passes on.
#[derive(Debug, PartialEq)]
struct Invalid;

impl<S: Sender<PublicKey = PublicKey>> Relay<S> {
    /// Also returns where each new stream is announced.
    pub fn new(
        outlet: S,
        routes: Arc<Routes>,
        progress: Arc<Progress>,
        key: &NodeKey,
        genesis: Genesis,
        strategy: Rayon,
        timing: Timing,
    ) -> (Self, UnboundedReceiver<Arc<Stream>>) {
        let ((opened, announced), (coming, streams, early)) =
            (unbounded_channel(), Default::default());
        let (key, uplink) = (key.mesh().clone(), Uplink::new(timing).into());
        (
            Self {
                outlet,
                routes,
                progress,
                key,
                genesis,
                strategy,
                timing,
                uplink,
                unproven: Unproven::default(),
                coming,
                opened,
                streams,
                early,
            },
            announced,
        )
    }

    pub async fn listen(
        &self,
        mut inlet: Inlet,
        mut blocker: impl Blocker<PublicKey = PublicKey>,
    ) -> Error {
        let receive = async {
            while let Ok((peer, bytes)) = inlet.recv().await {
                if self.convicts(&peer, bytes) {
                    tracing::warn!(%peer, "a validator sent an invalid piece");
                    blocker.block(peer);
                }
            }
        };
        let look_after = async {
            loop {
                sleep(TICK.min(self.timing.pieces() / 2)).await;
                self.tick();
            }
        };
        tokio::select! {
            () = receive => Error::Stopped(Part::Transport),
            never = look_after => never,
        }
    }

    /// Takes the slices of the first turn of `roster` from now on. `None` if its epoch has begun.
    pub fn expect(&self, roster: &Roster) -> Option<()> {
        let mut coming = self.coming.lock();
        (self.progress.current()?.0.epoch < roster.epoch).then(|| *coming = Some(roster.clone()))
    }

    /// An epoch begins. Forgets what was taken for it under another set.
    pub fn begin(&self, roster: &Roster) {
        let mut coming = self.coming.lock();
        self.streams
            .lock()
            .retain(|round, it| round.epoch() < roster.epoch || it.roster.set == roster.set);
        *coming = None;
    }

    /// The stream of `round`, which lasts while it is coming, recent or held.
    pub fn open(&self, roster: &Roster, round: Round) -> Arc<Stream> {
        let now = self.progress.current().map_or(round, |(_, now)| now);
        let new = || {
            let limit = roster.set.block_limit(&self.genesis);
            let is_doubted = self.unproven.is_in_debt(roster.leader(round), now);
            let stream = Arc::new(Stream::new(roster.clone(), round, limit, is_doubted));
            let _ = self.opened.send(stream.clone());
            stream
        };
        self.streams.lock().entry(round).or_insert_with(new).clone()
    }

    /// Cuts a slice of this node's own.
    pub async fn cut(&self, stream: &Stream, slice: Slice) -> Loads {
        let counts = stream.counts;
        self.strategy.spawn(Block::MAX_SIZE, move |it| Loads::of(&slice, counts, &it)).await
    }

    /// Sends each relay its piece of that, or everyone all of it.
    pub fn spread(&self, stream: &Stream, number: u8, Loads { size, root, each }: Loads) {
        let label = Label { round: stream.round, number, size, root };
        let signature = label.sign(&self.key, &self.genesis);
        let message = |load, audience| {
            Message::Piece(Piece { label, signature: signature.clone(), load }.into(), audience)
                .encode()
        };
        let mut to = self.relays(stream, number);
        if let [whole @ Load::Whole(_)] = &each[..] {
            self.send(Recipients::Some(to.clone()), message(whole.clone(), None));
        } else {
            to.truncate(each.len());
            let (relays, is_direct) = (to.len() as u16, self.routes.is_direct(&stream.roster));
            let reach = if is_direct { relays } else { Cut::of(stream.counts).ample() };
            for ((relay, peer), load) in (0..).zip(&to).zip(each) {
                let audience = Audience { relay, relays, reach };
                self.send(Recipients::One(peer.clone()), message(load, Some(audience)));
            }
        }
        let transfers = size as usize / Transfer::SIZE;
        self.uplink.lock().sent((stream.round, number), transfers, to, Instant::now());
    }

    /// The most transfers that this node should have chosen by now in its turn, for the sake of its link.
    pub fn allows(&self, round: Round) -> usize {
        self.uplink.lock().allows(round, Instant::now())
    }

    /// Waits for the block that the leader of `round` has sent. It need not be the one that it proposed.
    pub async fn gather(&self, roster: &Roster, round: Round) -> Option<Block> {
        let stream = self.open(roster, round);
        stream.arrivals.lock().on_proposal();
        self.pass_on(&mut stream.arrivals.lock());
        self.take_early();
        let mut number = 0;
        while let Slice::Transfers(..) = stream.slice(number).await? {
            number += 1;
        }
        self.strategy.spawn(Block::MAX_SIZE, move |_| join(stream.slices())).await
    }

    /// Takes a message, and returns whether it shows its sender to be faulty.
    fn convicts(&self, peer: &PublicKey, bytes: IoBuf) -> bool {
        // Its sender may know that the next epoch has another set.
        let unsure = self.coming.lock().as_ref().map(|it| it.epoch);
        let is_excused = Message::round(&bytes).is_some_and(|it| Some(it.epoch()) == unsure);
        self.receive(peer, bytes).is_err() && !is_excused
    }

    fn receive(&self, peer: &PublicKey, bytes: IoBuf) -> Result<(), Invalid> {
        let round = Message::round(&bytes).ok_or(Invalid)?;
        let Some(stream) = self.near(round) else {
            if self.progress.current().is_none_or(|(_, now)| round > now) {
                let mut early = self.early.lock();
                let kept = early.entry(peer.clone()).or_default();
                kept.truncate(usize::from(MAX_SLICES) - 1);
                kept.push_front(bytes);
            }
            return Ok(());
        };
        match Message::decode(bytes, stream.counts).ok_or(Invalid)? {
            Message::Piece(piece, audience) => self.take(&stream, peer, piece, audience)?,
            // Each peer gets our piece once at most.
            Message::Want(_, numbers) => {
                let mut arrivals = stream.arrivals.lock();
                let are_held = arrivals.are_held();
                for (number, arrival) in arrivals.each.iter_mut().enumerate() {
                    let wanted = arrival.passed.as_mut().filter(|_| numbers & (1 << number) != 0);
                    let Some((message, to)) = wanted else { continue };
                    if are_held {
                        arrival.audience.insert(peer.clone());
                    } else if to.insert(peer.clone()) {
                        self.send(Recipients::One(peer.clone()), message.clone());
                    }
                }
            }
            Message::Got(_, number) => {
                self.uplink.lock().confirm((round, number), peer, Instant::now())
            }
        }
        Ok(())
    }

    /// The stream of `round` if it is open, recent, or no later than the next turn of another leader that is there.
    /// This node may not know that its own turn is being skipped.
    fn near(&self, round: Round) -> Option<Arc<Stream>> {
        if let Some(stream) = self.streams.lock().get(&round) {
            return Some(stream.clone());
        }
        let coming = self.coming.lock().clone().filter(|it| it.epoch == round.epoch());
        let start = Round::new(round.epoch(), View::zero());
        let (roster, now) = coming.map(|it| (it, start)).or_else(|| self.progress.current())?;
        let next = || {
            self.routes
                .turns_after(&roster, now)
                .find(|it| Some(it.leader) != roster.me())
                .map_or(0, |turn| turn.view)
        };
        let is_near = self.is_recent(round, now) && (round <= now || round.view().get() <= next());
        is_near.then(|| self.open(&roster, round))
    }

    /// A review that is still waiting for an older block has it fetched whole.
    fn is_recent(&self, round: Round, now: Round) -> bool {
        let age = now.view().get().saturating_sub(round.view().get());
        round.epoch() == now.epoch() && age <= RELAY_VIEWS && round >= self.progress.finalized()
    }

    fn take(
        &self,
        stream: &Arc<Stream>,
        peer: &PublicKey,
        piece: Box<Piece>,
        audience: Option<Audience>,
    ) -> Result<(), Invalid> {
        let (label, leader) = (piece.label, stream.roster.leader(stream.round));
        let (mut arrivals, number) = (stream.arrivals.lock(), usize::from(label.number));
        if arrivals.each[number].label.is_none() {
            if !label.is_signed(&piece.signature, leader, &self.genesis) {
                return Err(Invalid);
            }
            arrivals.admit(label, piece.signature.clone());
            // By the label, since a node that is new gets no other piece of a debtor's slice than its own.
            if !stream.is_doubted {
                self.unproven.sent(leader, stream.round, label.size as usize);
            }
        }
        let arrival = &mut arrivals.each[number];
        // Only that signature has been checked, and whoever passes on a bad one is shut out.
        if arrival.label != Some((label, piece.signature.clone())) {
            return Ok(());
        }
        let to_pass_on = || Message::Piece(piece.clone(), None).encode();
        if peer == leader && arrival.passed.is_none() {
            self.send(
                Recipients::One(peer.clone()),
                Message::Got(label.round, label.number).encode(),
            );
            if let Some(audience) = audience.and_then(|it| self.agreed(stream, label.number, it))
                && matches!(piece.load, Load::Shards(..))
            {
                let is_in =
                    |index: &usize| audience.includes(*index) && !is_left_out(stream, *index);
                let to = (0..stream.roster.set.len()).filter(is_in);
                arrival.audience = to.map(|index| stream.roster.voters()[index].clone()).collect();
                arrival.passed = Some((to_pass_on(), HashSet::new()));
                self.pass_on(&mut arrivals);
            }
        }
        let arrival = &mut arrivals.each[number];
        if let Some(enough) = arrival.add(peer.clone(), &piece.load, stream.counts) {
            if let Enough::Whole(_) = enough {
                arrival.passed = Some((to_pass_on(), HashSet::new()));
            }
            let stream = stream.clone();
            let rebuild = move |strategy| stream.rebuild(label, enough, &strategy);
            tokio::spawn(self.strategy.spawn(label.size as usize, rebuild));
        }
        Ok(())
    }

    /// Sends this node's pieces to their audiences, unless they must wait for the proposal.
    fn pass_on(&self, arrivals: &mut Arrivals) {
        if arrivals.are_held() {
            return;
        }
        for Arrival { passed, audience, .. } in &mut arrivals.each {
            if let Some((message, have_it)) = passed
                && let to = Vec::from_iter(audience.drain().filter(|it| !have_it.contains(it)))
                && !to.is_empty()
            {
                have_it.extend(self.send(Recipients::Some(to), message.clone()));
            }
        }
    }

    fn tick(&self) {
        self.take_early();
        let Some((_, now)) = self.progress.current() else { return };
        let streams: Vec<_> = {
            let mut streams = self.streams.lock();
            // Nothing holds one of the coming epoch once it has been executed ahead, and nobody could send it again.
            streams.retain(|&round, it| {
                round.epoch() > now.epoch()
                    || self.is_recent(round, now)
                    || Arc::strong_count(it) > 1
            });
            streams.values().cloned().collect()
        };
        for stream in streams {
            let likely_first = |number| {
                let mut peers = self.relays(&stream, number);
                let likely = peers.len().min(Cut::of(stream.counts).pieces.into());
                peers[..likely].shuffle(&mut rand::rng());
                peers
            };
            for (peer, numbers) in stream.wants(self.timing.pieces(), likely_first) {
                self.send(Recipients::One(peer), Message::Want(stream.round, numbers).encode());
            }
        }
    }

    /// Those whose rounds are still not near go back to waiting.
    fn take_early(&self) {
        let early = std::mem::take(&mut *self.early.lock());
        for (peer, kept) in early {
            kept.into_iter().rev().for_each(|bytes| _ = self.receive(&peer, bytes));
        }
    }

    fn relays(&self, stream: &Stream, number: u8) -> Vec<PublicKey> {
        let mut drawn = self.routes.draw(&stream.roster, stream.round, Job::Relay(number));
        drawn.retain(|&index| !is_left_out(stream, index));
        drawn.into_iter().map(|index| stream.roster.voters()[index].clone()).collect()
    }

    /// The part of the audience that this node will serve, or `None` if it is no relay for that slice.
    fn agreed(&self, stream: &Stream, number: u8, audience: Audience) -> Option<Audience> {
        let (roster, cut) = (&stream.roster, Cut::of(stream.counts));
        if self.routes.is_direct(roster) {
            return Some(audience);
        }
        // A quarter more, since the leader may have passed over validators that seem sound from here.
        let places = usize::from(cut.pieces + cut.pieces / 4);
        let place = self.routes.earliest_place(roster, stream.round, Job::Relay(number));
        (place < places).then(|| audience.at_most(cut, roster.set.quorum() as u16 - 1))
    }

    /// Returns those who are connected.
    fn send(&self, to: Recipients<PublicKey>, message: IoBuf) -> Vec<PublicKey> {
        self.outlet.clone().send(to, message, true)
    }
}

/// Neither this node nor the leader is to be sent a piece, or asked for one.
fn is_left_out(Stream { roster, round, .. }: &Stream, index: usize) -> bool {
    Some(index) == roster.me() || index == roster.turn(round.view().get()).leader
}

#[cfg(test)]
mod tests;
