use kestrel_ledger::testing::Committee;
use kestrel_trie::Hash;

use super::*;

/// A set that makes a block a second. All are equally fast, but for the first, which is in every certificate
/// for which it has sent its vote.
struct Stage {
    committee: Committee,
    keys: Vec<MeshKey>,
    rehearsals: Vec<Rehearsal>,
    /// The last validator sends no vote of this kind.
    lie: Option<Step>,
    /// The blocks that are notarized and not final, and since when.
    open: Vec<(Proposal, Instant)>,
    now: Instant,
    withheld: usize,
    /// For how long each block has waited to be final.
    waits: Vec<Duration>,
}

impl Stage {
    fn new(size: usize, lie: Option<Step>) -> Self {
        let committee = Committee::new(size, 10_000, Hash([0; 32]));
        let keys = Vec::from_iter(committee.set().iter().map(|it| it.mesh_key));
        let rehearsals = Vec::from_iter(keys.iter().map(|_| Rehearsal::default()));
        let now = Instant::now();
        Self { committee, keys, rehearsals, lie, open: vec![], now, withheld: 0, waits: vec![] }
    }

    fn sends(&self, node: usize, step: Step) -> bool {
        node + 1 < self.keys.len() || self.lie != Some(step)
    }

    /// One second, in which each of `asked` is asked to rehearse.
    fn play(&mut self, asked: impl IntoIterator<Item = usize>) {
        let (now, proposal) = (self.now, self.committee.step().certificate.proposal);
        asked.into_iter().for_each(|node| self.rehearsals[node].ask(true, now));
        let voters =
            Vec::from_iter((0..self.keys.len()).filter(|it| self.sends(*it, Step::Notarize)));
        for (node, rehearsal) in self.rehearsals.iter_mut().enumerate() {
            for voter in voters.iter().filter(|it| **it != node) {
                rehearsal.saw_vote(self.keys[*voter], Step::Notarize, proposal.clone(), now);
            }
            rehearsal.saw_certified(Step::Notarize, &proposal, now);
            self.withheld += usize::from(rehearsal.cast(proposal.round, now));
        }
        self.open.push((proposal, now));
        for (proposal, since) in std::mem::take(&mut self.open) {
            match self.finalize(&proposal) {
                true => self.waits.push(now - since),
                false => self.open.push((proposal, since)),
            }
        }
        self.now += BLOCK_TIME;
    }

    fn finalize(&mut self, proposal: &Proposal) -> bool {
        let (now, quorum) = (self.now, self.committee.set().quorum());
        let mut signers =
            Vec::from_iter((0..self.keys.len()).filter(|it| self.sends(*it, Step::Finalize)));
        signers.retain(|it| !self.rehearsals[*it].withholds(proposal.round, now));
        let Some(signers) = signers.get(..quorum) else { return false };
        for (node, rehearsal) in self.rehearsals.iter_mut().enumerate() {
            rehearsal.saw_certified(Step::Finalize, proposal, now);
            let others = signers.iter().filter(|it| **it != node).map(|it| self.keys[*it]);
            rehearsal.saw_signers(Step::Finalize, &Vec::from_iter(others), now);
            if !signers.contains(&node) {
                rehearsal.saw_final_without_it(proposal.round, now);
            }
        }
        true
    }

    fn verdict(&self, leavers: &[usize]) -> Rehearsed {
        let leavers = Vec::from_iter(leavers.iter().map(|it| self.keys[*it]));
        self.rehearsals[0].verdict(self.committee.set(), &leavers, self.now)
    }

    /// That of the first validator after each of so many seconds in which it is asked.
    fn verdicts(&mut self, seconds: usize) -> Vec<Rehearsed> {
        let play = |_| {
            self.play([0]);
            self.verdict(&[])
        };
        (0..seconds).map(play).collect()
    }
}

#[test]
fn the_fastest_validator_passes_after_five_blocks_and_stays_so_with_a_quarter_of_its_votes_withheld()
 {
    let mut stage = Stage::new(4, None);
    let verdicts = stage.verdicts(200);
    assert_eq!(verdicts[..4], [Rehearsed::Pending; 4]);
    assert!(verdicts[4..].iter().all(|it| *it == Rehearsed::Passed));
    assert!(stage.withheld <= 50, "{}", stage.withheld);
    assert!(stage.waits.iter().all(Duration::is_zero));
}

#[test]
fn nothing_passes_beside_a_liar_that_is_needed_whichever_vote_it_keeps_back() {
    for lie in [Step::Notarize, Step::Finalize] {
        let verdicts = Stage::new(4, Some(lie)).verdicts(200);
        assert!(!verdicts.contains(&Rehearsed::Passed));
        assert_eq!(verdicts[3] == Rehearsed::Failed, lie == Step::Finalize);
        assert_eq!(Stage::new(7, Some(lie)).verdicts(5)[4], Rehearsed::Passed);
    }
}

#[test]
fn the_votes_of_another_that_is_to_go_are_no_evidence() {
    let mut stage = Stage::new(7, Some(Step::Finalize));
    stage.verdicts(5);
    assert_eq!([stage.verdict(&[1]), stage.verdict(&[6])], [Rehearsed::Pending, Rehearsed::Passed]);
}

#[test]
fn evidence_from_an_earlier_wait_does_not_count() {
    let mut stage = Stage::new(4, None);
    stage.verdicts(5);
    stage.lie = Some(Step::Finalize);
    (0..8).for_each(|_| stage.play([]));
    assert!(!stage.verdicts(60).contains(&Rehearsed::Passed));
}

/// Beside a liar each rehearsal fails. Among honest validators, those fail that are asked together.
#[test]
fn strangers_who_ask_all_validators_at_any_pace_delay_two_blocks_a_minute_by_two_seconds() {
    for (lie, together, pause) in [(Some(Step::Finalize), 1, 3), (None, 4, 1), (None, 2, 11)] {
        let mut stage = Stage::new(4, lie);
        for second in 0..300 {
            let asked = (0..together).map(|it| (it + second / pause) % 4);
            stage.play(asked.filter(|_| second % pause == 0));
        }
        assert!(stage.waits.len() >= 298 && stage.waits.iter().all(|it| *it <= PATIENCE));
        let late = stage.waits.iter().filter(|it| !it.is_zero()).count();
        assert!((1..=10).contains(&late), "{late} blocks were late");
    }
}
