//! The adversary's slices for its own turns: late ones, false ones, forged ones, or far too many.

use std::sync::Arc;

use kestrel_ledger::{AccountKey, Address, Transfer};
use rand::{RngExt, rngs::StdRng};
use tokio::{sync::mpsc::unbounded_channel, task::spawn_blocking};

use super::{
    plan::Behaviour::{FalseSlices, JunkBlock, LateSlices, SliceFlood},
    scene::Adversary,
};
use crate::application::Slot;

/// A flood has so many slices, each of a quarter of the limit.
const FLOOD_SLICES: usize = 6;

impl Adversary {
    /// Comes between the application and the slices of `slot`.
    pub(super) fn divert_slices(self: &Arc<Self>, slot: &mut Slot, junk: &[Transfer]) {
        let round = slot.context.round;
        let mut behaviours = [JunkBlock, SliceFlood, FalseSlices, LateSlices].into_iter();
        let Some(behaviour) = behaviours.find(|it| self.plan.has(*it, round)) else { return };
        let (adversary, mut dice) = (self.clone(), self.plan.dice(Some(behaviour), round));
        let (diverted, mut chosen) = unbounded_channel::<Vec<Transfer>>();
        let honest = std::mem::replace(&mut slot.slices, diverted);
        if behaviour == JunkBlock {
            let _ = honest.send(junk.into());
            return;
        }
        if behaviour == FalseSlices {
            slot.limit /= 2;
        }
        let quarter = slot.rules.limit() / 4;
        tokio::spawn(async move {
            if behaviour == SliceFlood {
                adversary.plan.did(behaviour, round);
                for _ in 0..FLOOD_SLICES {
                    let _ = honest.send(adversary.unfunded(&mut dice, quarter).await);
                    tokio::time::sleep(adversary.block_time / 10).await;
                }
            }
            let mut held_back = Vec::new();
            while let Some(transfers) = chosen.recv().await {
                if behaviour == FalseSlices {
                    let _ = honest.send(adversary.unfunded(&mut dice, transfers.len()).await);
                }
                held_back.extend(transfers);
                adversary.plan.did(behaviour, round);
            }
            let _ = honest.send(held_back);
        });
    }

    /// Well signed transfers to random accounts, which only reading shows to be junk.
    async fn unfunded(&self, dice: &mut StdRng, count: usize) -> Vec<Transfer> {
        let (key, chain) = (AccountKey::from_seed(&dice.random()), *self.genesis.chain_id());
        let recipients = Vec::from_iter((0..count).map(|_| Address(dice.random())));
        let sign =
            move || recipients.into_iter().map(|to| key.transfer(&chain, to, 1, 0)).collect();
        kestrel_work::finished(spawn_blocking(sign)).await
    }
}
