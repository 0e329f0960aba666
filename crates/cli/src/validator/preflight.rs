//! Asks the validators whether the chain would survive a change. No node can know that alone.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::join_all;
use kestrel_ledger::{
    Action, BLOCK_TIME, Candidate, ChainId, Change, MeshKey, Readiness, Validator, ValidatorSet,
};
use kestrel_node::census::{self, Health, NoReport, OLDEST_COPY_BLOCKS, Report};

use crate::params::{LEAVERS_TIMEOUT, SIGNERS_TIMEOUT, SURVEY_TIMEOUT};

const NAMES_SHOWN: usize = 3;

/// What each member of the set after a change says.
pub struct Survey<'a> {
    after: &'a ValidatorSet,
    reports: Vec<Result<Report, NoReport>>,
    /// Those that would not sign, each with the reason.
    absent: Vec<String>,
    /// The others.
    counted: Vec<MeshKey>,
}

impl<'a> Survey<'a> {
    /// `current` is in office at `tip`, and `after` will be once `change` has taken effect. All
    /// members see that, so it must have no approvals.
    pub async fn take(
        chain: &ChainId,
        change: &Change,
        current: &ValidatorSet,
        after: &'a ValidatorSet,
        tip: u64,
    ) -> Result<Self> {
        let began = Instant::now();
        let mut patience = SURVEY_TIMEOUT;
        let protocol = after.switch().map_or(1, |switch| switch.protocol);
        loop {
            let reports = census::take(chain, after.iter(), Some(change)).await?;
            let verdicts = after.iter().zip(&reports).map(async |(member, report)| {
                let is_in_place = current.iter().any(|it| it == member);
                let why = why_absent(member, report, is_in_place, protocol, tip).await;
                let newcomer = report.as_ref().ok().filter(|_| !is_in_place);
                let why = why.or_else(|| objection(newcomer?, change, current, &reports))?;
                Some(format!("{} ({why})", member.state_address))
            });
            let verdicts = join_all(verdicts).await;
            let signers = reports.iter().zip(&verdicts).filter(|(_, why)| why.is_none());
            let signers = Vec::from_iter(signers.filter_map(|(report, _)| report.as_ref().ok()));
            // A validator tells of no links in its first seconds.
            let is_known = signers.iter().all(|it| !it.health.signing || !it.standings.is_empty());
            let unlinked = census::poorly_linked(current, &signers);
            let counted = signers.iter().map(|it| it.key).filter(|it| !unlinked.contains(it));
            let counted = counted.collect();
            let unlinked = after.iter().filter(|it| unlinked.contains(&it.mesh_key));
            let unlinked =
                unlinked.map(|it| format!("{} (lacks a link to another)", it.state_address));
            let absent = verdicts.into_iter().flatten().chain(unlinked).collect();
            let survey = Self { after, reports, absent, counted };
            let has_quorum = survey.live() >= after.quorum();
            let is_leaving = |it: &Report| it.health.leaving.is_some();
            let awaits_leavers = survey.reports.iter().flatten().any(is_leaving)
                && !(has_quorum && survey.ensure_state_survives(tip).is_ok());
            if awaits_leavers {
                if patience == SURVEY_TIMEOUT {
                    eprintln!("waiting to see whether those that have leave to stop will use it");
                }
                patience = (began.elapsed() + SURVEY_TIMEOUT).min(LEAVERS_TIMEOUT);
            }
            if (is_known && has_quorum && !awaits_leavers) || began.elapsed() >= patience {
                return Ok(survey);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    fn live(&self) -> usize {
        self.after.len() - self.absent.len()
    }

    fn names(&self) -> String {
        list(&self.absent)
    }

    /// Fails unless a quorum would sign.
    pub fn ensure_quorum(&self) -> Result<()> {
        let (live, size, quorum) = (self.live(), self.after.len(), self.after.quorum());
        ensure!(
            live >= quorum,
            "this would halt the chain: only {live} of {size} validators would sign, and {quorum} \
             must. Missing: {}. Nothing was sent; bring them up, or pass --force",
            self.names()
        );
        Ok(())
    }

    /// A validator may only say that it signs. So fails unless those that were in a certificate above `tip` are a
    /// quorum, with the newcomers. The members that `change` takes out are shown it, and then rehearse their absence.
    pub async fn ensure_quorum_has_signed(
        &self,
        chain: &ChainId,
        change: &Change,
        [current, next]: [&ValidatorSet; 2],
        tip: u64,
    ) -> Result<()> {
        let (began, mut seen) = (Instant::now(), BTreeSet::new());
        let leavers = current.iter().filter(|it| self.after.index_of(&it.mesh_key).is_none());
        let shown = Vec::from_iter(self.after.iter().chain(leavers).cloned());
        let gather = async {
            loop {
                census::gather_signers(chain, current, tip, &mut seen).await?;
                // An earlier change may take effect meanwhile.
                if next.iter().ne(current.iter()) {
                    census::gather_signers(chain, next, tip, &mut seen).await?;
                }
                let is_unseen =
                    |it: &&MeshKey| current.index_of(it).is_some() && !seen.contains(*it);
                let unseen = self.counted.iter().filter(is_unseen);
                let unseen = unseen.filter_map(|it| current.get(current.index_of(it)?));
                let unseen = Vec::from_iter(unseen.map(|it| it.state_address.to_string()));
                if self.counted.len() - unseen.len() >= self.after.quorum() {
                    return Ok(());
                }
                ensure!(
                    began.elapsed() < SIGNERS_TIMEOUT,
                    "this may halt the chain: it would need validators that say that they sign, and were \
                     in no certificate for {} s: {}. Nothing was sent. If they are only slow, stop the \
                     one that leaves once it is safe-to-stop and try again, or pass --force",
                    SIGNERS_TIMEOUT.as_secs(),
                    list(&unseen)
                );
                tokio::time::sleep(BLOCK_TIME).await;
            }
        };
        tokio::select! {
            outcome = gather => outcome,
            never = keep_gates_shut(chain, change, &shown) => never,
        }
    }

    pub fn warn(&self) {
        if let (Some(margin), false) =
            (self.live().checked_sub(self.after.quorum()), self.absent.is_empty())
        {
            let outlook = match margin {
                0 => "one more failure would halt the chain".into(),
                _ => format!("{margin} more may fail"),
            };
            eprintln!("warning: as things are, {} would not sign, and {outlook}", self.names());
        }
    }

    /// With f + 1 complete validators, an honest one can always give a joiner any part of the state.
    pub fn ensure_state_survives(&self, tip: u64) -> Result<()> {
        let stays = |it: &Report| it.health.leaving.is_none_or(|it| !it.wipes);
        let holds = |it: &&Report| it.health.is_a_copy(tip) && stays(it);
        let complete = self.reports.iter().flatten().filter(holds).count();
        let needed = self.after.faults() + 1;
        ensure!(
            complete >= needed,
            "only {complete} of the validators that would remain hold the whole state, and \
             {needed} must: wait until more are complete, or pass --force"
        );
        Ok(())
    }

    /// The signatures of those who are ready for a switch, which leaves the members as they are.
    pub fn readiness(&self, chain: &ChainId, change: &Change) -> Result<Readiness> {
        let signatures = self.reports.iter().map(|report| report.as_ref().ok()?.ready);
        Readiness::gather(signatures, chain, change, self.after).map_err(|error| {
            anyhow::anyhow!("{error}. Not ready: {}. Nothing was sent", self.names())
        })
    }
}

fn list(all: &[String]) -> String {
    let more = all.len().saturating_sub(NAMES_SHOWN);
    let names = all[..all.len() - more].join(", ");
    if more > 0 { format!("{names} and {more} more") } else { names }
}

/// Keeps the gates of the validators on which `change` counts shut, as a survey does. Never returns.
pub async fn keep_gates_shut(chain: &ChainId, change: &Change, counted: &[Validator]) -> ! {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if !counted.is_empty() {
            let _ = census::take(chain, counted, Some(change)).await;
        }
    }
}

/// Fails if `action` gives a seat a new key, and with it an address in the mesh where nothing listens. In a
/// rotation no survey shows that, since the new key answers nowhere yet. Nor does the margin, since the node dials out.
pub async fn ensure_seat_stays_in_reach(action: &Action, before: &ValidatorSet) -> Result<()> {
    let Action::Replace { old, new: Candidate { validator: new, .. } } = action else {
        return Ok(());
    };
    let Some(old) = before.iter().find(|it| it.mesh_key == *old) else { return Ok(()) };
    ensure!(
        old.mesh_address == new.mesh_address || census::reaches_mesh(new).await,
        "this would also move the validator in the mesh, from {0} to {1}, where nothing listens. \
         Nothing was sent; start the new node, make the candidate again with --mesh-address {0}, \
         or pass --force",
        old.mesh_address,
        new.mesh_address
    );
    Ok(())
}

/// Whether a node holds the whole of a state that is too old to count.
pub fn is_behind(health: &Health, tip: u64) -> bool {
    health.complete && tip.saturating_sub(health.height) > OLDEST_COPY_BLOCKS
}

/// What those who sign, and the other newcomers, hold against a `newcomer`, which `change` or an earlier one brings or moves.
fn objection(
    newcomer: &Report,
    change: &Change,
    current: &ValidatorSet,
    all: &[Result<Report, NoReport>],
) -> Option<String> {
    let is_own =
        change.action.untried(current.iter()).is_some_and(|it| it.mesh_key == newcomer.key);
    let will_sign = |it: &Report| {
        it.health.signing || it.health.following && current.index_of(&it.key).is_none()
    };
    let mut others = all.iter().flatten().filter(|it| it.key != newcomer.key && will_sign(it));
    let why = others.find_map(|it| {
        let is_untried = it.awaits_earlier && !is_own;
        it.objection_to(newcomer).or(is_untried.then_some("untried until all changes are final"))
    });
    why.map(str::to_owned)
}

/// A validator that `is_in_place` keeps its key and its addresses. Any other has yet to be connected.
async fn why_absent(
    member: &Validator,
    report: &Result<Report, NoReport>,
    is_in_place: bool,
    protocol: u32,
    tip: u64,
) -> Option<String> {
    let Report { build, health, is_standby, gate_opens, .. } = match report {
        Ok(report) => report,
        Err(why) => return Some(why.to_string()),
    };
    if !build.speaks(protocol) {
        Some(format!("runs {build}"))
    } else if !health.keeps_up(tip) {
        Some("not in touch with the chain".into())
    } else if *is_standby {
        Some("runs as a standby".into())
    } else if health.leaving.is_some() {
        Some("about to be stopped".into())
    } else if *gate_opens {
        Some("has been shown this change for too long: try again after a minute".into())
    } else if is_in_place {
        (!health.signing).then(|| "not signing".into())
    } else {
        let is_reached = census::reaches_mesh(member).await;
        (!is_reached).then(|| format!("nothing listens at {}", member.mesh_address))
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;
    use kestrel_net::Build;

    use super::*;

    #[tokio::test]
    async fn a_validator_that_is_cut_off_or_far_behind_would_not_sign_whatever_it_last_did() {
        let chain = Committee::new(4, 8, kestrel_trie::Hash([0; 32]));
        let member = chain.set().get(0).unwrap();
        let would_sign = async |height, following| {
            let health = Health { height, complete: true, following, signing: true, leaving: None };
            let build = Build::this().clone();
            let report = Ok(Report {
                key: member.mesh_key,
                build,
                health,
                ready: None,
                clock_ms: None,
                unreached: Vec::new(),
                awaits_earlier: false,
                gate_opens: false,
                is_standby: false,
                standings: Vec::new(),
            });
            why_absent(member, &report, true, 2, 500).await.is_none()
        };
        assert!(would_sign(499, true).await);
        assert!(!would_sign(499, false).await);
        assert!(!would_sign(100, true).await);
    }

    #[test]
    fn a_whole_state_from_long_ago_is_not_counted_as_a_copy() {
        let chain = Committee::new(4, 8, kestrel_trie::Hash([0; 32]));
        let survives = |heights: [u64; 2]| {
            let reports = chain.set().iter().zip(heights).map(|(member, height)| {
                let health = Health {
                    height,
                    complete: true,
                    following: true,
                    signing: false,
                    leaving: None,
                };
                Ok(Report {
                    key: member.mesh_key,
                    build: Build::this().clone(),
                    health,
                    ready: None,
                    clock_ms: None,
                    unreached: Vec::new(),
                    awaits_earlier: false,
                    gate_opens: false,
                    is_standby: false,
                    standings: Vec::new(),
                })
            });
            let survey = Survey {
                after: chain.set(),
                reports: reports.collect(),
                absent: vec![],
                counted: vec![],
            };
            survey.ensure_state_survives(5000).is_ok()
        };
        assert!(survives([5001, 4998]));
        assert!(!survives([5001, 100]));
    }
}
