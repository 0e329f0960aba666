//! Sorts a channel's messages by epoch, since an engine blocks whoever sends it another epoch's.
//!
//! Validators cross a boundary at slightly different times, and a vote is sent only once. So the
//! last few messages that each peer sent for a later epoch are kept until that epoch opens here.
//! Messages for earlier epochs are dropped, and so are those of a peer that the engine has blocked.

use std::{
    collections::{HashMap, VecDeque},
    io,
    num::NonZeroUsize,
    sync::Arc,
    time::Instant,
};

use commonware_actor::Feedback;
use commonware_codec::{Read, ReadExt};
use commonware_consensus::types::{Epoch, Round};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{BlockedSubscription, Blocker, Message, Receiver};
use commonware_runtime::IoBuf;
use commonware_utils::NZUsize;
use kestrel_ledger::{MAX_VALIDATORS, engine::bounded};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::channel::Inlet;
use crate::{error::Error, params::BLOCKED_FOR};

/// Messages for later epochs that are kept from each peer.
const EARLY_PER_PEER: usize = 8;
/// No vote or certificate is longer.
pub(super) const MAX_VOTE: usize = 1024;
/// Room for all that was kept when an epoch opens, and as much again.
const QUEUE: NonZeroUsize = NZUsize!(2 * EARLY_PER_PEER * MAX_VALIDATORS);

#[derive(Default)]
pub(crate) struct Demux {
    state: Mutex<State>,
    blocked: Blocked,
}

/// When each peer was last blocked.
type Blocked = Arc<Mutex<HashMap<PublicKey, Instant>>>;

#[derive(Default)]
struct State {
    open: Option<(Epoch, mpsc::Sender<Message<PublicKey>>)>,
    early: HashMap<PublicKey, VecDeque<(Epoch, IoBuf)>>,
}

/// One epoch's messages.
#[derive(Debug)]
pub(crate) struct Feed {
    queue: mpsc::Receiver<Message<PublicKey>>,
    blocked: Blocked,
}

/// Blocks a peer in the transport, and drops what it has already queued in one [`Demux`]. Each of
/// its forged certificates there would otherwise cost a pairing.
#[derive(Clone)]
pub(crate) struct Purging<B> {
    blocker: B,
    blocked: Blocked,
}

impl Demux {
    /// Sorts the votes or certificates that arrive, and shows each to `notice` first.
    pub async fn run(&self, inlet: Inlet, notice: impl Fn(&PublicKey, Epoch, &IoBuf)) -> Error {
        let sort = |peer, bytes| {
            if has_bounded_round(&bytes) {
                self.sort(peer, bytes, &notice);
            }
        };
        inlet.serve(sort).await
    }

    /// The same for one message of any kind.
    pub fn sort(
        &self,
        peer: PublicKey,
        mut bytes: IoBuf,
        notice: impl Fn(&PublicKey, Epoch, &IoBuf),
    ) {
        if let Ok(epoch) = Epoch::read(&mut bytes)
            && bounded(epoch.get()).is_ok()
            && bytes.len() <= MAX_VOTE
        {
            notice(&peer, epoch, &bytes);
            self.deliver(peer, epoch, bytes);
        }
    }

    pub fn deliver(&self, peer: PublicKey, epoch: Epoch, bytes: IoBuf) {
        self.state.lock().deliver(peer, epoch, bytes);
    }

    /// Ends the epoch before.
    pub fn open(&self, epoch: Epoch) -> Feed {
        let (sender, receiver) = mpsc::channel(QUEUE.get());
        let mut state = self.state.lock();
        state.open = Some((epoch, sender));
        for (peer, messages) in std::mem::take(&mut state.early) {
            for (epoch, bytes) in messages {
                state.deliver(peer.clone(), epoch, bytes);
            }
        }
        Feed { queue: receiver, blocked: self.blocked.clone() }
    }

    pub fn purging<B>(&self, blocker: B) -> Purging<B> {
        Purging { blocker, blocked: self.blocked.clone() }
    }
}

/// Each vote and certificate begins with its kind and its round. What does not is left to the engine, which blocks its sender.
fn has_bounded_round(message: &IoBuf) -> bool {
    let Ok((_, _, round)) = <(Epoch, u8, Round)>::read_cfg(&mut message.clone(), &((), (), ()))
    else {
        return true;
    };
    bounded(round.epoch().get()).and(bounded(round.view().get())).is_ok()
}

impl<B: Blocker<PublicKey = PublicKey>> Blocker for Purging<B> {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        let mut blocked = self.blocked.lock();
        blocked.retain(|_, since| since.elapsed() < BLOCKED_FOR);
        blocked.insert(peer.clone(), Instant::now());
        self.blocker.block(peer)
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        self.blocker.blocked()
    }
}

impl State {
    fn deliver(&mut self, peer: PublicKey, epoch: Epoch, bytes: IoBuf) {
        match &self.open {
            Some((open, _)) if epoch < *open => {}
            // When full, drop as the transport does.
            Some((open, feed)) if epoch == *open => drop(feed.try_send((peer, bytes))),
            _ => {
                let early = self.early.entry(peer).or_default();
                if early.len() == EARLY_PER_PEER {
                    early.pop_front();
                }
                early.push_back((epoch, bytes));
            }
        }
    }
}

impl Receiver for Feed {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        while let Some((peer, bytes)) = self.queue.recv().await {
            if self.blocked.lock().get(&peer).is_none_or(|since| since.elapsed() >= BLOCKED_FOR) {
                return Ok((peer, bytes));
            }
        }
        Err(io::Error::other("the epoch is over"))
    }

    fn capacity(&self) -> NonZeroUsize {
        QUEUE
    }
}

#[cfg(test)]
mod tests {
    use commonware_codec::Encode;
    use commonware_cryptography::Signer;
    use kestrel_ledger::{
        engine::{NUMBER_LIMIT, round},
        testing::node_key,
    };

    use super::*;

    #[derive(Clone)]
    struct Transport;

    impl Blocker for Transport {
        type PublicKey = PublicKey;

        fn block(&mut self, _: PublicKey) -> Feedback {
            Feedback::Ok
        }

        fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
            unreachable!("the test does not subscribe")
        }
    }

    #[test]
    fn no_vote_of_a_round_that_no_chain_reaches_is_passed_on() {
        let passes = |epoch, view| {
            has_bounded_round(&(Epoch::new(3), 1u8, round(epoch, view)).encode().into())
        };
        assert!(passes(3, NUMBER_LIMIT - 1));
        assert!(!passes(3, NUMBER_LIMIT) && !passes(u64::MAX, 1));
    }

    #[tokio::test]
    async fn what_a_peer_had_queued_is_dropped_once_it_is_blocked() {
        let [forger, honest] = [0, 1].map(|node| node_key(node).mesh().public_key());
        let (demux, epoch) = (Demux::default(), Epoch::new(0));
        let mut feed = demux.open(epoch);
        for peer in [&forger, &forger, &forger, &honest] {
            demux.deliver(peer.clone(), epoch, IoBuf::default());
        }
        assert_eq!(feed.recv().await.unwrap().0, forger);
        demux.purging(Transport).block(forger);
        assert_eq!(feed.recv().await.unwrap().0, honest);
    }
}
