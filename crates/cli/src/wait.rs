//! `kestrel wait`: lets a script go on once a node has come far enough, or can be spared.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use kestrel_client::{Client, Error, ErrorCode, Overview, Role, Status};
use kestrel_node::health::{self, Verdict};
use tokio::time::{Instant, sleep};

use crate::{
    remote::{Remote, Resident, explain},
    setup::parse_seconds,
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("goal").required(true).multiple(true)))]
pub struct Args {
    /// What must hold
    #[arg(long = "for", value_name = "CONDITION", group = "goal")]
    condition: Option<Condition>,
    /// The height that the node's state must have reached
    #[arg(long, group = "goal")]
    height: Option<u64>,
    /// Fail with the reason after this long, such as 90s or 2h
    #[arg(long, default_value = "30m", value_parser = parse_timeout)]
    timeout: Duration,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Condition {
    /// It has voted since its start, and lacks nothing that few other validators hold
    Voting,
    /// It is known to be outside the validator set
    Follower,
    /// It holds the whole of the present state
    Complete,
    /// It holds a sealed copy of the whole state, the blocks above it, and its history
    Durable,
    /// Besides, that history is all of the chain's
    History,
    /// Five blocks have become final without it, and another validator holds the state
    SafeToStop,
    /// Besides, f + 1 other validators have read the state back, and they or two named keepers its blocks
    SafeToWipe,
}

fn parse_timeout(text: &str) -> Result<Duration, &'static str> {
    parse_seconds(text).map(Duration::from_secs).ok_or("expected a time such as 90s, 30m or 2h")
}

/// A node on which the condition holds.
struct Look {
    status: Status,
    /// It has held for long enough.
    has_passed: bool,
    /// The home names it, so the list of URLs may do so too.
    is_of_home: bool,
}

