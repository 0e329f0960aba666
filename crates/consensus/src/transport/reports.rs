//! Times this validator's work on blocks, and tells the next leaders its [capacity](crate::pacing::capacity).

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::IoBuf;
use parking_lot::Mutex;

use super::channel::Outlet;
use crate::{
    pacing::capacity::{self, Capacity, NO_LIMIT},
    params::Timing,
};

pub(crate) const REPORT: u8 = 5;
const LASTS: Duration = Duration::from_secs(20);

pub(crate) struct Reports {
    outlet: Outlet,
    own: Mutex<Capacity>,
    /// The calls that are under way, when that last changed, and for how long any was since the last block.
    busy: Mutex<(usize, Instant, Duration)>,
    heard: Mutex<HashMap<PublicKey, (u32, Instant)>>,
}

struct Working<'a>(&'a Reports);

impl Drop for Working<'_> {
    fn drop(&mut self) {
        self.0.count(-1);
    }
}

impl Reports {
    pub fn new(outlet: Outlet, timing: Timing) -> Self {
        let busy = Mutex::new((0, Instant::now(), Duration::ZERO));
        Self { outlet, own: Capacity::new(timing).into(), busy, heard: Mutex::default() }
    }

    pub async fn time<T>(&self, work: impl Future<Output = T>) -> T {
        self.count(1);
        let _working = Working(self);
        work.await
    }

    fn count(&self, change: isize) {
        let (calls, since, busy) = &mut *self.busy.lock();
        *busy += if *calls > 0 { since.elapsed() } else { Duration::ZERO };
        (*calls, *since) = (calls.saturating_add_signed(change), Instant::now());
    }

    /// This node has executed a block.
    pub fn tell(&self, transfers: usize, leaders: Vec<PublicKey>) {
        self.count(0);
        let mut own = self.own.lock();
        own.record(transfers, std::mem::take(&mut self.busy.lock().2));
        self.outlet.clone().send(Recipients::Some(leaders), (REPORT, own.report()).encode(), true);
    }

    pub(super) fn hear(&self, peer: PublicKey, message: IoBuf) {
        if let Ok((REPORT, rate)) = <(u8, u32)>::decode(message) {
            self.heard.lock().insert(peer, (rate, Instant::now()));
        }
    }

    /// A validator that is connected and says nothing may run the last release, and sets no limit.
    pub fn limit(&self, connected: &[PublicKey], quorum: usize, spacing: Duration) -> usize {
        let own = self.own.lock().report();
        let mut heard = self.heard.lock();
        heard.retain(|_, (_, at)| at.elapsed() < LASTS);
        let others = connected.iter().map(|it| heard.get(it).map_or(NO_LIMIT, |it| it.0));
        capacity::of_quorum(others.chain([own]).collect(), quorum, spacing)
    }
}
