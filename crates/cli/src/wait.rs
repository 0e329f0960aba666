//! `kestrel wait`: lets a script go on once a node has come far enough, or can be spared.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use kestrel_client::{Client, Overview};
use kestrel_gates::Verdict;
use tokio::time::{Instant, sleep};

use crate::{
    remote::{Ports, Remote, Resident, ensure_supported, explain},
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
    /// It has read back a sealed copy of the whole state, the blocks above it, and its history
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

impl Args {
    /// All nodes must pass in one round, since the operator then acts on all of them.
    pub async fn run(self) -> Result<()> {
        let nodes = self.remote.nodes_that_may_be_meant()?;
        let (began, mut reported, mut holds_since) = (Instant::now(), Instant::now(), None);
        loop {
            let held = holds_since.map_or(Duration::ZERO, |it: Instant| it.elapsed());
            let looks = nodes.iter().map(async |(ports, resident)| {
                let name =
                    |why| if nodes.len() > 1 { format!("{}: {why}", ports.api.url()) } else { why };
                anyhow::Ok(self.look(ports, resident.as_ref(), began, held).await?.map_err(name))
            });
            match Result::<Vec<_>, _>::from_iter(try_join_all(looks).await?) {
                Ok(has_passed) if has_passed.iter().all(|it| *it) => return Ok(()),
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
        ports: &Ports,
        resident: Option<&Resident>,
        began: Instant,
        held: Duration,
    ) -> Result<Result<bool, String>> {
        // A wait outlives a restart of the node.
        let (client, overview) = match ports.overview().await {
            Ok(answer) => answer,
            Err(error) => return Ok(Err(format!("{error:#}"))),
        };
        let status = &overview.status;
        ensure_supported(client, status)?;
        if let Some(Err(why)) = resident.map(|resident| resident.has_given(status)) {
            return Ok(Err(why));
        }
        let verdict = self.judge(&overview);
        // A reading is far quicker than the check by which a node that has just started becomes durable.
        let may_read = verdict.is_ok() || status.complete && status.height >= self.height;
        let reading = if may_read { self.check_readings(client, began).await } else { Ok(()) };
        if let Err(why) = verdict.and(reading) {
            return Ok(Err(why));
        }
        Ok(if self.is_a_gate() {
            let notice = status.report().notice();
            match self.ask_leave(client, began).await {
                Ok(false) if held > 3 * notice => {
                    Err("it has yet to see a quorum of the others vote without it".into())
                }
                verdict => verdict.map(|is_granted| is_granted && held >= notice),
            }
        } else {
            Ok(true)
        })
    }

    /// Operators let another copy go on these conditions, so no status will do. The node has disks read back.
    async fn check_readings(&self, client: &Client, began: Instant) -> Verdict {
        let answer = match self.condition {
            Some(Condition::Voting) => client.ready().await,
            Some(Condition::Durable | Condition::History) => client.durable(began.elapsed()).await,
            _ => Ok(()),
        };
        answer.map_err(|error| format!("{:#}", explain(client, error)))
    }

    fn is_a_gate(&self) -> bool {
        matches!(self.condition, Some(Condition::SafeToStop | Condition::SafeToWipe))
    }

    /// Whether a node that can be spared may go now. Before a wipe its peers read their disks, and what
    /// they read before the wait `began` does not count.
    async fn ask_leave(&self, client: &Client, began: Instant) -> Result<bool, String> {
        let wipes = matches!(self.condition, Some(Condition::SafeToWipe));
        let leave = client.leave(wipes.then(|| began.elapsed())).await;
        leave.map(|it| it.granted).map_err(|error| format!("{:#}", explain(client, error)))
    }

    fn judge(&self, overview: &Overview) -> Verdict {
        let (status, report) = (&overview.status, overview.status.report());
        match self.condition {
            _ if status.height < self.height => {
                Err(format!("its state is at height {}", status.height.unwrap_or(0)))
            }
            None | Some(Condition::SafeToStop | Condition::SafeToWipe) => Ok(()),
            Some(Condition::Voting) => report.voting(),
            Some(Condition::Follower) => report.follower(overview.has_voted()),
            Some(Condition::Complete) => report.complete(),
            Some(Condition::Durable) => report.durable(),
            Some(Condition::History) => report.keeps_the_history(),
        }
    }
}
