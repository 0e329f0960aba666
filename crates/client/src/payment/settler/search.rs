//! Finding the final block that used a nonce, also where the nodes lack some blocks.

use super::{Open, Settler, World};
use crate::{Error, ErrorKind, InvalidPayment};

impl<W: World> Settler<'_, W> {
    /// Whether the last block that was read has used this nonce.
    pub(super) fn has_read(&self, nonce: u64) -> bool {
        self.block.1.as_ref().is_some_and(|it| it.contains(&nonce))
    }

    /// Reads blocks upwards until one has used the nonce. A node's word only decides which is read first.
    /// If none is found, it says how many of the first open payments that leaves unproven, and why.
    pub(super) async fn search(&mut self, first: Open) -> Result<(), (usize, Error)> {
        let Open { nonce, unused_at, .. } = first;
        let (mut height, top) =
            (unused_at.max(self.unused_at).saturating_add(1), self.sender.height);
        if self.read_located(nonce, height, false, &mut None).await {
            return Ok(());
        }
        let (mut gap, mut missed_below) = (None, self.sender.nonce);
        while height <= top {
            if let Err(error) = self.read(height, false).await {
                let is_first = gap.is_none();
                widen(&mut gap, error);
                if is_first && self.read_located(nonce, height, true, &mut gap).await {
                    return Ok(());
                }
                let oldest = top.saturating_sub(self.task.depth.unwrap_or(u64::MAX));
                height = self.end_of_gap(height.max(oldest), &mut gap).await;
            } else if self.has_read(nonce) {
                return Ok(());
            } else if let Some(later) = self.block.1.as_ref().filter(|it| *it.start() > nonce) {
                missed_below = *later.start();
                break;
            } else {
                height += 1;
            }
        }
        Err(match gap {
            Some(why) => (self.task.open.partition_point(|it| it.nonce < missed_below), why),
            // Its own `unused_at` is wrong, which says nothing of the others.
            None => (1, Error::InvalidPayment(InvalidPayment::UnusedAt)),
        })
    }

    async fn read(&mut self, height: u64, is_hasty: bool) -> Result<(), Error> {
        self.block = (height, self.world.read(height, is_hasty).await?);
        Ok(())
    }

    /// Whether a node names the block that used the nonce, at the height `least` or above.
    async fn read_located(
        &mut self,
        nonce: u64,
        least: u64,
        asks_all: bool,
        gap: &mut Option<Error>,
    ) -> bool {
        let heights = least..=self.sender.height;
        for height in self.world.locate(nonce, asks_all).await {
            if heights.contains(&height) {
                match self.read(height, false).await {
                    Ok(()) if self.has_read(nonce) => return true,
                    Ok(()) => {}
                    Err(error) => widen(gap, error),
                }
            }
        }
        false
    }

    /// The first height above `missing` whose block can be had, or that above the sender's. Its steps
    /// double until one can, and then halve. No block is waited for.
    async fn end_of_gap(&mut self, mut missing: u64, gap: &mut Option<Error>) -> u64 {
        let top = self.sender.height;
        let (mut kept, mut step) = (top + 1, 1_u64);
        while missing + 1 < kept {
            let height = match kept > top {
                true => top.min(missing.saturating_add(step)),
                false => missing.midpoint(kept),
            };
            match self.read(height, true).await {
                Ok(()) => kept = height,
                Err(error) => {
                    widen(gap, error);
                    (missing, step) = (height, step.saturating_mul(2));
                }
            }
        }
        kept
    }
}

/// Keeps the first error of the greatest weight. A block that may yet come counts for most, then a lie.
fn widen(gap: &mut Option<Error>, error: Error) {
    let weight = |it: &Error| (it.is_retryable(), it.kind() == ErrorKind::Lie);
    if gap.as_ref().is_none_or(|it| weight(&error) > weight(it) && it.kind() != ErrorKind::Mistake)
    {
        *gap = Some(error);
    }
}
