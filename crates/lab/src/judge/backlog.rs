//! How full the blocks were that left waiting transfers out.

use std::{collections::HashMap, ops::RangeInclusive};

use super::{Facts, stats::ratio};

/// A transfer has so many blocks to reach a leader.
const PATIENCE_BLOCKS: u64 = 5;
/// So many waiting transfers are a backlog, or the chain's limit if that is less.
const LEAST_BACKLOG: i64 = 500;
/// The limit of a genesis that names none.
const UNNAMED_LIMIT: i64 = 40_000;

/// What those of the blocks held that left a backlog, as a share of what they had room and transfers for.
pub fn blocks_filled(facts: &Facts, heights: RangeInclusive<u64>) -> Option<f64> {
    let limit = facts.run.genesis["block_limit"].as_i64().unwrap_or(UNNAMED_LIMIT);
    let (mut held, mut possible) = (0, 0);
    for (height, left) in (0..).zip(left_out(facts)) {
        let block = facts.replay.block(height).filter(|_| heights.contains(&height));
        if let Some(block) = block.filter(|_| left >= LEAST_BACKLOG.min(limit)) {
            held += block.transfers as i64;
            possible += limit.min(block.transfers as i64 + left);
        }
    }
    ratio(held as f64, possible as f64)
}

/// By height. A transfer waits once it, and each earlier nonce that is not final, has been offered.
fn left_out(facts: &Facts) -> Vec<i64> {
    let end = facts.replay.height() + 1;
    let (mut left, mut unblocked) = (vec![0; end as usize + 1], HashMap::new());
    for (sender, offered, height) in facts.replay.offers() {
        let (offered, height) = (offered.unwrap_or(end), height.unwrap_or(end));
        // One that was soon final neither waited nor kept a later one waiting.
        if height <= offered + PATIENCE_BLOCKS && offered < end {
            continue;
        }
        let unblocked = unblocked.entry(sender).or_insert(0);
        let ready = offered.max(*unblocked);
        *unblocked = ready.min(height);
        if ready + PATIENCE_BLOCKS + 1 < height {
            left[(ready + PATIENCE_BLOCKS + 1) as usize] += 1;
            left[height as usize] -= 1;
        }
    }
    (1..left.len()).for_each(|height| left[height] += left[height - 1]);
    left
}
