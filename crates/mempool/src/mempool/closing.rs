//! A clean stop, which leaves no accepted transfer behind if the chain or a peer can take it.

use std::sync::atomic::Ordering::SeqCst;

use tokio::time::{Instant, sleep};

use crate::{
    Mempool,
    params::{LONGEST_CLOSING, TICK},
};

impl Mempool {
    /// Takes no more transfers, and waits a few seconds at most for those that it forwards to become final.
    /// Meanwhile it [hands them to peers](super::detour) too, in case the chain is halted or behind. The
    /// node must go on following the chain. Returns how many are left, with those that are parked.
    pub async fn close(&self) -> usize {
        self.0.is_closed.store(true, SeqCst);
        let deadline = Instant::now() + LONGEST_CLOSING;
        loop {
            let mempool = self.clone();
            let left = kestrel_work::blocking(move || mempool.counts()).await;
            if left.outbox == 0 || Instant::now() >= deadline {
                return left.outbox + left.parked;
            }
            sleep(TICK).await;
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.0.is_closed.load(SeqCst)
    }
}
