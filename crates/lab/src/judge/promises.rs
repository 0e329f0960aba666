//! The promises that can be judged only with all blocks at hand: that answers, statuses and votes
//! agree with the lab's own replay, and that a node which says it is complete is so.

use kestrel_client::ErrorCode;

use super::{
    Facts,
    facts::{MAX_COMPLAINTS, Said},
    replay::Replay,
};
use crate::record::{Query, Reply};

/// The promises broken, some of each kind. Call it once the replay has caught up.
pub fn broken_promises(facts: &Facts) -> Vec<String> {
    let nodes = || facts.nodes.iter().enumerate();
    let queries = facts.nodes.iter().flat_map(|node| &node.queries);
    let answers = queries.filter_map(|(_, query)| fault_in(&facts.replay, query));
    let statuses = nodes().filter_map(|(node, seen)| {
        let wrong = |said: &Said| Some(facts.replay.root(said.height?)? != said.state_root?);
        let (t, _) = seen.statuses.iter().find(|(_, said)| wrong(said) == Some(true))?;
        Some(format!("node {node}'s status at {t:.1} s names a root that is not final"))
    });
    let votes = nodes().filter_map(|(node, seen)| {
        let (height, _) = facts.finals.iter().find(|(_, (block, root))| {
            seen.votes.get(block).is_some_and(|(_, voted)| voted != root)
        })?;
        Some(format!("node {node} voted for block {height} with another root"))
    });
    let audits = (facts.nodes.iter().flat_map(|node| &node.audits))
        .filter(|audit| audit.claimed_complete && !audit.answered_all)
        .map(|audit| format!("node {} said it was complete but cannot answer alone", audit.node));
    let by_node = votes.chain(audits).chain(statuses).take(MAX_COMPLAINTS);
    let of_blocks = facts.broken.iter().cloned().chain(wrong_last_root(facts));
    of_blocks.chain(by_node).chain(answers.take(MAX_COMPLAINTS)).collect()
}

/// A wrong account stays in every later root, so the last one speaks for the run.
fn wrong_last_root(Facts { run, replay, .. }: &Facts) -> Option<String> {
    let height = replay.height();
    let named = replay.root(height).filter(|_| run.scenario.watch.last_root)?;
    let is_wrong = named != replay.hash_state(run.scenario.network.computed_accounts());
    is_wrong.then(|| format!("the last block, {height}, names the wrong state root"))
}

/// What is wrong with the reply to a query, if anything.
fn fault_in(replay: &Replay, query: &Query) -> Option<String> {
    let Query { node, asked, account, reply, min_height, .. } = query;
    let fault = match reply {
        Reply::Ok(answer) if answer.height > replay.height() => {
            format!("named height {}, at which no node served a final block", answer.height)
        }
        Reply::Ok(answer) if !replay.agrees(*account, answer) => {
            format!("answered wrongly at height {}", answer.height)
        }
        Reply::Ok(answer) if answer.proof.is_some() && min_height.is_none() => {
            "gave a proof that was not asked for".to_owned()
        }
        Reply::Error(error) if error.code != ErrorCode::NotYetAvailable || !error.retryable => {
            format!("failed with {:?} ({error}) in place of the retryable refusal", error.code)
        }
        _ => return None,
    };
    Some(format!("node {node}, asked for account {account} at {asked:.3} s, {fault}"))
}
