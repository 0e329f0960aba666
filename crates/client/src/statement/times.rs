//! Where a time lies in the chain. A node names the height, and the headers around that must bear it out.

use kestrel_ledger::Address;

use crate::{Client, Error, HeightAnswer, VerifyError, VerifyingClient, insist};

/// A block's time is the median of its own timestamp and so many on each side, as for `GET /v1/heights`.
const NEIGHBOURS: u64 = 5;

impl VerifyingClient {
    /// The first block of each of these times, in Unix milliseconds, or later. That goes by the leaders' clocks, and
    /// by no node's word.
    pub async fn heights_at(&mut self, times: &[u64]) -> Result<Vec<HeightAnswer>, Error> {
        let (top, mut answers) = (self.newest_account(&Address::MARK, 0).await?.height, Vec::new());
        for &time in times {
            let mut call = self.nodes.call(self.retry_timeout);
            answers.push(loop {
                let node = call.next_node().await;
                if let Some(result) = call.conclude(self.height_from(&node, time, top).await) {
                    break result?;
                }
            });
        }
        Ok(answers)
    }

    /// In the chain up to `top`.
    async fn height_from(
        &mut self,
        node: &Client,
        time: u64,
        top: u64,
    ) -> Result<HeightAnswer, Error> {
        let hint = node.height_at(time, self.accepts_stale()).await?;
        let height = if hint.exists { hint.height.clamp(1, top + 1) } else { top + 1 };
        // One with all its neighbours, or a single leader could backdate the whole chain.
        let before = (height - 1).min(top.saturating_sub(NEIGHBOURS).max(1));
        let lowest = before.saturating_sub(NEIGHBOURS).max(1);
        let mut headers =
            vec![self.linked_block(top.min(height + NEIGHBOURS)).await?.header().clone()];
        while let Some(child) = headers.last().filter(|it| it.height > lowest) {
            let page = insist(|| node.headers(child.height - 1, lowest)).await?;
            if page.is_empty() {
                return Err(VerifyError::Unlinked.into());
            }
            headers.extend(page);
            if !headers.is_sorted_by(|child, parent| child.parent == parent.digest()) {
                return Err(VerifyError::Unlinked.into());
            }
        }
        let time_of = |height: u64| {
            let reach = NEIGHBOURS.min(height - 1).min(top - height);
            let around = headers.iter().filter(|it| it.height.abs_diff(height) <= reach);
            let mut times = Vec::from_iter(around.map(|it| it.timestamp));
            *times.select_nth_unstable(reach as usize).1
        };
        let exists = height <= top;
        let fits = (before == 0 || time_of(before) < time) && (!exists || time_of(height) >= time);
        Ok(fits.then_some(HeightAnswer { height, exists }).ok_or(VerifyError::Contradiction)?)
    }
}
