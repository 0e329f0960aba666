//! Both ends of the call by which a node that cannot reach the leaders, or stops, hands its outbox to a peer.
//!
//! The peer forwards what it adopts as if its own clients had sent it, through a further peer if it
//! must. The first node still answers for those transfers, and hands them over until they are final.

use std::{sync::atomic::Ordering::Relaxed, time::Instant};

use bytes::Bytes;
use kestrel_net::{Caller, Lane, Network, address_block};
use tokio::{
    runtime::Handle,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    Mempool,
    params::{CALL_TIMEOUT, DETOUR_TICK},
    pool::batch::{identify, only, records},
    route::Detour,
    wire::{ADOPT, HandedOver},
};

impl Mempool {
    pub(super) async fn hand_over(&self, network: &Network) {
        let mut detour = Detour::default();
        loop {
            sleep(DETOUR_TICK).await;
            while (self.0.is_cut_off.load(Relaxed) || self.is_closed())
                && self.has_anything_to_forward()
            {
                let connected = network.peers().into_iter().filter(|it| it.connected);
                let peers = Vec::from_iter(connected.map(|it| it.peer));
                let next = detour.next(Instant::now(), &peers, &mut self.0.pool.lock());
                let Some((peer, transfers)) = next else { break };
                let request = HandedOver { changes: self.own_changes(), transfers }.encode();
                self.0.forwarding.lock().bytes_sent += request.len() as u64;
                let call = network.call(&peer, ADOPT, Lane::Urgent, request);
                if !matches!(timeout(CALL_TIMEOUT, call).await, Ok(Ok(_))) {
                    break;
                }
            }
        }
    }

    pub(super) async fn serve_adoption(
        self,
        caller: Caller,
        request: Bytes,
        runtime: Handle,
    ) -> Bytes {
        self.0.forwarding.lock().bytes_received += request.len() as u64;
        if let Some(handed) = HandedOver::decode(request) {
            // This thread serves votes too. A set, so that the work ends when the caller has gone.
            let mut work = JoinSet::new();
            work.spawn_on(self.adopt(caller, handed), &runtime);
            work.join_next().await;
        }
        Bytes::new()
    }

    /// An honest peer has checked all that it sends, so one bad signature ends the work.
    async fn adopt(self, caller: Caller, HandedOver { changes, transfers }: HandedOver) {
        let (ingress, origin, mempool) = (&self.0.peers, address_block(caller.ip), self.clone());
        let sort_out = move || {
            // Only the first new one is looked at, since its signatures take a millisecond or two.
            let (own, serial) = (mempool.own_changes(), mempool.0.head.lock().2.serial());
            let mut changes = changes.into_iter().filter(|it| it.serial >= serial);
            let new = changes.find(|it| !own.iter().any(|held| held.serial == it.serial));
            let _ = new.map(|change| mempool.add_own_change(change));

            let (batch, pool) = (identify(&transfers), mempool.0.pool.lock());
            let has_room = !mempool.is_closed() && pool.outbox.adoption_room(origin) > 0;
            only(&batch, |it| has_room && !pool.outbox.holds(&it[0].0) && !pool.history.is_void(it))
        };
        let batch = ingress.work(sort_out).await;
        let transfers = Vec::from_iter(records(&batch).copied());
        if self.prefilter(ingress, origin, &transfers).await.is_err() {
            return;
        }
        let has_fee = self.0.genesis.fees().account > 0;
        let recipients =
            transfers.iter().filter(|it| has_fee && !it.is_note()).map(|it| it.to).collect();
        let Ok(accounts) = self.accounts_of(origin, &transfers, recipients).await else { return };
        let Self(shared) = self.clone();
        let keep = move || {
            if shared.signatures.all_hold(&transfers) {
                let pool = &mut *shared.pool.lock();
                pool.outbox.adopt(origin, batch, &accounts, &pool.history);
                shared.work.notify_one();
            }
        };
        ingress.work(keep).await;
    }
}
