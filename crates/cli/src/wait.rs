//! `kestrel wait`: lets a script go on once a node has come far enough, or can be spared.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use kestrel_client::{Client, Error, ErrorCode, Overview, Status};
use kestrel_node::health::{self, Verdict};
use tokio::time::{Instant, sleep};

use crate::{
    remote::{Remote, Resident, explain},
    setup::parse_seconds,
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const REPORT_EVERY: Duration = Duration::from_secs(10);
/// A machine that has just been switched off counts in the margin and the copies of others for up to this long.
const NEWS_ARRIVES: Duration = Duration::from_secs(10);
/// And for so much longer for each fault that the set bears, since its connections may be quiet for longer.
const NEWS_PER_FAULT: Duration = Duration::from_millis(100);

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
    /// It has voted since its start, and with its fill on has fetched what is scarce
    Voting,
    /// It is known to be outside the validator set
    Follower,
    /// It holds the whole of the present state
    Complete,
    /// It holds a sealed copy of the whole state, the blocks above it, and its history
    Durable,
    /// Besides, that history is all of the chain's
    History,
    /// The chain goes on without it, and another validator holds the state
    SafeToStop,
    /// Besides, f + 1 other validators have read the state back, and two other nodes each of its blocks
    SafeToWipe,
}

fn parse_timeout(text: &str) -> Result<Duration, &'static str> {
    parse_seconds(text).map(Duration::from_secs).ok_or("expected a time such as 90s, 30m or 2h")
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let clients = self.remote.nodes_that_may_be_meant()?;
        let waits = clients.iter().map(async |(client, resident)| {
            match self.wait_on(client, resident.as_ref()).await {
                Err(error) if clients.len() > 1 => Err(error.context(format!(
                    "KESTREL_API and KESTREL_HOME each name a node, and one is {}",
                    client.url()
                ))),
                outcome => outcome,
            }
        });
        try_join_all(waits).await.map(drop)
    }

    async fn wait_on(&self, client: &Client, resident: Option<&Resident>) -> Result<()> {
        let (began, mut reported, mut holds_since) = (Instant::now(), Instant::now(), None);
        loop {
            // A wait outlives a restart of the node.
            let overview =
                client.overview().await.map_err(|it| format!("{:#}", explain(client, it)));
            let overview = overview.and_then(|it| {
                resident.map_or(Ok(()), |resident| resident.has_given(&it.status)).map(|()| it)
            });
            let must_last = match (self.condition, &overview) {
                (Some(Condition::SafeToStop | Condition::SafeToWipe), Ok(it)) => {
                    NEWS_ARRIVES + NEWS_PER_FAULT * it.status.max_faulty as u32
                }
                _ => Duration::ZERO,
            };
            let verdict = match overview.and_then(|it| self.judge(&it).map(|()| it.status)) {
                Ok(status) if matches!(self.condition, Some(Condition::SafeToWipe)) => {
                    check_copies(client, &status, began).await?
                }
                Ok(status)
                    if matches!(self.condition, Some(Condition::Voting))
                        && may_rely_on_others(&status) =>
                {
                    check_readings(client).await
                }
                verdict => verdict.map(drop),
            };
            if let Err(reason) = verdict {
                holds_since = None;
                if began.elapsed() >= self.timeout {
                    bail!("gave up after {} s: {reason}", began.elapsed().as_secs());
                }
                if reported.elapsed() >= REPORT_EVERY {
                    eprintln!("waiting: {reason}");
                    reported = Instant::now();
                }
            } else if holds_since.get_or_insert_with(Instant::now).elapsed() >= must_last {
                return Ok(());
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn judge(&self, Overview { status, votes, .. }: &Overview) -> Verdict {
        match self.condition {
            _ if status.height < self.height => {
                Err(format!("its state is at height {}", status.height.unwrap_or(0)))
            }
            None => Ok(()),
            Some(Condition::Voting) => health::voting(status),
            Some(Condition::Follower) => health::follower(status, votes),
            Some(Condition::Complete) => health::complete(status),
            Some(Condition::Durable) => health::durable(status),
            Some(Condition::History) => health::keeps_the_history(status),
            Some(Condition::SafeToStop) => health::safe_to_stop(status),
            Some(Condition::SafeToWipe) => health::seems_safe_to_wipe(status),
        }
    }
}

/// Asking has the node's peers read their disks, and what they read before the wait `began` does not count.
async fn check_copies(client: &Client, status: &Status, began: Instant) -> Result<Verdict> {
    Ok(match client.copies(began.elapsed()).await {
        Ok(checked) => health::safe_to_wipe(status, &checked),
        Err(Error::Api(refusal)) if refusal.code == ErrorCode::NotFound => {
            bail!("{} cannot check its copies: upgrade that node first", client.url())
        }
        Err(error) => Err(format!("{:#}", explain(client, error))),
    })
}

/// Only the node knows whether its peers have read what it lacks.
async fn check_readings(client: &Client) -> Verdict {
    client.ready().await.map_err(|error| format!("{:#}", explain(client, error)))
}

fn may_rely_on_others(status: &Status) -> bool {
    !status.fill_off && (!status.complete || status.history_blocks_left != Some(0))
}
