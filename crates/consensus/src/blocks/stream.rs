//! One view's slices, as far as they have arrived. No I/O.
//!
//! For each number only the first label counts, and all labels together get one block's bytes. That bounds
//! what a leader can make this node keep, pass on and read. Each peer is heard once for a slice, and a
//! shard counts only if it is under the label's root.

use std::{
    collections::{BTreeMap, HashSet},
    time::{Duration, Instant},
};

use bytes::Bytes;
use commonware_coding::{Config, Scheme};
use commonware_consensus::types::Round;
use commonware_cryptography::{
    Hasher, Sha256,
    ed25519::{PublicKey, Signature},
};
use commonware_parallel::{Sequential, Strategy};
use commonware_runtime::IoBuf;
use kestrel_ledger::{Transfer, engine::Coding};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::{
    pieces::{Cut, Load},
    slices::{Label, MAX_SLICES, Slice, most_bytes},
    unproven::FORGIVEN,
};
use crate::{coding::shard_counts, roster::Roster};

/// So many rounds of asking reach every validator.
const TRIES: u32 = 6;

type CheckedShard = <Coding as Scheme>::CheckedShard;

pub(crate) struct Stream {
    pub roster: Roster,
    pub round: Round,
    /// Whether its leader was [in debt](super::unproven) when it began.
    pub is_doubted: bool,
    pub(super) counts: Config,
    pub(super) arrivals: Mutex<Arrivals>,
    /// `None` for bytes that are no slice.
    slices: [SetOnce<Option<Slice>>; MAX_SLICES as usize],
}

pub(super) struct Arrivals {
    bytes_left: usize,
    /// With fewer bytes left, pieces wait for the proposal.
    reserve: usize,
    pub each: [Arrival; MAX_SLICES as usize],
}

/// One slice on its way.
#[derive(Default)]
pub(super) struct Arrival {
    pub label: Option<(Label, Signature)>,
    heard: HashSet<PublicKey>,
    shards: BTreeMap<u16, CheckedShard>,
    is_complete: bool,
    /// Since when it is known to have been sent, how often it has been asked for, and of whom.
    expected: Option<Instant>,
    tries: u32,
    asked: HashSet<PublicKey>,
    /// This node's own piece for those who ask, and who has had it.
    pub passed: Option<(IoBuf, HashSet<PublicKey>)>,
    /// Who is to get that piece, and has not yet.
    pub audience: HashSet<PublicKey>,
}

/// All that it takes to rebuild a slice.
pub(super) enum Enough {
    Whole(Bytes),
    Shards(BTreeMap<u16, CheckedShard>),
}

impl Stream {
    /// Under a `limit` on a block's transfers.
    pub(super) fn new(roster: Roster, round: Round, limit: usize, is_doubted: bool) -> Self {
        let bytes_left = most_bytes(limit);
        let reserve =
            if is_doubted { bytes_left.saturating_sub(FORGIVEN * Transfer::SIZE) } else { 0 };
        let arrivals = Arrivals { bytes_left, reserve, each: Default::default() }.into();
        let counts = shard_counts(&roster.set);
        Self { roster, round, is_doubted, counts, arrivals, slices: Default::default() }
    }

    /// Waits for a slice. `None` if the leader has sent junk in its place, or no view has so many.
    pub async fn slice(&self, number: usize) -> Option<&Slice> {
        self.slices.get(number)?.wait().await.as_ref()
    }

    /// The slices from the first on, as far as they are here.
    pub(super) fn slices(&self) -> impl Iterator<Item = &Slice> {
        self.slices.iter().map_while(|slice| slice.get()?.as_ref())
    }

    /// Decoding codes the slice again and compares, so all who have its label get the same or none.
    pub(super) fn rebuild(&self, label: Label, enough: Enough, strategy: &impl Strategy) {
        let bytes = match enough {
            Enough::Whole(bytes) => Some(bytes),
            Enough::Shards(shards) => {
                Coding::decode(&self.counts, &label.root, shards.values(), strategy)
                    .ok()
                    .map(Into::into)
            }
        };
        let _ = self.slices[usize::from(label.number)].set(bytes.and_then(Slice::decode));
    }

    /// Whom to ask for which slices now: ever more validators at a time, each once, in the order of
    /// `candidates` for that slice's number.
    pub(super) fn wants(
        &self,
        patience: Duration,
        candidates: impl Fn(u8) -> Vec<PublicKey>,
    ) -> BTreeMap<PublicKey, u16> {
        let (cut, mut wants) = (Cut::of(self.counts), BTreeMap::new());
        let mut arrivals = self.arrivals.lock();
        if arrivals.are_held() {
            return wants;
        }
        for (number, arrival) in (0..).zip(&mut arrivals.each) {
            if let Some(Some(Slice::Header(..))) = self.slices[usize::from(number)].get() {
                break;
            }
            let Arrival { expected, tries, heard, asked, shards, is_complete, .. } = arrival;
            let is_overdue = expected.is_some_and(|at| at.elapsed() >= patience * (*tries + 1));
            if *is_complete || !is_overdue || *tries == TRIES {
                continue;
            }
            let missing = usize::from(self.counts.minimum_shards.get()) - shards.len();
            let count = missing.div_ceil(cut.width.into()) * 2 * 4usize.pow(*tries);
            let new = |peer: &PublicKey| !heard.contains(peer) && asked.insert(peer.clone());
            for peer in candidates(number).into_iter().filter(new).take(count) {
                *wants.entry(peer).or_default() |= 1 << number;
            }
            *tries += 1;
        }
        wants
    }
}

impl Arrivals {
    /// Takes the first label for its number, if the view has room for the slice. The signature must hold.
    pub fn admit(&mut self, label: Label, signature: Signature) {
        if let Some(left) = self.bytes_left.checked_sub(label.size as usize) {
            self.bytes_left = left;
            self.each[usize::from(label.number)].label = Some((label, signature));
            self.expect(label.number + 1);
        }
    }

    /// Whether pieces are neither passed on nor asked for.
    pub fn are_held(&self) -> bool {
        self.bytes_left < self.reserve
    }

    /// The leader has proposed, so it has sent all slices.
    pub fn on_proposal(&mut self) {
        if self.are_held() {
            self.each.iter_mut().for_each(|arrival| arrival.expected = None);
        }
        self.reserve = 0;
        self.expect(MAX_SLICES);
    }

    /// Notes that so many slices may have been sent.
    fn expect(&mut self, slices: u8) {
        for arrival in &mut self.each[..slices.into()] {
            arrival.expected.get_or_insert_with(Instant::now);
        }
    }
}

impl Arrival {
    /// Returns what it has gathered, the first time that this is enough.
    pub fn add(&mut self, peer: PublicKey, load: &Load, counts: Config) -> Option<Enough> {
        let root =
            self.label.as_ref().filter(|_| !self.is_complete && self.heard.insert(peer))?.0.root;
        let enough = match load {
            Load::Whole(bytes) => {
                (Sha256::hash(&[bytes]) == root).then(|| Enough::Whole(bytes.clone()))
            }
            Load::Shards(first, shards) => {
                for (index, shard) in (*first..=u16::MAX).zip(shards) {
                    let checked = Coding::check(&counts, &root, index, shard, &Sequential);
                    self.shards.extend(checked.ok().map(|shard| (index, shard)));
                }
                let has_enough = self.shards.len() >= counts.minimum_shards.get().into();
                has_enough.then(|| Enough::Shards(std::mem::take(&mut self.shards)))
            }
        };
        self.is_complete = enough.is_some();
        enough
    }
}
