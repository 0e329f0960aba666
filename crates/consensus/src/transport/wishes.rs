//! Tells every validator of this one's [wish](crate::pacing::wish), and of why each of its blocks ended.
//!
//! Both go with the keepalives.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    time::{Duration, Instant},
};

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::types::Round;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::IoBuf;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::channel::Outlet;
use crate::{
    pacing::{
        holding::{Ending, Holding},
        wish::Wish,
    },
    params::{SLOW_TICK, Timing},
    roster::Roster,
    status::Status,
};

/// The first is followed by a number of transfers, and the others by a round. A drained block needs no message.
const WISH: u8 = 2;
const HELD: u8 = 3;
const FULL: u8 = 4;
const NO_WISH: u32 = u32::MAX;
const REPEAT: Duration = Duration::from_secs(3);
/// A validator that has gone no longer holds blocks back after this long.
const LASTS: Duration = Duration::from_secs(8);

pub(crate) struct Wishes {
    outlet: Outlet,
    pub own: Mutex<Wish>,
    /// Each validator's latest, this one's too.
    wishes: Mutex<HashMap<PublicKey, (u32, Instant)>>,
    endings: Mutex<HashMap<PublicKey, (Round, Ending)>>,
    holding: Mutex<Holding>,
}

impl Wishes {
    pub fn new(outlet: Outlet, timing: Timing) -> Self {
        let (wishes, endings, holding) = Default::default();
        Self { outlet, own: Wish::new(timing).into(), wishes, endings, holding }
    }

    /// The most transfers that the wishes allow in a block that is begun now.
    pub fn limit(&self) -> usize {
        let mut wishes = self.wishes.lock();
        wishes.retain(|_, (_, heard)| heard.elapsed() < LASTS);
        let least = wishes.values().map(|(wish, _)| *wish).min().unwrap_or(NO_WISH);
        self.holding.lock().limit(least as usize)
    }

    /// This node has built its block for `round`.
    pub fn built(&self, roster: &Roster, round: Round, transfers: usize, ending: Ending) {
        self.record(roster, transfers, ending);
        let tag = match ending {
            Ending::Drained => return,
            Ending::Held => HELD,
            Ending::Full => FULL,
        };
        self.outlet.clone().send(Recipients::All, (tag, round).encode(), true);
    }

    /// Another leader's block has been notarized.
    pub fn saw(&self, roster: &Roster, round: Round, transfers: usize) {
        let said = self.endings.lock().get(roster.leader(round)).copied();
        let ending = said.filter(|(of, _)| *of == round).map_or(Ending::Drained, |(_, it)| it);
        self.record(roster, transfers, ending);
    }

    /// Behind the backlog of a restart no block shows the usual load. So the blocks up to the `tip` of the
    /// start are read, should they be needed.
    pub async fn recall(&self, tip: u64, transfers_in: impl AsyncFn(u64) -> Option<usize>) {
        while self.holding.lock().to_recall() == 0 {
            sleep(SLOW_TICK).await;
        }
        let blocks = self.holding.lock().to_recall();
        for height in (1..=tip).rev().take(blocks) {
            if let Some(transfers) = transfers_in(height).await {
                self.holding.lock().recall(transfers);
            }
        }
    }

    fn record(&self, Roster { set, .. }: &Roster, transfers: usize, ending: Ending) {
        self.holding.lock().record(transfers, ending, set.len() - set.quorum());
    }

    pub(super) fn hear(&self, peer: PublicKey, message: IoBuf) {
        if let Ok((WISH, wish)) = <(u8, u32)>::decode(message.clone()) {
            self.wishes.lock().insert(peer, (wish, Instant::now()));
        } else if let Ok((tag @ (HELD | FULL), round)) = <(u8, Round)>::decode(message) {
            let ending = if tag == HELD { Ending::Held } else { Ending::Full };
            self.endings.lock().insert(peer, (round, ending));
        }
    }

    /// Tells each new connection, and all of them when the wish changes or before it would lapse.
    pub(super) async fn tell(
        &self,
        me: PublicKey,
        links: impl Fn() -> Vec<(PublicKey, u64)>,
        status: &Status,
    ) -> Infallible {
        let (mut said, mut since, mut told) = (NO_WISH, Instant::now(), HashSet::new());
        loop {
            let wish = self.own.lock().size(status.is_filling()).map_or(NO_WISH, |it| it as u32);
            if wish != said || since.elapsed() >= REPEAT {
                (since, told) = (Instant::now(), HashSet::new());
                self.wishes.lock().insert(me.clone(), (wish, since));
            }
            if wish.min(said) != NO_WISH {
                let to =
                    links().into_iter().filter(|(_, it)| told.insert(*it)).map(|(peer, _)| peer);
                self.outlet.clone().send(
                    Recipients::Some(to.collect()),
                    (WISH, wish).encode(),
                    true,
                );
            }
            said = wish;
            sleep(SLOW_TICK).await;
        }
    }
}
