//! What a status allows an operator to do. Each function gives the reason why not. No I/O.
//!
//! The routes under `/health` and `kestrel wait` both judge by these, so they never disagree.

use kestrel_client::{FirstVote, HistoryCopies, Outcome, Role, Status, VoteRecord};

/// Nothing, or the reason.
pub type Verdict = Result<(), String>;

fn require(holds: bool, otherwise: impl Into<String>) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}

/// It answers queries, and a rolling replacement may go on to the next machine.
pub fn ready(status: &Status) -> Verdict {
    answers(status)?;
    if status.fill_off {
        return Ok(());
    }
    has_voted(status)?;
    // Of so many, f + 1 are left once the next machine has lost its copy.
    let (copies, plenty) = (status.other_copies, status.max_faulty + 2);
    let is_offered = copies != Some(0) || status.fill_seconds_left.is_some();
    if !status.complete && is_offered {
        state_is_elsewhere(status, plenty).map_err(|why| format!("{}, and {why}", held(status)))?;
    }
    let blocks = history(status)?.scarce_blocks_left;
    require(blocks == 0, format!("it has yet to fetch {blocks} blocks that few other nodes hold"))
}

/// It signs votes, and has cast one.
pub fn voting(status: &Status) -> Verdict {
    require(status.role == Role::Validator, "it knows of no validator set that it is in")?;
    has_voted(status)?;
    require(status.voting, "it is behind, or reaches no quorum on the mesh")
}

/// It is outside the validator set. Operators retire keys and disks on that, but a validator with old data
/// is in no set that it knows either. So it must be in touch, or have voted since its start and then left.
pub fn follower(status: &Status, votes: &[VoteRecord]) -> Verdict {
    require(status.role == Role::Follower, "it is a validator")?;
    let has_left = votes.iter().any(|it| matches!(it.outcome, Outcome::OnTime | Outcome::Late));
    if has_left { Ok(()) } else { answers(status) }
}

/// It holds the whole of the present state.
pub fn complete(status: &Status) -> Verdict {
    require(status.complete, held(status))?;
    answers(status)
}

/// It holds a sealed copy of the whole state, the blocks above it, and the history that it is set to keep.
pub fn durable(status: &Status) -> Verdict {
    if status.durable {
        return Ok(());
    }
    require(status.complete, held(status))?;
    Err(match status.history_blocks_left {
        None => "it has not checked its blocks yet, or is not in touch with the chain".into(),
        Some(0) => "its state is not sealed yet".into(),
        Some(blocks) => format!("it lacks {blocks} blocks"),
    })
}

/// The chain goes on without it, and somebody else can supply the state.
pub fn safe_to_stop(status: &Status) -> Verdict {
    if status.role == Role::Validator && !status.standby {
        let margin = status.quorum_margin.ok_or("it does not know yet who is signing")?;
        require(margin >= 1, format!("the margin is {margin}, so no validator may stop"))?;
    } else {
        // Otherwise it may be in a set that it has not heard of.
        answers(status)?;
    }
    state_is_elsewhere(status, 1)
}

/// It may stop, f + 1 other validators hold the state, and two other nodes each of its blocks.
pub fn safe_to_wipe(status: &Status) -> Verdict {
    safe_to_stop(status)?;
    state_is_elsewhere(status, status.max_faulty + 1)?;
    let blocks = history(status)?.scarce_blocks_held;
    require(blocks == 0, format!("it holds {blocks} blocks that fewer than two other nodes have"))
}

fn answers(status: &Status) -> Verdict {
    match status.behind_ms {
        _ if status.ready => Ok(()),
        Some(ms) => Err(format!(
            "the node's state has not followed the chain for {} s, and is {} blocks behind",
            ms / 1000,
            status.lag
        )),
        None if status.state_unavailable => {
            Err("no peer supplies the state that this node lacks".into())
        }
        None => Err("the node is not in touch with the chain".into()),
    }
}

/// It has cast its first vote, or has none to cast.
fn has_voted(status: &Status) -> Verdict {
    match status.first_vote {
        None => Ok(()),
        Some(FirstVote::Due) => Err("it has not voted since its start".into()),
        Some(FirstVote::WaitsForCopies) => Err(format!(
            "its first vote waits until it, or {} other validators, hold the whole state",
            status.max_faulty + 1
        )),
    }
}

fn state_is_elsewhere(status: &Status, needed: u64) -> Verdict {
    let copies = status.other_copies.ok_or("it does not know yet who holds the state")?;
    let shortage =
        format!("only {copies} other validators hold the whole state, of {needed} needed");
    require(copies >= needed, shortage)
}

fn history(status: &Status) -> Result<HistoryCopies, &'static str> {
    status.history_copies.ok_or("it does not know yet who holds the old blocks")
}

fn held(status: &Status) -> String {
    match status.opening {
        true => "it is still reading its state from the disk".into(),
        false => format!("it holds {}% of the state", (status.fill * 100.0).floor().min(99.0)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One of five validators, which has just been replaced and has voted.
    fn joiner(other_copies: u64) -> Status {
        Status {
            role: Role::Validator,
            ready: true,
            max_faulty: 1,
            quorum_margin: Some(1),
            other_copies: Some(other_copies),
            history_copies: Some(HistoryCopies::default()),
            ..Status::default()
        }
    }

    fn with_history(history: HistoryCopies) -> Status {
        Status { history_copies: Some(history), ..joiner(4) }
    }

    #[test]
    fn a_joiner_is_not_ready_while_it_lacks_a_state_that_is_scarce_and_offered() {
        let is_ready = [0, 1, 2, 3].map(|copies| ready(&joiner(copies)).is_ok());
        assert_eq!(is_ready, [true, false, false, true]);
        assert!(ready(&Status { other_copies: None, ..joiner(4) }).is_err());
        // Only a follower has it, or several validators have a part each.
        assert!(ready(&Status { fill_seconds_left: Some(9.0), ..joiner(0) }).is_err());
        assert_eq!(ready(&Status { complete: true, ..joiner(1) }), Ok(()));
    }

    #[test]
    fn scarce_blocks_keep_a_node_from_being_ready_and_lost_ones_do_not() {
        let none = HistoryCopies::default();
        assert!(ready(&with_history(HistoryCopies { scarce_blocks_left: 1, ..none })).is_err());
        assert!(ready(&Status { history_copies: None, ..joiner(4) }).is_err());
        assert_eq!(ready(&with_history(HistoryCopies { lost_blocks: 9, ..none })), Ok(()));
    }

    #[test]
    fn readiness_waits_for_the_first_vote_unless_the_fill_is_off() {
        let waiting = Status { first_vote: Some(FirstVote::WaitsForCopies), ..joiner(1) };
        assert!(ready(&waiting).unwrap_err().contains("first vote waits until it, or 2 other"));
        assert!(ready(&Status { first_vote: Some(FirstVote::Due), ..joiner(4) }).is_err());
        assert_eq!(ready(&Status { fill_off: true, ..waiting }), Ok(()));
    }

    #[test]
    fn wiping_needs_more_than_stopping() {
        let allows =
            |status: Status| (safe_to_stop(&status).is_ok(), safe_to_wipe(&status).is_ok());
        assert_eq!(
            [0, 1, 2].map(joiner).map(allows),
            [(false, false), (true, false), (true, true)]
        );
        assert_eq!(allows(Status { quorum_margin: Some(0), ..joiner(4) }), (false, false));
        let last_blocks = HistoryCopies { scarce_blocks_held: 1, ..HistoryCopies::default() };
        assert_eq!(allows(with_history(last_blocks)), (true, false));
    }
}
