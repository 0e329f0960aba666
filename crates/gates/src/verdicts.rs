//! The gates.

use std::time::Duration;

use crate::{CheckedCopies, FirstVote, HistoryCopies, Leaver, Report, Unread};

/// A machine that has just been switched off counts in the margin and the copies of others for up to this long.
const NEWS_ARRIVES: Duration = Duration::from_secs(10);
/// And for so much longer for each fault that the set bears, since its connections may be quiet for longer.
const NEWS_PER_FAULT: Duration = Duration::from_millis(100);

/// Nothing, or the reason.
pub type Verdict = Result<(), String>;

fn require(holds: bool, otherwise: impl Into<String>) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}

impl Report<'_> {
    /// It answers queries, and a rolling replacement may go on to the next machine.
    pub fn ready(&self) -> Verdict {
        self.seems_ready()?;
        self.lacks_nothing_unread()?;
        let is_read = self.unread.is_some_and(|it| !it.own_copy);
        require(is_read, "its data was copied or restored, and it has yet to read that back")
    }

    /// By what the others say, it is ready. That is worth having them read their disks.
    pub fn seems_ready(&self) -> Verdict {
        self.answers()?;
        self.has_voted()?;
        self.lacks_nothing_scarce()
    }

    /// Whatever it lacks has been read back elsewhere since it began to lack that.
    pub fn lacks_nothing_unread(&self) -> Verdict {
        let Unread { state, blocks, headers, .. } =
            self.unread.ok_or("it has not counted its blocks yet")?;
        let unread = |what| {
            format!("{what} yet to be read back elsewhere, which asking /health/ready brings about")
        };
        require(!state, unread("the state that it lacks has".into()))?;
        require(blocks == 0, unread(format!("{blocks} blocks that it lacks have")))?;
        require(headers == 0, unread(format!("{headers} headers that it lacks have")))
    }

    /// Whatever it lacks is on so many other disks that the next machine may be replaced.
    pub fn lacks_nothing_scarce(&self) -> Verdict {
        if !self.complete {
            let cause = if self.fill_off { "its fill is off, " } else { "" };
            // Of so many, f + 1 are left once the next machine has lost its copy.
            self.state_is_elsewhere(self.max_faulty + 2)
                .map_err(|why| format!("{cause}{}, and {why}", self.held()))?;
        }
        let history = self.history_copies.ok_or("it does not know yet who holds the old blocks")?;
        let HistoryCopies { scarce_blocks_left: blocks, lost_blocks: lost, .. } = history;
        require(
            blocks == 0,
            format!("it has yet to fetch {blocks} blocks that few other nodes hold"),
        )?;
        let HistoryCopies { scarce_headers_left: headers, first_lost_range, .. } = history;
        let search = format!(
            "it is looking for a node with {lost} old blocks that it is set to keep, first {:?}. If no \
         disk has them any more, name them under lost_blocks in config.toml",
            first_lost_range.unwrap_or_default()
        );
        require(lost == 0, search)?;
        require(headers == 0, format!("it has yet to fetch {headers} headers, or their handovers"))
    }

    /// It signs votes, and has cast one. Operators take that as leave to replace the next machine, so it must
    /// lack nothing that is scarce. The vote itself cannot wait that long.
    pub fn voting(&self) -> Verdict {
        require(self.is_validator, "it knows of no validator set that it is in")?;
        self.has_voted()?;
        require(self.voting, "it is behind, or reaches no quorum on the mesh")?;
        self.lacks_nothing_scarce()
    }

    /// It is outside the validator set. Operators retire keys and disks on that, but a validator with old data
    /// is in no set that it knows either. So it must be in touch, or have voted since its start and then left.
    pub fn follower(&self, has_voted: bool) -> Verdict {
        require(!self.is_validator, "it is a validator")?;
        if has_voted { Ok(()) } else { self.answers() }
    }

    /// It holds the whole of the present state.
    pub fn complete(&self) -> Verdict {
        require(self.complete, self.held())?;
        self.answers()
    }

    /// It holds a sealed copy of the whole state, the blocks above it, and the history that it is set to keep.
    pub fn durable(&self) -> Verdict {
        if self.durable {
            return Ok(());
        }
        require(self.complete, self.held())?;
        Err(match self.history_blocks_left {
            None => "it has not checked its blocks yet, or is not in touch with the chain".into(),
            Some(0) if let Some(Unread { blocks: blocks @ 1.., .. }) = self.unread => {
                format!("it has yet to read {blocks} blocks back from the archives")
            }
            Some(0) => "its state is not sealed yet".into(),
            Some(blocks) => format!("it lacks {blocks} blocks"),
        })
    }

    /// It has every block on its own disk, and is set to keep them.
    pub fn keeps_the_history(&self) -> Verdict {
        self.durable()?;
        require(self.history_blocks_left == Some(0), "it lacks blocks that are declared lost")?;
        require(self.keeps_all_blocks, "it has history_blocks or an archive")
    }

    /// The chain goes on without it, and somebody else can supply the state.
    pub fn safe_to_stop(&self) -> Verdict {
        if !self.standby && (self.is_validator || self.votes_from_height.is_some()) {
            self.members_stay()?;
        }
        if self.has_a_seat() {
            let margin = self.quorum_margin.ok_or("it does not know yet who is signing")?;
            require(margin >= 1, format!("the margin is {margin}, so no validator may stop"))?;
            let links = "other validators cannot reach each other, and need this one between them";
            require(margin.unsigned_abs() > self.poorly_linked_validators, links)?;
        } else {
            // Otherwise it may be in a set that it has not heard of.
            self.answers()?;
        }
        self.state_is_elsewhere(1)
    }

    /// For how long a node must have been safe to stop, or to wipe, before it may be.
    pub fn notice(&self) -> Duration {
        NEWS_ARRIVES + NEWS_PER_FAULT * self.max_faulty as u32
    }

    /// A follower that stands where the chain is known to have halted has missed no change of the set.
    pub fn may_stop_in_a_halt(&self, state_copies: Option<usize>) -> bool {
        let stays_out = !self.is_validator && self.votes_from_height.is_none();
        stays_out && state_copies.is_some_and(|copies| copies > 0)
    }

    /// What is [safe to stop](Self::safe_to_stop) by itself is so too once those `ahead` have stopped.
    pub fn may_stop_beside(&self, ahead: &[Leaver]) -> Verdict {
        let validators = || ahead.iter().filter_map(|it| Some((it.index? as u32, it.has_state)));
        let signers = validators().filter(|(it, _)| !self.missing_validators.contains(it)).count();
        let copies = validators().filter(|(_, has_state)| *has_state).count();
        if !self.has_a_seat() {
            return Ok(());
        }
        Self {
            quorum_margin: self.quorum_margin.map(|it| it - signers as i64),
            other_copies: self.other_copies.map(|it| it.saturating_sub(copies as u64)),
            ..*self
        }
        .safe_to_stop()
    }

    /// It is a validator, and no standby.
    pub fn has_a_seat(&self) -> bool {
        self.is_validator && !self.standby
    }

    /// By what the others say, it could be wiped. That is worth [checking](Self::safe_to_wipe).
    pub fn seems_safe_to_wipe(&self) -> Verdict {
        self.safe_to_stop()?;
        self.members_stay()?;
        // Any other node asks all validators only once the check has begun.
        if self.has_a_seat() { self.state_is_elsewhere(self.max_faulty + 1) } else { Ok(()) }
    }

    /// It may stop, f + 1 other validators have read the state back, and its history is on enough other disks.
    pub fn safe_to_wipe(&self, checked: &CheckedCopies) -> Verdict {
        self.seems_safe_to_wipe()?;
        let CheckedCopies { state_copies, scarce_blocks, scarce_headers } = *checked;
        let needed = self.max_faulty + 1;
        let unread = format!(
            "only {state_copies} other validators have read a sealed copy of the whole state back from \
         their disks, of {needed} needed"
        );
        require(state_copies >= needed, unread)?;
        let scarce = format!(
            "it may hold {scarce_blocks} blocks that fewer than {} other validators keep for as long. If other \
         nodes that you trust keep them, name two under keepers in config.toml, and restart this node. \
         Those that it lacks or cannot read count too, unless they are under lost_blocks",
            needed.max(2)
        );
        require(scarce_blocks == 0, scarce)?;
        let scarce =
            format!("it may hold {scarce_headers} headers that too few other validators have");
        require(scarce_headers == 0, scarce)
    }

    /// The margin and the copies are those of the set in office, and say nothing of the next.
    fn members_stay(&self) -> Verdict {
        match self.members_change_at_height.or(self.votes_from_height) {
            Some(height) => Err(format!("the validators change at height {height}")),
            None => Ok(()),
        }
    }

    /// It is in touch with the chain, and can get its state.
    pub fn answers(&self) -> Verdict {
        match self.behind {
            _ if self.ready => Ok(()),
            Some((lasted, lag)) => Err(format!(
                "the node's state has not followed the chain for {} s, and is {lag} blocks behind",
                lasted.as_secs()
            )),
            None if self.state_unavailable => {
                Err("no peer supplies the state that this node lacks".into())
            }
            None => Err("the node is not in touch with the chain".into()),
        }
    }

    /// It has cast its first vote, or has none to cast.
    fn has_voted(&self) -> Verdict {
        match self.first_vote {
            None => Ok(()),
            Some(FirstVote::Due) => Err("it has not voted since its start".into()),
            Some(FirstVote::WaitsForCopies) => Err(format!(
                "its first vote waits until it, or {} other validators, hold the whole state",
                self.max_faulty + 1
            )),
        }
    }

    fn state_is_elsewhere(&self, needed: u64) -> Verdict {
        let copies = self.other_copies.ok_or("it does not know yet who holds the state")?;
        let shortage =
            format!("only {copies} other validators hold the whole state, of {needed} needed");
        require(copies >= needed, shortage)
    }

    fn held(&self) -> String {
        match self.fill {
            None => "it is still reading its state from the disk".into(),
            Some(fill) => format!("it holds {}% of the state", (fill * 100.0).floor().min(99.0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One of five validators, which has just been replaced and has voted.
    fn joiner(other_copies: u64) -> Report<'static> {
        Report {
            is_validator: true,
            ready: true,
            max_faulty: 1,
            quorum_margin: Some(1),
            other_copies: Some(other_copies),
            history_copies: Some(HistoryCopies::default()),
            unread: Some(Unread::default()),
            ..Report::default()
        }
    }

    fn with_history(history: HistoryCopies) -> Report<'static> {
        Report { history_copies: Some(history), ..joiner(4) }
    }

    #[test]
    fn a_joiner_is_not_ready_while_it_lacks_a_state_that_is_not_known_to_be_plentiful() {
        let is_ready = [0, 1, 2, 3].map(|copies| Report::ready(&joiner(copies)).is_ok());
        assert_eq!(is_ready, [false, false, false, true]);
        assert!(Report::ready(&Report { other_copies: None, ..joiner(4) }).is_err());
        assert_eq!(Report::ready(&Report { complete: true, ..joiner(1) }), Ok(()));
    }

    #[test]
    fn scarce_blocks_and_headers_keep_a_node_from_being_ready_and_so_do_those_it_has_not_found() {
        let none = HistoryCopies::default();
        assert!(
            Report::ready(&with_history(HistoryCopies { scarce_blocks_left: 1, ..none })).is_err()
        );
        assert!(
            Report::ready(&with_history(HistoryCopies { scarce_headers_left: 1, ..none })).is_err()
        );
        assert!(Report::ready(&with_history(HistoryCopies { lost_blocks: 9, ..none })).is_err());
        assert!(Report::ready(&Report { history_copies: None, ..joiner(4) }).is_err());
    }

    #[test]
    fn readiness_waits_for_the_first_vote_and_for_copies_also_with_the_fill_off() {
        let waiting = Report { first_vote: Some(FirstVote::WaitsForCopies), ..joiner(1) };
        assert!(
            Report::ready(&waiting).unwrap_err().contains("first vote waits until it, or 2 other")
        );
        assert!(Report::ready(&Report { first_vote: Some(FirstVote::Due), ..joiner(4) }).is_err());
        let without_fill = |copies| Report::ready(&Report { fill_off: true, ..joiner(copies) });
        assert!(without_fill(2).unwrap_err().contains("its fill is off"));
        assert_eq!(without_fill(3), Ok(()));
    }

    #[test]
    fn a_vote_with_the_fill_off_is_no_leave_to_replace_the_next_while_the_state_is_scarce() {
        let votes =
            |copies| Report::voting(&Report { voting: true, fill_off: true, ..joiner(copies) });
        assert_eq!([2, 3].map(|copies| votes(copies).is_ok()), [false, true]);
    }

    const CHECKED: CheckedCopies =
        CheckedCopies { state_copies: 2, scarce_blocks: 0, scarce_headers: 0 };

    fn allows(status: Report) -> (bool, bool) {
        (Report::safe_to_stop(&status).is_ok(), Report::safe_to_wipe(&status, &CHECKED).is_ok())
    }

    #[test]
    fn a_follower_that_is_out_of_touch_may_not_stop_on_its_status_alone() {
        let verdict =
            Report::safe_to_stop(&Report { is_validator: false, ready: false, ..joiner(2) });
        assert!(verdict.unwrap_err().contains("not in touch with the chain"));
    }

    #[test]
    fn a_halt_lets_only_a_follower_stop_that_no_change_names() {
        let follower = || Report { is_validator: false, ready: false, ..joiner(2) };
        let verdicts =
            [None, Some(0), Some(1)].map(|it| Report::may_stop_in_a_halt(&follower(), it));
        assert_eq!(verdicts, [false, false, true]);
        let others = [joiner(2), Report { votes_from_height: Some(30), ..follower() }];
        assert!(!others.iter().any(|it| Report::may_stop_in_a_halt(it, Some(1))));
    }

    #[test]
    fn a_validator_that_is_about_to_go_counts_in_neither_the_margin_nor_the_copies() {
        let key = kestrel_ledger::MeshKey([1; 32]);
        let allows = |status: Report, index| {
            Report::may_stop_beside(
                &status,
                &[Leaver { key, index, has_state: true, wipes: false }],
            )
            .is_ok()
        };
        let wide = |copies| Report { quorum_margin: Some(2), ..joiner(copies) };
        assert!(!allows(joiner(4), Some(3)) && !allows(wide(1), Some(3)));
        assert!(allows(joiner(4), None) && allows(wide(2), Some(3)));
        assert!(allows(Report { missing_validators: &[3], ..joiner(4) }, Some(3)));
    }

    #[test]
    fn wiping_needs_more_than_stopping() {
        assert_eq!(
            [0, 1, 2].map(joiner).map(allows),
            [(false, false), (true, false), (true, true)]
        );
        assert_eq!(allows(Report { quorum_margin: Some(0), ..joiner(4) }), (false, false));
        assert_eq!(allows(Report { poorly_linked_validators: 1, ..joiner(4) }), (false, false));
        let shortages = [
            CheckedCopies { state_copies: 1, ..CHECKED },
            CheckedCopies { scarce_blocks: 1, ..CHECKED },
            CheckedCopies { scarce_headers: 1, ..CHECKED },
        ];
        assert!(shortages.iter().all(|it| Report::safe_to_wipe(&joiner(4), it).is_err()));
    }

    #[test]
    fn no_member_of_either_set_may_stop_while_a_final_change_waits() {
        let member = || Report { members_change_at_height: Some(30), ..joiner(4) };
        let follower = || Report { is_validator: false, ..member() };
        assert_eq!(allows(member()), (false, false));
        assert_eq!(allows(Report { votes_from_height: Some(30), ..follower() }), (false, false));
        assert_eq!(allows(follower()), (true, false));
    }
}
