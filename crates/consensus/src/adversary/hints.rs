//! The adversary's hints for its own turns: none, false ones, or far too many.

use std::{sync::Arc, time::Duration};

use commonware_consensus::types::Round;
use commonware_p2p::{Recipients, Sender};
use kestrel_trie::Key;
use rand::{RngExt, rngs::StdRng};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::{
    plan::Behaviour::{FalseHints, HintFlood, NoHints},
    scene::Adversary,
};
use crate::hints::{
    namespace,
    wire::{Hint, MAX_HINT_KEYS, MAX_HINTS},
};

/// Any faster, and its own transport would drop them.
const FLOOD_PAUSE: Duration = Duration::from_millis(10);

impl Adversary {
    /// What to give the application in `round` in place of `honest`, which sends true hints.
    pub(super) fn hints(
        self: &Arc<Self>,
        round: Round,
        honest: UnboundedSender<Vec<Key>>,
    ) -> UnboundedSender<Vec<Key>> {
        let mut behaviours = [HintFlood, FalseHints, NoHints].into_iter();
        let Some(behaviour) = behaviours.find(|it| self.plan.has(*it, round)) else {
            return honest;
        };
        let (adversary, mut dice) = (self.clone(), self.plan.dice(Some(behaviour), round));
        let (diverted, mut hints) = unbounded_channel::<Vec<Key>>();
        tokio::spawn(async move {
            if behaviour == HintFlood {
                return adversary.flood(round, dice).await;
            }
            while let Some(keys) = hints.recv().await {
                if behaviour == FalseHints {
                    let _ = honest.send(random_keys(&mut dice, keys.len()));
                }
                adversary.plan.did(behaviour, round);
            }
        });
        diverted
    }

    /// Sends every hint that a turn can have, at full size and to everyone, and then others under
    /// the same numbers. In a large set each recipient takes itself for its group's relay.
    async fn flood(&self, round: Round, mut dice: StdRng) {
        self.plan.did(HintFlood, round);
        let (key, namespace) = (self.key.mesh(), namespace(&self.genesis));
        for number in (0..MAX_HINTS).chain(0..MAX_HINTS) {
            let keys = random_keys(&mut dice, MAX_HINT_KEYS);
            let hint = Hint::sign(key, &namespace, round, number, &keys);
            self.hints.clone().send(Recipients::All, hint.encode(), false);
            tokio::time::sleep(FLOOD_PAUSE).await;
        }
    }
}

fn random_keys(dice: &mut StdRng, count: usize) -> Vec<Key> {
    (0..count).map(|_| Key(dice.random())).collect()
}
