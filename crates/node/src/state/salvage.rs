//! Has the syncer pool what all disks have left of the holes, once no peer supplies them.
//!
//! That needs to know which of two values of an account is the more recent. An account says so
//! itself: its nonce never falls, and its balance falls only as its nonce rises.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use kestrel_ledger::Account;
use kestrel_trie::Value;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::State;
use super::mend::has_remains;
use super::params::{CHECK_REPAIR, LEAST_PROGRESS};

fn recency(value: &Value) -> u128 {
    Account::from_value(value).map_or(0, |it| u128::from(it.nonce) << 64 | u128::from(it.balance))
}

impl State {
    /// Tries whenever the fill stands still. An attempt may take as long as the fill has stood still
    /// before it, so a short stall costs the peers little, and no hole is too large in the end.
    pub async fn salvage_holes(&self, fill: bool) -> Infallible {
        let (mut missing, mut stalled, mut due) = (1.0, Duration::ZERO, self.waits.mend());
        loop {
            sleep(CHECK_REPAIR).await;
            let lacks = 1.0 - self.store.progress();
            let is_filling = fill && has_remains(&self.store);
            if !is_filling || lacks <= missing * (1.0 - LEAST_PROGRESS) {
                missing = if is_filling { lacks } else { 1.0 };
                (stalled, due) = (Duration::ZERO, self.waits.mend());
                continue;
            }
            stalled += CHECK_REPAIR;
            if stalled < due {
                continue;
            }
            let began = Instant::now();
            // Reports can be forged, so they only put it off.
            if stalled >= self.waits.repair() || !self.has_holders().await {
                self.salvage(stalled).await;
            }
            stalled += began.elapsed();
            due = stalled + stalled.min(self.waits.salvage_again()).max(began.elapsed());
        }
    }

    /// One attempt, which is given its `time` again for as long as it makes progress.
    pub(super) async fn salvage(&self, time: Duration) {
        let mut attempt = pin!(self.syncer.salvage(recency));
        loop {
            let missing = 1.0 - self.store.progress();
            match timeout(time, &mut attempt).await {
                Ok(Ok(holes @ 1..)) => info!(holes, "pooled accounts that no node could confirm"),
                Ok(Err(error)) => warn!(%error, "cannot pool accounts with peers"),
                Err(_) if 1.0 - self.store.progress() < missing * (1.0 - LEAST_PROGRESS) => {
                    continue;
                }
                Ok(Ok(0)) | Err(_) => {}
            }
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::ChainId;
    use kestrel_ledger::testing::account_key;

    use super::*;

    #[test]
    fn every_change_makes_an_account_more_recent() {
        let all = account_key(0).transfer(&ChainId([0; 32]), account_key(1).address(), u64::MAX, 0);
        let new = Account::default().credit(1).unwrap();
        let rich = new.credit(u64::MAX - 1).unwrap();
        let poor = rich.debit(&all, Some(u64::MAX)).unwrap();
        let ages = [new, rich, poor, poor.credit(1).unwrap()].map(|it| recency(&it.to_value()));
        assert!(ages.is_sorted_by(|earlier, later| earlier < later), "{ages:?}");
    }
}