impl Args {
    /// All nodes must pass in one round, since the operator then acts on all of them.
    pub async fn run(self) -> Result<()> {
        let nodes = self.remote.nodes_that_may_be_meant()?;
        let (began, mut reported, mut holds_since) = (Instant::now(), Instant::now(), None);
        loop {
            let held = holds_since.map_or(Duration::ZERO, |it: Instant| it.elapsed());
            let looks = nodes.iter().map(async |(client, resident)| {
                let name =
                    |why| if nodes.len() > 1 { format!("{}: {why}", client.url()) } else { why };
                anyhow::Ok(self.look(client, resident.as_ref(), began, held).await?.map_err(name))
            });
            let looks = Result::<Vec<_>, _>::from_iter(try_join_all(looks).await?);
            match looks.and_then(|it| self.judge_together(&it).map(|()| it)) {
                Ok(looks) if looks.iter().all(|it| it.has_passed) => return Ok(()),
                Ok(_) => holds_since = holds_since.or(Some(Instant::now())),
                Err(reason) if began.elapsed() >= self.timeout => {
                    bail!("gave up after {} s: {reason}", began.elapsed().as_secs())
                }
                Err(reason) => {
                    holds_since = None;
                    if reported.elapsed() >= REPORT_EVERY {
                        eprintln!("waiting: {reason}");
                        reported = Instant::now();
                    }
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Whether the condition has `held` for long enough on one node, or else why it does not hold.
    async fn look(
        &self,
        client: &Client,
        resident: Option<&Resident>,
        began: Instant,
        held: Duration,
    ) -> Result<Result<Look, String>> {
        // A wait outlives a restart of the node.
        let overview = client.overview().await.map_err(|it| format!("{:#}", explain(client, it)));
        let status = overview.and_then(|it| {
            resident.map_or(Ok(()), |resident| resident.has_given(&it.status))?;
            self.judge(&it).map(|()| it.status)
        });
        let status = match status {
            Ok(status) => status,
            Err(why) => return Ok(Err(why)),
        };
        let verdict = if self.is_a_gate() {
            let notice = health::notice(&status);
            match self.ask_leave(client, &status, began).await? {
                Ok(false) if held > 3 * notice => {
                    Err("it has yet to see a quorum of the others vote without it".into())
                }
                verdict => verdict.map(|is_granted| is_granted && held >= notice),
            }
        } else if matches!(self.condition, Some(Condition::Voting)) && may_rely_on_others(&status) {
            check_readings(client).await.map(|()| true)
        } else {
            Ok(true)
        };
        Ok(verdict.map(|has_passed| Look { status, has_passed, is_of_home: resident.is_some() }))
    }

    /// Nodes take turns at a gate by themselves, but for those of an earlier release, which name no key.
    fn judge_together(&self, looks: &[Look]) -> Verdict {
        if !self.is_a_gate() || looks.iter().all(|it| it.status.mesh_key.is_some()) {
            return Ok(());
        }
        let process = |it: &Look| (it.status.mesh_key, it.status.started_ms);
        let is_listed = |it| looks.iter().any(|other| !other.is_of_home && process(other) == it);
        let nodes = looks.iter().filter(|it| !it.is_of_home || !is_listed(process(it)));
        let nodes = Vec::from_iter(nodes.map(|it| &it.status));
        (0..nodes.len()).try_for_each(|at| {
            health::may_stop_with(nodes[at], &[&nodes[..at], &nodes[at + 1..]].concat())
                .map_err(|why| format!("name fewer nodes: once the others have gone, {why}"))
        })
    }

    fn is_a_gate(&self) -> bool {
        matches!(self.condition, Some(Condition::SafeToStop | Condition::SafeToWipe))
    }

    /// Whether a node that can be spared may go now. Before a wipe its peers read their disks, and what
    /// they read before the wait `began` does not count.
    async fn ask_leave(
        &self,
        client: &Client,
        status: &Status,
        began: Instant,
    ) -> Result<Result<bool, String>> {
        let wipes = matches!(self.condition, Some(Condition::SafeToWipe));
        Ok(match client.leave(wipes.then(|| began.elapsed())).await {
            Ok(leave) => Ok(leave.granted),
            Err(Error::Api(refusal)) if refusal.code == ErrorCode::NotFound => {
                ensure!(
                    !wipes,
                    "{} cannot check its copies: upgrade that node first",
                    client.url()
                );
                let stays = members_stay(client, status).await;
                health::safe_to_stop(status).and(stays).map(|()| true)
            }
            Err(error) => Err(format!("{:#}", explain(client, error))),
        })
    }

    fn judge(&self, Overview { status, votes, .. }: &Overview) -> Verdict {
        match self.condition {
            _ if status.height < self.height => {
                Err(format!("its state is at height {}", status.height.unwrap_or(0)))
            }
            None | Some(Condition::SafeToStop | Condition::SafeToWipe) => Ok(()),
            Some(Condition::Voting) => health::voting(status),
            Some(Condition::Follower) => health::follower(status, votes),
            Some(Condition::Complete) => health::complete(status),
            Some(Condition::Durable) => health::durable(status),
            Some(Condition::History) => health::keeps_the_history(status),
        }
    }
}

/// The status of an earlier release does not tell of a final change that waits for its epoch.
async fn members_stay(client: &Client, status: &Status) -> Verdict {
    if status.role != Role::Validator || status.standby {
        return Ok(());
    }
    let sets = client.validators().await.map_err(|it| format!("{:#}", explain(client, it)))?;
    if sets.next.iter().eq(sets.current.iter()) {
        return Ok(());
    }
    Err(format!("the validators change in epoch {}", sets.next.first_epoch()))
}

/// Only the node knows whether its peers have read what it lacks.
async fn check_readings(client: &Client) -> Verdict {
    client.ready().await.map_err(|error| format!("{:#}", explain(client, error)))
}

fn may_rely_on_others(status: &Status) -> bool {
    !status.fill_off && (!status.complete || status.history_blocks_left != Some(0))
}
