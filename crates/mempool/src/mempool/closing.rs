//! A clean stop, which leaves no accepted transfer behind: the chain takes it, or a peer, or the next start.

use std::{
    net::{IpAddr, Ipv6Addr},
    sync::atomic::Ordering::SeqCst,
};

use commonware_codec::Write;
use foldhash::HashSet;
use kestrel_ledger::{Transfer, Unit, Wire};
use kestrel_work::blocking;
use tokio::time::{Instant, sleep};

use crate::{
    Mempool,
    params::{AWAIT_FIRST_BLOCK, CHECKED_AT_ONCE, LONGEST_CLOSING, TICK},
    pool::{
        Client,
        batch::{identify, units},
    },
    select::Accounts,
};

/// A row of [`Mempool::unsettled`] is 1 if a peer sent the record, its sender's address as IPv6, and the record.
const ROW: usize = 1 + 16 + Transfer::SIZE;

impl Mempool {
    /// Takes no more transfers, and waits a few seconds at most for those that it forwards to become final.
    /// Meanwhile it [hands them to peers](super::detour) too, in case the chain is halted or behind. The
    /// node must go on following the chain. Returns how many are left, with those that are parked.
    pub async fn close(&self) -> usize {
        self.0.is_closed.store(true, SeqCst);
        let deadline = Instant::now() + LONGEST_CLOSING;
        loop {
            let mempool = self.clone();
            let left = blocking(move || mempool.counts()).await;
            if left.outbox == 0 || Instant::now() >= deadline {
                return left.outbox + left.parked;
            }
            sleep(TICK).await;
        }
    }

    /// All that this node answers for, to be [taken up](Self::take_up) after a start. Two such lists can be
    /// joined. Blocks the thread.
    pub fn unsettled(&self) -> Vec<u8> {
        let all = self.0.pool.lock().outbox.all();
        let mut rows = Vec::with_capacity(all.len() * ROW);
        for (client, record) in all {
            let (Client::Api(origin) | Client::Peer(origin)) = client;
            rows.push(matches!(client, Client::Peer(_)).into());
            rows.extend(match origin {
                IpAddr::V4(it) => it.to_ipv6_mapped().octets(),
                IpAddr::V6(it) => it.octets(),
            });
            record.write(&mut rows);
        }
        rows
    }

    /// Answers again for those of the [unsettled](Self::unsettled) `rows` that are well signed and may yet apply.
    /// Returns the rows that it had not come to when the mempool was closed.
    pub async fn take_up(&self, rows: Vec<u8>) -> Vec<u8> {
        // Until then no account is believed, and what has become final meanwhile would be forwarded.
        let deadline = Instant::now() + AWAIT_FIRST_BLOCK;
        while self.0.pool.lock().history.height == 0 && Instant::now() < deadline {
            sleep(TICK).await;
        }
        let (mut rest, host) = (&rows[..], self.0.host.get().and_then(|it| it.upgrade()));
        while rest.len() >= ROW && !self.is_closed() {
            let next = rest.chunks_exact(ROW).take(CHECKED_AT_ONCE + Unit::LONGEST);
            let (clients, next): (Vec<_>, Vec<_>) = next.map_while(parse).unzip();
            let records = Unit::batches(&next, CHECKED_AT_ONCE).next().unwrap_or_default().to_vec();
            rest = &rest[records.len().max(1) * ROW..];
            let senders: HashSet<_> = Unit::all(&records).map(Unit::sender).collect();
            let (senders, mut accounts) = (Vec::from_iter(senders), Accounts::default());
            if let Some(host) = &host
                && let Ok((height, state)) = host.accounts(&senders, None).await
            {
                accounts = Accounts::of(senders, height, &state, self.0.genesis.fees());
            }
            let mempool = self.clone();
            self.0.clients.work(move || mempool.put_back(&clients, &records, accounts)).await;
        }
        rest[..rest.len() / ROW * ROW].to_vec()
    }

    fn put_back(&self, clients: &[Client], records: &[Transfer], accounts: Accounts) {
        let (batch, bad) = (identify(records), self.0.signatures.bad(records));
        let pool = &mut *self.0.pool.lock();
        let (accounts, mut place) = (pool.learn(accounts), 0);
        for (at, unit) in units(&batch).enumerate() {
            if !bad.contains(&at) && pool.history.rejection(unit).is_none() {
                pool.outbox.put_back(clients[place], unit, &accounts, &pool.history);
            }
            place += unit.len();
        }
        self.0.work.notify_one();
    }

    pub(super) fn is_closed(&self) -> bool {
        self.0.is_closed.load(SeqCst)
    }
}

fn parse(row: &[u8]) -> Option<(Client, Transfer)> {
    let (origin, record) = row[1..].split_first_chunk::<16>()?;
    let client = if row[0] == 1 { Client::Peer } else { Client::Api };
    Some((client(Ipv6Addr::from(*origin).to_canonical()), Transfer::from_bytes(record).ok()?))
}
