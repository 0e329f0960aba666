//! All that clients sent and got back, and when.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::Deserialize;

/// A digest, a root or an address.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Hash(#[serde(with = "hex")] pub [u8; 32]);

impl Hash {
    pub fn of(parts: &[&[u8]]) -> Self {
        use sha2::Digest;
        Self(sha2::Sha256::digest(parts.concat()).into())
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..4]))
    }
}

/// Any record of a block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Transfer {
    pub from: Hash,
    pub to: Hash,
    #[serde(deserialize_with = "decimal")]
    pub amount: u64,
    #[serde(deserialize_with = "decimal")]
    pub nonce: u64,
    /// A signature, terms, or a note's data.
    #[serde(rename = "signature", with = "hex")]
    pub tail: [u8; 64],
}

impl Transfer {
    const MARK: Hash = Hash(*b"kestrel/note/v1\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0");

    pub fn notes(tag: Hash, data: &[u8]) -> impl Iterator<Item = Self> {
        data.chunks(64).zip(0..).map(move |(part, nonce)| {
            let tail = std::array::from_fn(|at| part.get(at).copied().unwrap_or(0));
            Self { from: Self::MARK, to: tag, amount: 0, nonce, tail }
        })
    }

    pub fn is_note(&self) -> bool {
        self.from == Self::MARK
    }

    pub fn bytes(&self) -> Vec<u8> {
        let numbers = [self.amount, self.nonce].map(u64::to_be_bytes);
        [&self.from.0[..], &self.to.0, numbers.as_flattened(), &self.tail].concat()
    }
}

impl fmt::Debug for Transfer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} from {:?} to {:?} with nonce {}", self.amount, self.from, self.to, self.nonce)
    }
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct Block {
    #[serde(with = "hex")]
    pub header: Vec<u8>,
    pub transfers: Vec<Transfer>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
pub struct Account {
    pub exists: bool,
    #[serde(deserialize_with = "decimal")]
    pub balance: u64,
    #[serde(deserialize_with = "decimal")]
    pub nonce: u64,
}

/// A node's word that a height is final.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Final {
    pub height: u64,
    pub state_root: Hash,
    pub block: Option<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Notarize,
    Finalize,
    Nullify,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Vote {
    pub step: Step,
    pub epoch: u64,
    pub view: u64,
    pub height: Option<u64>,
    pub block: Option<Hash>,
    pub state_root: Option<Hash>,
}

#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub height: u64,
    pub address: Hash,
    pub account: Account,
}

#[derive(Clone, Copy, Debug)]
pub struct Seen<T> {
    pub node: usize,
    pub time: Duration,
    pub what: T,
}

/// A promise that a run has broken.
#[derive(Clone, Debug)]
pub struct Breach {
    /// Its name in `docs/promises.md`.
    pub promise: &'static str,
    /// What was seen.
    pub evidence: String,
}

#[derive(Clone, Default)]
pub struct Record {
    /// The records of each plain transfer and bundle, by the first of them.
    pub sent: BTreeMap<Transfer, Vec<Transfer>>,
    /// The first that any node gave for each height.
    pub blocks: BTreeMap<u64, Block>,
    /// From events, statuses and answers, each with the time of its arrival.
    pub finals: Vec<Seen<Final>>,
    pub votes: Vec<Seen<Vote>>,
    pub answers: Vec<Seen<Answer>>,
    /// The heights of answers that had to be current, each with the time of asking.
    pub current_heights: Vec<Seen<u64>>,
    /// The same for statuses that said `ready`.
    pub ready_heights: Vec<Seen<u64>>,
    /// Each wipe, old disk and damage.
    pub losses: Vec<Seen<Loss>>,
    /// What was plain at once, and needs no judge.
    pub breaches: Vec<Breach>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    Disk,
    Pages,
}

impl Record {
    pub fn breach(&mut self, promise: &'static str, evidence: String) {
        self.breaches.push(Breach { promise, evidence });
    }

    /// The highest that any node has called final.
    pub fn height(&self) -> u64 {
        self.finals.iter().map(|seen| seen.what.height).max().unwrap_or(0)
    }

    /// Whether the chain has been seen to take bundles.
    pub fn has_trailers(&self) -> bool {
        self.blocks.values().rev().any(|it| it.transfers.last().is_some_and(Transfer::is_note))
    }

    /// How many bundles the blocks have that were read.
    pub fn bundles(&self) -> usize {
        let is_last_row = |it: &&Transfer| !it.is_note() && it.tail[63] == 0xff && it.tail[24] > 0;
        self.blocks.values().flat_map(|it| &it.transfers).filter(is_last_row).count()
    }

    /// Whether pages of the node's disk have ever been harmed.
    pub fn has_damage(&self, node: usize) -> bool {
        self.losses_of(node).any(|loss| loss.what == Loss::Pages)
    }

    pub fn losses_of(&self, node: usize) -> impl Iterator<Item = &Seen<Loss>> {
        self.losses.iter().filter(move |loss| loss.node == node)
    }
}

fn decimal<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
}
