//! Hands final blocks to the application, in order, and deletes our copies some time after.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use commonware_actor::Feedback;
use commonware_consensus::{Reporter, marshal::Update, types::Height};
use commonware_utils::{Acknowledgement, acknowledgement::Exact};
use kestrel_ledger::{Block, Certificate};
use tokio::sync::mpsc;

use super::marshal::Marshal;
use crate::{
    error::{Error, Part},
    params::BLOCKS_KEPT,
};

pub(crate) struct Delivery {
    marshal: Marshal,
    /// Short: marshal sends only a few blocks ahead of their acknowledgements.
    queue: mpsc::UnboundedReceiver<(Arc<Block>, Exact)>,
    /// The highest block that marshal has put in order.
    pub reached: Arc<AtomicU64>,
}

#[derive(Clone)]
pub(super) struct Queue {
    blocks: mpsc::UnboundedSender<(Arc<Block>, Exact)>,
    reached: Arc<AtomicU64>,
}

impl Delivery {
    pub(super) fn new(marshal: Marshal) -> (Self, Queue) {
        let (blocks, queue) = mpsc::unbounded_channel();
        let reached = Arc::new(AtomicU64::new(0));
        (Self { marshal, queue, reached: reached.clone() }, Queue { blocks, reached })
    }

    /// `hand_over` must return only once the block is durable elsewhere.
    pub async fn run(mut self, hand_over: impl AsyncFn(Arc<Block>, Option<Certificate>)) -> Error {
        while let Some((block, acknowledgement)) = self.queue.recv().await {
            let height = block.height();
            if height > 0 {
                let certificate = self.marshal.get_finalization(Height::new(height)).await;
                hand_over(block, certificate.map(Into::into)).await;
            }
            acknowledgement.acknowledge();
            if height > BLOCKS_KEPT {
                self.marshal.prune(Height::new(height - BLOCKS_KEPT));
            }
        }
        Error::Stopped(Part::Blocks)
    }
}

impl Reporter for Queue {
    type Activity = Update<Block>;

    fn report(&mut self, update: Update<Block>) -> Feedback {
        let Update::Block(block, acknowledgement) = update else { return Feedback::Ok };
        let block: Arc<Block> = block.into();
        self.reached.fetch_max(block.height(), SeqCst);
        self.blocks.send((block, acknowledgement)).map_or(Feedback::Closed, |()| Feedback::Ok)
    }
}
