//! The keys behind the last few tags, and waiting for a tag that is about to be offered.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kestrel_trie::{Key, Position};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::wire::{Asked, MAX_KEYS, Purpose, Range, Refusal, Request, Tag, Target};

const KEPT: usize = 8;
/// A caller asks when it first hears of a block, which may take this node as long again to get.
const WAIT: Duration = Duration::from_secs(1);

struct Offer {
    tag: Tag,
    target: Target,
    keys: Arc<[Key]>,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct Offers(watch::Sender<VecDeque<Offer>>);

impl Offers {
    /// `keys` are sorted.
    pub fn add(&self, tag: Tag, target: Target, keys: Arc<[Key]>) {
        self.0.send_modify(|offers| {
            offers.retain(|offer| offer.tag != tag);
            if offers.len() == KEPT {
                offers.pop_front();
            }
            offers.push_back(Offer { tag, target, keys });
        });
    }

    /// How many keys the newest block has.
    #[cfg(feature = "adversary")]
    pub fn newest_keys(&self) -> usize {
        self.0.borrow().back().map_or(0, |offer| offer.keys.len())
    }

    /// The request that the caller would have made, had it known the keys.
    pub async fn spell_out(&self, tag: Tag, range: Range) -> Result<Request, Refusal> {
        let mut changes = self.0.subscribe();
        let offered = changes.wait_for(|offers| offers.iter().any(|offer| offer.tag == tag));
        let offers = timeout(WAIT, offered).await.ok().and_then(Result::ok);
        let offer = offers.iter().flat_map(|offers| offers.iter()).find(|offer| offer.tag == tag);
        let Offer { target, keys, .. } = offer.ok_or(Refusal::NotHeld)?;
        let keys = range.select(keys).iter().take(MAX_KEYS).copied().collect();
        let holes = vec![Asked { position: Position::ROOT, keys }];
        Ok(Request::Paths { purpose: Purpose::Witness, target: *target, prefix: 32, holes })
    }
}
