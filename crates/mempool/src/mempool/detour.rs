//! Both ends of the calls by which a node that cannot reach the leaders, or stops, hands its outbox to peers.
//!
//! A peer forwards what it adopts as if its own clients had sent it, through a further peer if it
//! must. The first node still answers for those transfers, and hands them over until they are final.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Instant,
};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use kestrel_ledger::Transfer;
use kestrel_net::{Caller, Lane, Network, Peer, ServiceId, address_block};
use tokio::{
    runtime::Handle,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    Mempool,
    params::{CALL_TIMEOUT, DETOUR_TICK, TICK},
    pool::{
        Client,
        batch::{identify, only, records, units},
    },
    route::{Detour, Upstream},
    wire::{ADOPT, CARRY, HandedOver},
};

impl Mempool {
    pub(super) async fn hand_over(&self, network: &Network) {
        let needs_help = AtomicBool::new(true);
        tokio::join!(self.feed_upstream(network, &needs_help), self.go_round(network, &needs_help));
    }

    fn is_hidden(&self, network: &Network) -> bool {
        self.0.is_cut_off.load(Relaxed) || network.reaches_few_validators()
    }

    async fn feed_upstream(&self, network: &Network, needs_help: &AtomicBool) {
        let (mut upstream, mut pause, mut told) = (Upstream::default(), DETOUR_TICK, None);
        loop {
            sleep(std::mem::replace(&mut pause, DETOUR_TICK)).await;
            if !self.has_anything_to_forward() || !self.is_hidden(network) {
                continue;
            }
            let mut peers = connected(network);
            peers.retain(|it| network.is_validator_address(it) || network.is_seed(it));
            let next = upstream.next(Instant::now(), &peers, &mut self.0.pool.lock());
            if let Some((peer, transfers)) = next {
                let reply = self.hand(network, &peer, CARRY, transfers).await;
                let taken = reply.and_then(|it| u16::decode(it).ok());
                if upstream.on_reply(taken.map(usize::from)) {
                    pause = TICK;
                }
                if taken.is_some() && told.is_none_or(|at: Instant| at.elapsed().as_secs() >= 600) {
                    tracing::info!(%peer, "few validators are in reach, so payments go through a peer");
                    told = Some(Instant::now());
                }
            } else if !peers.is_empty() {
                pause = TICK;
            }
            needs_help.store(upstream.needs_help(), Relaxed);
            self.0.has_upstream.store(upstream.answers(), Relaxed);
        }
    }

    async fn go_round(&self, network: &Network, needs_help: &AtomicBool) {
        let mut detour = Detour::default();
        loop {
            sleep(DETOUR_TICK).await;
            while self.has_anything_to_forward()
                && (self.is_closed() || needs_help.load(Relaxed) && self.is_hidden(network))
            {
                let next =
                    detour.next(Instant::now(), &connected(network), &mut self.0.pool.lock());
                let Some((peer, transfers)) = next else { break };
                if self.hand(network, &peer, ADOPT, transfers).await.is_none() {
                    break;
                }
            }
        }
    }

    async fn hand(
        &self,
        network: &Network,
        peer: &Peer,
        service: ServiceId,
        transfers: Vec<Transfer>,
    ) -> Option<Bytes> {
        let request = HandedOver { changes: self.own_changes(), transfers }.encode();
        self.0.forwarding.lock().bytes_sent += request.len() as u64;
        timeout(CALL_TIMEOUT, network.call(peer, service, Lane::Urgent, request)).await.ok()?.ok()
    }

    pub(super) async fn serve_adoption(
        self,
        service: ServiceId,
        caller: Caller,
        request: Bytes,
        runtime: Handle,
    ) -> Bytes {
        self.0.forwarding.lock().bytes_received += request.len() as u64;
        let Some(handed) = HandedOver::decode(request, service) else { return Bytes::new() };
        // This thread serves votes too. A set, so that the work ends when the caller has gone.
        let mut work = JoinSet::new();
        work.spawn_on(self.adopt(caller, handed), &runtime);
        let taken = work.join_next().await.and_then(Result::ok).flatten().unwrap_or(0);
        if service == CARRY { (taken as u16).encode() } else { Bytes::new() }
    }

    /// Returns how many from the front need not be sent again. An honest peer has checked all that it
    /// sends, so one bad signature ends the work.
    async fn adopt(self, caller: Caller, handed: HandedOver) -> Option<usize> {
        let (ingress, origin, mempool) = (&self.0.peers, address_block(caller.ip), self.clone());
        let (HandedOver { changes, transfers }, forger) = (handed, (origin, caller.validator));
        if ingress.refuses(&forger) || self.is_closed() {
            return None;
        }
        let sort_out = move || {
            // Only the first new one is looked at, since its signatures take a millisecond or two.
            let (own, serial) = (mempool.own_changes(), mempool.0.head.lock().2.serial());
            let mut changes = changes.into_iter().filter(|it| it.serial >= serial);
            let new = changes.find(|it| !own.iter().any(|held| held.serial == it.serial));
            let _ = new.map(|change| mempool.add_own_change(change));

            let (handed, pool) = (identify(&transfers), mempool.0.pool.lock());
            let (room, mut batch, mut end) = (pool.outbox.adoption_room(origin), Vec::new(), 0);
            let mut seen = foldhash::HashSet::default();
            for unit in units(&handed) {
                let id = unit[0].0;
                if !pool.outbox.holds(&id) && !pool.history.is_void(unit) && seen.insert(id) {
                    if batch.len() >= room {
                        break;
                    }
                    batch.extend_from_slice(unit);
                }
                end += unit.len();
            }
            (pool.outbox.has_earned(origin, batch.len()), batch, end)
        };
        let (has_earned, batch, end) = ingress.work(sort_out).await;
        if batch.is_empty() {
            return Some(end);
        }
        let transfers = Vec::from_iter(records(&batch).copied());
        let mut accounts = self.prefilter(ingress, origin, &transfers).await.ok()?;
        let batch = only(&batch, |unit| !accounts.refutes(records(unit)));
        let transfers = Vec::from_iter(records(&batch).copied());
        if !has_earned && !batch.is_empty() {
            let has_fee = self.0.genesis.fees().account > 0;
            let paid = transfers.iter().filter(|it| has_fee && !it.is_note()).map(|it| it.to);
            accounts = self.accounts_of(origin, &transfers, paid.collect()).await.ok()?;
        }
        let Self(shared) = self.clone();
        let keep = move || {
            if !shared.signatures.all_hold(&transfers) {
                shared.peers.on_forgery(forger, transfers.len());
                return None;
            }
            let pool = &mut *shared.pool.lock();
            // Other calls from that address may have used the room meanwhile.
            let kept = if !has_earned {
                pool.outbox.adopt(origin, batch, &accounts, &pool.history)
            } else if pool.outbox.has_earned(origin, batch.len()) {
                let accounts = pool.learn(accounts);
                pool.outbox.add(Client::Peer(origin), &batch, &accounts, &pool.history).ok()?
            } else {
                0
            };
            // The rest was read and checked in vain, as forgeries are.
            if kept < transfers.len() {
                shared.peers.on_forgery(forger, transfers.len() - kept);
            }
            shared.work.notify_one();
            Some(end)
        };
        ingress.work(keep).await
    }
}

fn connected(network: &Network) -> Vec<Peer> {
    network.peers().into_iter().filter(|it| it.connected).map(|it| it.peer).collect()
}
