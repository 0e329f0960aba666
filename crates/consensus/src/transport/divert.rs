//! A sender whose messages can be handed to a function in place of the mesh. Only builds with the
//! feature `adversary` have it.

use std::{sync::Arc, time::SystemTime};

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::{IoBuf, IoBufs};

use super::Connected;

/// Where diverted messages go.
#[derive(Clone)]
pub(crate) struct Diversion {
    /// Those that a message to everyone is meant for.
    pub connected: Connected,
    pub take: Arc<dyn Fn(Vec<PublicKey>, IoBuf) + Send + Sync>,
}

#[derive(Clone)]
pub(crate) struct Divertible<S> {
    sender: S,
    diversion: Option<Diversion>,
}

pub(crate) enum Checked<'a, C> {
    Direct(C),
    Diverted(&'a Diversion, Vec<PublicKey>),
}

impl<S> Divertible<S> {
    pub fn new(sender: S) -> Self {
        Self { sender, diversion: None }
    }

    pub fn divert(&mut self, diversion: Diversion) {
        self.diversion = Some(diversion);
    }
}

impl<S: LimitedSender<PublicKey = PublicKey>> LimitedSender for Divertible<S> {
    type PublicKey = PublicKey;
    type Checked<'a> = Checked<'a, S::Checked<'a>>;

    fn check(&mut self, to: Recipients<PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let Some(diversion) = &self.diversion else {
            return self.sender.check(to).map(Checked::Direct);
        };
        let to = match to {
            Recipients::All => diversion.connected.borrow().to_vec(),
            Recipients::Some(peers) => peers,
            Recipients::One(peer) => vec![peer],
        };
        Ok(Checked::Diverted(diversion, to))
    }
}

impl<C: CheckedSender<PublicKey = PublicKey>> CheckedSender for Checked<'_, C> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        match self {
            Self::Direct(sender) => sender.recipients(),
            Self::Diverted(_, to) => to.clone(),
        }
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        match self {
            Self::Direct(sender) => sender.send(message, priority),
            Self::Diverted(diversion, to) => {
                (diversion.take)(to, message.into().coalesce());
                Unreliable::new(Feedback::Ok)
            }
        }
    }
}
