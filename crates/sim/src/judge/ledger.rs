//! The accounts and their root, written from `docs/protocol.md`.

use std::collections::BTreeMap;

use crate::record::{Account, Hash, Transfer};

#[derive(Default)]
pub struct Ledger {
    /// For a transfer, and for a new account.
    fees: [u64; 2],
    accounts: BTreeMap<Hash, Account>,
    trie: Trie,
    pub chain_id: Hash,
    /// Whether the chain is known to have protocol 3, and the fees since.
    pub has_trailers: bool,
    burned: u64,
}

impl Ledger {
    pub fn new(addresses: impl Iterator<Item = Hash>, balance: u64, fees: [u64; 2]) -> Self {
        let mut ledger = Self { fees, ..Self::default() };
        addresses.for_each(|it| ledger.set(it, Account { exists: true, balance, nonce: 0 }));
        ledger
    }

    pub fn account(&self, address: Hash) -> Account {
        self.accounts.get(&address).copied().unwrap_or_default()
    }

    /// Applies the `body` of a block, which may hold only the units that were `sent`.
    pub fn execute(
        &mut self,
        (height, timestamp): (u64, &[u8]),
        body: &[Transfer],
        sent: &BTreeMap<Transfer, Vec<Transfer>>,
    ) -> Result<(), String> {
        let (mut rest, mut made) = (body, Vec::new());
        while let Some(first) = rest.first().filter(|it| !it.is_note()) {
            let unit = sent.get(first).filter(|it| rest.starts_with(it));
            let unit = unit.ok_or(format!("{first:?}, but not as it was sent"))?;
            let rows = unit.iter().filter(|it| !it.is_note()).count();
            for (row, it) in unit[..rows].iter().enumerate() {
                made.push(!self.account(it.to).exists);
                let seals = if row + 1 == rows { unit.len() - rows } else { 0 };
                self.apply(it, seals as u64).then_some(()).ok_or(format!("{it:?}"))?;
            }
            made.resize(made.len() + unit.len() - rows, false);
            rest = &rest[unit.len()..];
        }
        self.has_trailers |= body.iter().any(Transfer::is_note);
        if !self.has_trailers || body.is_empty() {
            return Ok(());
        }
        let pack = |bits: &[bool]| (0..).zip(bits).map(|(at, bit)| u8::from(*bit) << at).sum();
        let (bits, height) = (Vec::<u8>::from_iter(made.chunks(8).map(pack)), height.to_be_bytes());
        let (tag, data) =
            (Hash::of(&[b"kestrel/trailer/v1", &height]), [timestamp, &bits].concat());
        if made.is_empty() || !Transfer::notes(tag, &data).eq(rest.iter().copied()) {
            return Err("a wrong trailer".into());
        }

        let page = |((records, bits), number): ((&[Transfer], u8), u16)| {
            let bytes = Vec::from_iter(records.iter().flat_map(Transfer::bytes));
            Hash::of(&[&[0], &number.to_be_bytes(), &[bits], &bytes])
        };
        let mut level = Vec::from_iter(body[..made.len()].chunks(8).zip(bits).zip(0..).map(page));
        while level.len() > 1 {
            let pair = |it: &[Hash]| it.get(1).map_or(it[0], |b| Hash::of(&[&[1], &it[0].0, &b.0]));
            level = level.chunks(2).map(pair).collect();
        }
        let value = Hash::of(&[timestamp, &(made.len() as u16).to_be_bytes(), &level[0].0]);
        self.put(Hash::of(&[b"kestrel/block/v1", &self.chain_id.0, &height]), &value.0);
        self.burned +=
            made.iter().map(|it| self.fees[0] + u64::from(*it) * self.fees[1]).sum::<u64>();
        self.put(Hash::of(&[b"kestrel/fees/v1"]), &[varint(self.burned), vec![0]].concat());
        Ok(())
    }

    /// Returns whether the transfer, which also pays for so many `seals`, was valid.
    pub fn apply(&mut self, transfer: &Transfer, seals: u64) -> bool {
        let Transfer { from, to, amount, nonce, .. } = *transfer;
        let making = if self.account(to).exists { 0 } else { self.fees[1] };
        let cost = amount + self.fees[0] * (1 + seals) + making;
        let sender = self.account(from);
        if nonce != sender.nonce || amount == 0 || cost > sender.balance {
            return false;
        }
        self.set(from, Account { balance: sender.balance - cost, nonce: nonce + 1, ..sender });
        let recipient = self.account(to);
        self.set(to, Account { exists: true, balance: recipient.balance + amount, ..recipient });
        true
    }

    pub fn root(&mut self) -> Hash {
        self.trie.hash()
    }

    fn set(&mut self, address: Hash, account: Account) {
        self.accounts.insert(address, account);
        let value = [varint(account.balance), varint(account.nonce)].concat();
        self.put(Hash::of(&[&address.0]), &value);
    }

    fn put(&mut self, key: Hash, value: &[u8]) {
        self.trie.insert(0, key, Hash::of(&[&[0], &key.0, value]));
    }
}

#[derive(Default)]
enum Trie {
    #[default]
    Empty,
    Leaf {
        key: Hash,
        hash: Hash,
    },
    Branch {
        sides: Box<[Trie; 2]>,
        hash: Option<Hash>,
    },
}

impl Trie {
    fn insert(&mut self, depth: usize, key: Hash, hash: Hash) {
        match self {
            Self::Branch { sides, hash: outdated } => {
                *outdated = None;
                let bit = key.0[depth / 8] >> (7 - depth % 8) & 1;
                sides[usize::from(bit)].insert(depth + 1, key, hash);
            }
            &mut Self::Leaf { key: other, hash: other_hash } if other != key => {
                *self = Self::Branch { sides: Box::default(), hash: None };
                self.insert(depth, other, other_hash);
                self.insert(depth, key, hash);
            }
            _ => *self = Self::Leaf { key, hash },
        }
    }

    fn hash(&mut self) -> Hash {
        match self {
            Self::Empty => Hash::default(),
            Self::Leaf { hash, .. } => *hash,
            Self::Branch { sides, hash } => *hash
                .get_or_insert_with(|| Hash::of(&[&[1], &sides[0].hash().0, &sides[1].hash().0])),
        }
    }
}

fn varint(number: u64) -> Vec<u8> {
    match number >> 7 {
        0 => vec![number as u8],
        rest => [vec![number as u8 | 0x80], varint(rest)].concat(),
    }
}
