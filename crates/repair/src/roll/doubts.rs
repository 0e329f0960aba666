//! Asks older pieces whether recipients that seem to have been new had an empty account.

use std::collections::BTreeSet;
use std::mem::{replace, take};

use futures::future::join_all;
use kestrel_store::Error;
use kestrel_trie::{Lookup, Position};

use super::attempt::{Roll, Stop};
use crate::cover::Cover;
use crate::effects::fees::Doubt;
use crate::effects::sum::Place;
use crate::params::WIDTH;
use crate::sources::Sources;

/// Returns whether another sweep may help: an answer has changed, or no sweep has yet guessed at the rest.
pub(super) async fn settle(roll: &Roll<'_>) -> Result<bool, Stop> {
    // A peer leaves out what it holds at the asker's tip, and here only its older pieces are of use.
    let (sources, mut open) = (Sources::new(roll.shared, u64::MAX), Vec::new());
    // The newest come first, since peers are chosen by the first question.
    for batch in list(roll).await?.rchunks(WIDTH) {
        roll.check_fill()?;
        let ask = async |doubt: &Doubt| (*doubt, had_account(&sources, doubt).await);
        for (doubt, had_account) in join_all(batch.iter().rev().map(ask)).await {
            match had_account {
                Some(true) => roll.new_accounts.lock().refute(doubt.place),
                Some(false) if doubt.has_paid => {}
                _ => open.push(doubt),
            }
        }
    }
    let mut known = roll.new_accounts.lock();
    if take(&mut known.has_changed) {
        known.open.clear();
        return Ok(true);
    }
    open.sort_unstable();
    let has_guessed = !replace(&mut known.open, open).is_empty();
    Ok(!has_guessed && !known.open.is_empty())
}

/// Oldest first, the doubts about senders that the head lacks, and those on which their answers rest.
async fn list(roll: &Roll<'_>) -> Result<Vec<Doubt>, Error> {
    let (shared, doubted) = (roll.shared, roll.new_accounts.lock().doubted.clone());
    let (mut doubts, mut recipients) = (Vec::new(), BTreeSet::new());
    for (height, doubted) in doubted {
        let Some((block, head)) = shared.blocks.block(height).await.zip(shared.store.head()) else {
            continue;
        };
        let paid = roll.new_accounts.lock().in_block(height);
        for (index, transfer) in block.payments().filter(|it| doubted.get(it.0)) {
            let ([sender, recipient], head) = (transfer.keys(), head.clone());
            let path = shared.worker.run(move || head.prove(&[sender])).await?;
            if recipients.contains(&sender) || !matches!(path.get(&sender), Lookup::Present(_)) {
                let place = Place { height, index, is_recipient: true };
                doubts.push(Doubt { sender, has_paid: paid.get(index), place, recipient });
                recipients.insert(recipient);
            }
        }
    }
    Ok(doubts)
}

/// Whether a piece from before the transfer has its recipient. `None` if no disk has such a piece.
async fn had_account(sources: &Sources<'_>, doubt: &Doubt) -> Option<bool> {
    let position = Position::of(&doubt.recipient, Position::MAX_DEPTH);
    let mut cover = Cover::new(position);
    sources.improve(&mut cover, &[position], 0..=doubt.place.height - 1).await;
    let patches = cover.patches(position).ok()?;
    Some(patches.iter().flat_map(|patch| patch.leaves).any(|leaf| leaf.key == doubt.recipient))
}
