//! Sends transfers, most from a few accounts, and sends each again until it is final.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use ed25519_dalek::Signer;

use crate::{
    clients::{Client, RETRY_AFTER, parse},
    population::SPENDERS,
    record::{Hash, Transfer},
    scheduler::{any_below, any_micros, now, sleep},
    world::{Node, World},
};

const SEND_AGAIN_AFTER: Duration = Duration::from_secs(5);
const LARGEST_BATCH: usize = 4096;

pub struct Payers<'a> {
    world: &'a World,
    next_nonces: RefCell<[u64; SPENDERS]>,
    /// The transfers that are not final yet.
    pending: RefCell<BTreeMap<Transfer, Pending>>,
}

struct Pending {
    signed: Vec<u8>,
    made: Duration,
    due: Duration,
}

impl<'a> Payers<'a> {
    pub fn new(world: &'a World) -> Self {
        Self { world, next_nonces: [0; SPENDERS].into(), pending: RefCell::default() }
    }

    pub async fn keep_paying(&self) {
        loop {
            sleep(any_micros(0..1_000_000)).await;
            self.pay(any_below(8), self.world.any_node()).await;
        }
    }

    /// Reads each final block from some node, to learn which transfers are done.
    pub async fn keep_reading_blocks(&self) {
        for height in 1.. {
            let block = loop {
                let client = Client { world: self.world, node: self.world.any_node() };
                let is_final = self.world.record.borrow().height() >= height;
                if is_final && let Some(block) = client.block(height).await {
                    break block;
                }
                sleep(RETRY_AFTER).await;
            };
            block.transfers.iter().for_each(|it| drop(self.pending.borrow_mut().remove(it)));
        }
    }

    /// Sends a node so many new transfers, and the old ones that are due again.
    pub async fn pay(&self, count: usize, node: &Node) {
        (0..count).for_each(|_| self.make_transfer());
        let mut batch = Vec::new();
        for pending in
            self.pending.borrow_mut().values_mut().filter(|it| it.due <= now()).take(LARGEST_BATCH)
        {
            pending.due = now() + SEND_AGAIN_AFTER;
            batch.extend(&pending.signed);
        }
        if !batch.is_empty() {
            Client { world: self.world, node }.call("POST /v1/transfers", &batch).await;
        }
    }

    /// A transfer from before that time which is not final yet.
    pub fn pending_since(&self, time: Duration) -> Option<Transfer> {
        self.pending.borrow().iter().find(|(_, it)| it.made < time).map(|(transfer, _)| *transfer)
    }

    fn make_transfer(&self) {
        let World { population, plan, genesis, record, .. } = self.world;
        let uneven_below = |end| any_below(1 + any_below(1 + any_below(end)));
        let (sender, recipient) = (uneven_below(SPENDERS), uneven_below(4 * plan.accounts));
        let [from, to] = [sender, recipient].map(|index| population.address(index));
        let (amount, nonce) = (1 + any_below(1000) as u64, self.next_nonces.borrow()[sender]);
        self.next_nonces.borrow_mut()[sender] += 1;

        let message = [&from.0[..], &to.0, &amount.to_be_bytes(), &nonce.to_be_bytes()].concat();
        let namespace =
            [&b"kestrel/transfer/v1"[..], &parse::<Hash>(&genesis["chain_id"]).0].concat();
        let signature = population.keys[sender]
            .sign(&[&[namespace.len() as u8], &*namespace, &message].concat());
        let signed = [&message[..], &signature.to_bytes()].concat();
        let transfer = Transfer { from, to, amount, nonce };
        record.borrow_mut().sent.insert(transfer);
        self.pending.borrow_mut().insert(transfer, Pending { signed, made: now(), due: now() });
    }
}
