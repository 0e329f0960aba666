//! Sweeps over all keys that leave out what no piece has, and charge no account fee that is in doubt.

use std::collections::BTreeMap;

use kestrel_ledger::Address;
use kestrel_trie::{Hash, Leaf, Position};
use tokio::sync::mpsc::Sender;

use super::attempt::{Roll, Stop};
use super::holes::Holes;
use super::lines;
use super::sweep::Sweep;
use crate::effects::fees::Doubt;
use crate::effects::sum::Place;
use crate::report::{Losses, Missing, SparedFee};
use crate::shared::Shared;

pub(crate) struct Salvager<'a> {
    roll: Roll<'a>,
    /// Of the transfers in doubt.
    senders: BTreeMap<Place, Address>,
}

impl<'a> Salvager<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        let roll = Roll::new(shared, shared.blocks.synced_height());
        roll.new_accounts.lock().most_links = shared.config.most_links();
        Self { roll, senders: BTreeMap::new() }
    }

    /// Gives the leaves to `sink` in order. It ends early if it lacks more than keys, and then returns that.
    pub async fn sweep(&mut self, sink: Sender<Vec<Leaf>>) -> Result<Option<Missing>, Stop> {
        let (height, roll) = (self.roll.shared.blocks.synced_height(), &mut self.roll);
        (roll.sink, roll.lost) = (Some(sink), Some(Vec::new()));
        roll.new_accounts.lock().spared = Some(Vec::new());
        // Nothing is compared with that hash.
        let all = Holes { height, positions: [Position::ROOT].into(), hashes: vec![Hash([0; 32])] };
        let swept = Sweep::run(roll, &all).await;
        roll.sink = None;
        Ok(swept?.missing.into_iter().next())
    }

    /// Whether another sweep would give the same answers about fees, or else a block that it lacks.
    pub async fn settle_fees(&mut self) -> Result<Result<bool, Missing>, Stop> {
        let Self { roll, senders } = self;
        if roll.new_accounts.lock().has_changed {
            lines::settle(roll).await?;
        }
        let (doubted, mut open) = (roll.new_accounts.lock().doubted.clone(), Vec::new());
        for (height, doubted) in doubted.into_iter().filter(|it| it.1.has_any()) {
            let Some(block) = roll.shared.blocks.block(height).await else {
                return Ok(Err(Missing::Blocks(height..=height)));
            };
            for (index, transfer) in block.payments().filter(|it| doubted.get(it.0)) {
                let place = Place { height, index, is_recipient: true };
                let [sender, recipient] = transfer.keys();
                open.push(Doubt { sender, has_paid: false, place, recipient });
                senders.insert(place, transfer.from);
            }
        }
        open.sort_unstable();
        let mut known = roll.new_accounts.lock();
        let is_settled = !std::mem::take(&mut known.has_changed) && known.open == open;
        known.open = open;
        Ok(Ok(is_settled))
    }

    /// Those of the last sweep.
    pub fn losses(self) -> Losses {
        let mut spared = self.roll.new_accounts.lock().spared.take().unwrap_or_default();
        spared.sort_unstable();
        let fee = |place: Place| SparedFee {
            height: place.height,
            index: place.index,
            sender: self.senders[&place],
        };
        let fees = spared.into_iter().map(fee).collect();
        Losses { keys: self.roll.lost.clone().unwrap_or_default(), block: None, fees }
    }
}
