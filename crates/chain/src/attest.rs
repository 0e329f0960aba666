//! Asks validators for their signed word that nothing newer is final, when no recent block says
//! so: at genesis, on a halted chain, or with a wrong clock.
//!
//! It takes f + 1 of them, as [`Tally`] counts. Then at least one is honest, and no minority that
//! is cut off from a working quorum can assure itself.

use std::{collections::HashSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_ledger::{MeshKey, Validator, ValidatorSet};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{
    freshness::SMALL_SET,
    head::{ask, take},
    intake::News,
    shared::Shared,
    tally::Tally,
    wire::Want,
    word::{Nonce, Word},
};

/// How many are asked beyond those whose answers are needed.
const SPARE: usize = 8;
/// How long a node that is not current waits for the last answers, which may be the honest ones.
/// It is also when silent validators are passed over for others.
const GRACE: Duration = Duration::from_millis(800);
const DEADLINE: Duration = Duration::from_millis(2500);
/// Short, since a halted chain may be waiting for this validator.
const VALIDATOR_PATIENCE: Patience =
    Patience { head: Duration::from_secs(1), block: Duration::from_secs(4) };
/// Hundreds of followers that start together may take seconds to connect, and then to dial every
/// validator is the worst that they can do.
const FOLLOWER_PATIENCE: Patience =
    Patience { head: Duration::from_secs(12), block: Duration::from_secs(12) };
/// Followers get a block a second or so after validators, and so draw from the end of the wait.
const FOLLOWERS_DRAW: f64 = 0.75;
/// The pause after a poll grows while the node is not current, so that a crowd of such nodes does
/// not bury the few validators that are up.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LAST_PAUSE: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(30);

/// How long after its start a node in a large set puts off its first poll.
struct Patience {
    /// While no peer has shown it a head.
    head: Duration,
    /// While it waits for the block of a recent head.
    block: Duration,
}

pub(crate) async fn run(shared: Arc<Shared>) {
    // Those that answered last time are asked first, so that their connections are used again.
    let mut responsive = HashSet::new();
    let (mut pause, mut next_warning) = (FIRST_PAUSE, Instant::now() + DEADLINE);
    if shared.is_large() {
        await_first_block(&shared).await;
    }
    // Drawn once, so that on a halted chain the polls of a crowd stay apart.
    let draw: f64 = rand::random();
    loop {
        let least = if shared.is_validator() { 0.0 } else { FOLLOWERS_DRAW };
        let draw = least + (1.0 - least) * draw;
        let freshness = *shared.freshness.borrow();
        let (until, due) = (freshness.until(), freshness.poll_due(shared.is_large(), draw));
        if let Some(due) = due.filter(|due| *due > Instant::now()) {
            sleep_until(due).await;
            continue;
        }
        let (set, asked) = (shared.lineage().latest().clone(), Instant::now());
        let tally = poll(&shared, &set, until.is_some(), &mut responsive).await;
        if tally.is_too_blank() && asked >= next_warning {
            next_warning = asked + WARN_EVERY;
            tracing::warn!(
                "too many validators have empty disks to tell where the chain ends; waiting for \
                 the others (see \"Restart a halted chain\" in the runbook)"
            );
        }
        if let Some(height) = tally.height().filter(|_| *shared.lineage().latest() == set) {
            shared
                .freshness
                .send_modify(|freshness| freshness.attested(height, asked, Instant::now()));
        }
        pause = if shared.is_current() { FIRST_PAUSE } else { LAST_PAUSE.min(pause * 3 / 2) };
        sleep(pause).await;
    }
}

/// Returns when a recent block is not to be expected, or has had its time to come.
async fn await_first_block(shared: &Shared) {
    let started = Instant::now();
    let Patience { head, block } =
        if shared.is_validator() { VALIDATOR_PATIENCE } else { FOLLOWER_PATIENCE };
    if timeout_at(started + head, shared.first_head_is_recent.wait()).await == Ok(&true) {
        let mut freshness = shared.freshness.subscribe();
        let _ = timeout_at(started + block, freshness.wait_for(|it| it.until().is_some())).await;
    }
}

/// Asks members of `set` for their heads, until enough have answered or the time is up.
async fn poll(
    shared: &Arc<Shared>,
    set: &ValidatorSet,
    has_been_current: bool,
    responsive: &mut HashSet<MeshKey>,
) -> Tally {
    let (me, started, nonce) = (shared.key.mesh_key(), Instant::now(), rand::random());
    let blank = shared.blank.is_set();
    let mut tally = Tally::new(set, shared.genesis.epochs(), shared.height());
    if set.index_of(&me).is_some() {
        tally.hear_self(blank, has_been_current);
    }
    let mut order: Vec<_> = set.iter().filter(|member| member.mesh_key != me).collect();
    order.shuffle(&mut rand::rng());
    order.sort_by_key(|member| !responsive.contains(&member.mesh_key));
    responsive.clear();

    let mut waiting = order
        .into_iter()
        .map(|member| async move { (member.mesh_key, attestation(shared, member, nonce).await) });
    // Where one disk was lost a third may have been, and to ask for more later takes round trips.
    let first = if blank { tally.lacking() * 3 / 2 } else { tally.lacking() } + SPARE;
    let mut calls: FuturesUnordered<_> = waiting.by_ref().take(SMALL_SET.max(first)).collect();
    let mut in_grace = true;
    while tally.lacking() > 0 || (in_grace && !shared.is_current()) {
        let deadline = started + if in_grace { GRACE } else { DEADLINE };
        match timeout_at(deadline, calls.next()).await {
            Ok(Some((key, word))) => {
                word.into_iter().for_each(|word| tally.hear(word));
                if word.is_some_and(|word| !word.blank) {
                    responsive.insert(key);
                } else if tally.lacking() > 0 && calls.len() < tally.lacking() + SPARE {
                    calls.extend(waiting.next());
                }
            }
            Err(_) if in_grace => {
                in_grace = false;
                calls.extend(waiting.by_ref().take(3 * tally.lacking()));
            }
            Ok(None) | Err(_) => break,
        }
    }
    tally
}

/// One validator's signed height. If that is above the tip it has been proved.
async fn attestation(shared: &Arc<Shared>, member: &Validator, nonce: Nonce) -> Option<Word> {
    let peer = member.state_address.to_string().parse().ok()?;
    if shared.avoided.lock().contains(&peer, Instant::now()) {
        return None;
    }
    let reply = ask(shared, &peer, shared.height(), Want::Attestation(nonce)).await?;
    let (reply, news) = take(shared, &peer, reply).await?;
    match news {
        News::Sets => return None,
        News::Blocks(records) => drop(shared.save(records).await),
        News::Nothing | News::Header { .. } => {}
    }
    let signature = reply.signature.as_ref()?;
    Word::verify(&member.mesh_key, shared.genesis.chain_id(), &nonce, reply.height(), signature)
}
