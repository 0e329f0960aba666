//! Sorts a channel's messages by epoch, since an engine blocks whoever sends it another epoch's.
//!
//! Validators cross a boundary at slightly different times, and a vote is sent only once. So the
//! last few messages that each peer sent for a later epoch are kept until that epoch opens here.
//! Messages for earlier epochs are dropped.

use std::{
    collections::{HashMap, VecDeque},
    convert::Infallible,
    io,
    num::NonZeroUsize,
};

use commonware_codec::ReadExt;
use commonware_consensus::types::Epoch;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver};
use commonware_runtime::IoBuf;
use commonware_utils::NZUsize;
use kestrel_ledger::MAX_VALIDATORS;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::Inlet;
use crate::Error;

/// Messages for later epochs that are kept from each peer.
const EARLY_PER_PEER: usize = 8;
/// No vote or certificate is longer.
const MAX_MESSAGE: usize = 1024;
/// Room for all that was kept when an epoch opens, and as much again.
const QUEUE: NonZeroUsize = NZUsize!(2 * EARLY_PER_PEER * MAX_VALIDATORS);

#[derive(Default)]
pub(crate) struct Sorter(Mutex<State>);

#[derive(Default)]
struct State {
    open: Option<(Epoch, mpsc::Sender<Message<PublicKey>>)>,
    early: HashMap<PublicKey, VecDeque<(Epoch, IoBuf)>>,
}

/// One epoch's messages.
#[derive(Debug)]
pub(crate) struct Feed(mpsc::Receiver<Message<PublicKey>>);

impl Sorter {
    pub async fn run(&self, mut inlet: Inlet) -> Result<Infallible, Error> {
        while let Ok((peer, mut bytes)) = inlet.recv().await {
            if let Ok(epoch) = Epoch::read(&mut bytes)
                && bytes.len() <= MAX_MESSAGE
            {
                self.deliver(peer, epoch, bytes);
            }
        }
        Err(Error::Stopped("the mesh"))
    }

    pub fn deliver(&self, peer: PublicKey, epoch: Epoch, bytes: IoBuf) {
        self.0.lock().deliver(peer, epoch, bytes);
    }

    /// Ends the epoch before.
    pub fn open(&self, epoch: Epoch) -> Feed {
        let (sender, receiver) = mpsc::channel(QUEUE.get());
        let mut state = self.0.lock();
        state.open = Some((epoch, sender));
        for (peer, messages) in std::mem::take(&mut state.early) {
            for (epoch, bytes) in messages {
                state.deliver(peer.clone(), epoch, bytes);
            }
        }
        Feed(receiver)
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
        self.0.recv().await.ok_or_else(|| io::Error::other("the epoch is over"))
    }

    fn capacity(&self) -> NonZeroUsize {
        QUEUE
    }
}
