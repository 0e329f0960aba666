//! Sends transfers and bundles, most from a few accounts, and sends each again until it is final.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use ed25519_dalek::Signer;

use crate::{
    clients::{Client, RETRY_AFTER, parse},
    population::SPENDERS,
    record::{Hash, Transfer},
    scheduler::{any_below, any_micros, happens, now, sleep},
    world::{Node, World},
};

const SEND_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// With the last bundle, that is no more than a request may have.
const LARGEST_BATCH: usize = 4000 * 144;
/// The sender after the spenders is the account of the first three, of which two must sign.
const SHARED: usize = SPENDERS;
const ENDOWMENT: u64 = 100_000_000;

pub struct Payers<'a> {
    world: &'a World,
    next_nonces: RefCell<[u64; SHARED + 1]>,
    /// The units that are not final yet, by their first records.
    pending: RefCell<BTreeMap<Transfer, Pending>>,
}

struct Pending {
    signed: Vec<u8>,
    made: Duration,
    due: Duration,
}

impl<'a> Payers<'a> {
    pub fn new(world: &'a World) -> Self {
        Self { world, next_nonces: [0; SHARED + 1].into(), pending: RefCell::default() }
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
        let has_bundles = self.world.record.borrow().has_trailers();
        for _ in 0..count {
            match uneven_below(SPENDERS) {
                _ if has_bundles && happens(0.1) => self.make_bundle(SHARED),
                sender if has_bundles && happens(0.25) => self.make_bundle(sender),
                sender => self.sign(sender, self.draw(sender)),
            }
        }
        let mut batches = [Vec::new(), Vec::new()];
        for pending in self.pending.borrow_mut().values_mut().filter(|it| it.due <= now()) {
            let batch = &mut batches[usize::from(pending.signed.len() > 144)];
            if batch.len() < LARGEST_BATCH {
                pending.due = now() + SEND_AGAIN_AFTER;
                batch.extend(&pending.signed);
            }
        }
        for (batch, line) in batches.iter().zip(["POST /v1/transfers", "POST /v1/bundles"]) {
            if !batch.is_empty() {
                Client { world: self.world, node }.call(line, batch).await;
            }
        }
    }

    /// A transfer from before that time which is not final yet.
    pub fn pending_since(&self, time: Duration) -> Option<Transfer> {
        self.pending.borrow().iter().find(|(_, it)| it.made < time).map(|(transfer, _)| *transfer)
    }

    /// The sender's next transfer, without its tail.
    fn draw(&self, sender: usize) -> Transfer {
        let World { population, plan, .. } = self.world;
        let from = if sender == SHARED { self.shared() } else { population.address(sender) };
        let to = population.address(uneven_below(4 * plan.accounts));
        let (amount, nonce) = (1 + any_below(1000) as u64, self.next_nonces.borrow()[sender]);
        self.next_nonces.borrow_mut()[sender] += 1;
        Transfer { from, to, amount, nonce, tail: [0; 64] }
    }

    fn sign(&self, sender: usize, transfer: Transfer) {
        let tail = self.signature(sender, "transfer", &transfer.bytes()[..80]);
        self.keep(vec![Transfer { tail, ..transfer }]);
    }

    fn make_bundle(&self, sender: usize) {
        if sender == SHARED && self.next_nonces.borrow()[SHARED] == 0 {
            self.sign(0, Transfer { to: self.shared(), amount: ENDOWMENT, ..self.draw(0) });
        }
        let mut records = Vec::from_iter((0..=any_below(4)).map(|_| self.draw(sender)));
        let (last, far) = (records.len() - 1, (1u64 << 40).to_be_bytes());
        for (row, Transfer { tail, .. }) in records.iter_mut().enumerate() {
            let seals = if row < last {
                0
            } else if sender == SHARED {
                4
            } else {
                1
            };
            let terms = [&far[..], &far, &[7; 8], &[seals], b"an invoice"].concat();
            tail[..terms.len()].copy_from_slice(&terms);
            tail[63] = 0xff;
        }
        let bytes = Vec::from_iter(records.iter().flat_map(Transfer::bytes));
        let digest = Hash::of(&[b"kestrel/bundle/v1", &bytes]);
        let sign = |signer| self.signature(signer, "bundle", &digest.0);
        let authority = if sender == SHARED {
            let ((policy, mut signers), absent) = (self.policy(), any_below(3));
            signers.remove(absent);
            let signatures = Vec::from_iter(signers.into_iter().flat_map(sign));
            [policy, vec![0, 0b111 ^ 1 << absent], signatures].concat()
        } else {
            sign(sender).into()
        };
        records.extend(Transfer::notes(digest, &authority));
        self.keep(records);
    }

    /// The shared account's, and its spenders in the order of their keys.
    fn policy(&self) -> (Vec<u8>, Vec<usize>) {
        let (mut signers, address) =
            (vec![0, 1, 2], |it: &usize| self.world.population.address(*it).0);
        signers.sort_by_key(address);
        ([2, 0, 3].into_iter().chain(signers.iter().flat_map(address)).collect(), signers)
    }

    fn shared(&self) -> Hash {
        Hash::of(&[b"kestrel/policy/v1", &self.policy().0])
    }

    fn signature(&self, signer: usize, kind: &str, message: &[u8]) -> [u8; 64] {
        let chain: Hash = parse(&self.world.genesis["chain_id"]);
        let namespace = [format!("kestrel/{kind}/v1").as_bytes(), &chain.0].concat();
        let framed = [&[namespace.len() as u8], &*namespace, message].concat();
        self.world.population.keys[signer].sign(&framed).to_bytes()
    }

    fn keep(&self, unit: Vec<Transfer>) {
        let signed = unit.iter().flat_map(Transfer::bytes).collect();
        self.pending.borrow_mut().insert(unit[0], Pending { signed, made: now(), due: now() });
        self.world.record.borrow_mut().sent.insert(unit[0], unit);
    }
}

fn uneven_below(end: usize) -> usize {
    any_below(1 + any_below(1 + any_below(end)))
}
