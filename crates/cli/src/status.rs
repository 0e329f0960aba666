//! `kestrel status`: a node's own account of itself, once or every second.

use std::{
    io::{self, IsTerminal},
    time::Duration,
};

use anyhow::Result;
use kestrel_client::{DiskSpace, FirstVote, Outcome, Overview, Phase, Role, Status, VoteRecord};
use kestrel_net::Source;

use crate::{
    params::STALLED_SECONDS,
    remote::{Remote, ensure_supported},
};

/// Of the map and the strip of votes, so that they fit 80 columns.
const WIDTH: usize = 64;
const MISSING_SHOWN: usize = 3;
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Args {
    // It shows progress as it happens. The gain was not measured. It is off because the command
    // then never ends. Turn it on to follow a join. See journal/operating/operating.md.
    /// Show it again every second, until Ctrl-C
    #[arg(long)]
    watch: bool,
    // It gives output that a program can parse. The gain was not measured. It is off because people
    // read the plain form more easily. Turn it on in scripts. See journal/operating/operating.md.
    /// Print the node's status as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let ports = self.remote.ports()?;
        let redraw = self.watch && !self.json && io::stdout().is_terminal();
        let clear = if redraw { CLEAR_SCREEN } else { "" };
        let gap = if self.watch { "\n" } else { "" };
        loop {
            let overview = ports.overview().await;
            match overview.and_then(|(port, it)| ensure_supported(port, &it.status).map(|()| it)) {
                Ok(overview) if self.json => say!("{}", serde_json::to_string(&overview.status)?),
                Ok(overview) => say!("{clear}{}{gap}", render(&overview)),
                // A watch outlives a restart of the node.
                Err(error) if self.watch => eprintln!("{clear}{error:#}"),
                Err(error) => return Err(error),
            }
            if !self.watch {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

fn render(overview: &Overview) -> String {
    let Overview { status, held, votes, missing, .. } = overview;
    let phase = match status.phase {
        Phase::Starting => "starting",
        Phase::CatchingUp => "catching up",
        Phase::Filling => "on duty with a partial state",
        Phase::Complete => "on duty with the whole state",
    };
    let queries = match (status.ready, status.state_unavailable) {
        (true, _) => "answered",
        (false, true) => "refused, NO PEER SUPPLIES THE STATE",
        (false, false) => "refused for now",
    };
    let [received, sent] = [status.bytes_received, status.bytes_sent].map(|b| b as f64 / 1e6);
    let mut rows = vec![
        ("phase", phase.into()),
        ("role", role(status, overview.has_voted())),
        ("height", height(status)),
        ("queries", queries.into()),
        ("state", fill(status)),
        ("", held_map(held)),
        ("peers", format!("{}, {received:.1} MB received, {sent:.1} MB sent", status.peers)),
    ];
    rows.extend(
        status.connected_validators.map(|count| ("mesh", format!("{count} other validators"))),
    );
    rows.extend(status.votes_from_height.map(|first| {
        let blocks = first.saturating_sub(status.height.unwrap_or(0));
        ("joining", format!("votes from height {first}, in about {blocks} s"))
    }));
    rows.push(("margin", margin(status)));
    let copies = |count| ("copies", format!("{count} of the validators hold the whole state"));
    rows.extend(status.complete_validators.map(copies));
    let absent =
        missing.iter().take(MISSING_SHOWN).map(|it| it.mesh_address.escape_debug().to_string());
    let more =
        (missing.len() > MISSING_SHOWN).then(|| "and more in `kestrel validator list`".into());
    rows.extend(
        (!missing.is_empty())
            .then(|| ("missing", absent.chain(more).collect::<Vec<_>>().join(", "))),
    );
    let source = Source { commit: status.commit.clone(), features: status.features.clone() };
    rows.push(("version", format!("{}{source}", status.version.escape_debug())));
    rows.push(("protocol", protocol(status)));
    rows.push(("mempool", format!("{} transfers", status.pending_transfers)));
    rows.extend((!status.fees.is_zero()).then(|| ("fees", status.fees.to_string())));
    rows.push(("history", history(status)));
    rows.extend(status.disk.map(|space| ("disk", disk(space))));
    rows.extend(status.to_restore.iter().map(|it| ("RESTORE", it.escape_debug().to_string())));
    let twin = "another process uses this validator's key: stop it, or run it with --standby";
    rows.extend(status.key_in_use_elsewhere.then(|| ("WARNING", twin.into())));
    let warnings = status.host_warnings.iter();
    rows.extend(warnings.map(|it| ("WARNING", it.message.replace(char::is_control, " "))));
    let votes = if status.role == Role::Validator { &votes[..] } else { &[] };
    let votes = &votes[votes.len().saturating_sub(WIDTH)..];
    if !votes.is_empty() {
        rows.push(("votes", vote_strip(votes)));
        rows.push(("", "+ on time   ~ late   x abstained   . pending".into()));
    }
    if let Some(reason) = votes.iter().rev().find_map(|vote| vote.reason.as_ref()) {
        rows.push(("", format!("last abstention: {}", reason.escape_debug())));
    }
    rows.iter()
        .map(|(name, value)| format!("{name:<9}{value}\n"))
        .collect::<String>()
        .trim_end()
        .into()
}

fn role(status: &Status, has_voted: bool) -> String {
    let is_waiting = status.first_vote == Some(FirstVote::WaitsForCopies);
    match (status.role, status.height) {
        (Role::Validator, _) if status.voting => match &status.do_not_replace_next {
            Some(why) => {
                format!("validator, voting, but DO NOT REPLACE THE NEXT: {}", why.escape_debug())
            }
            None => "validator, voting".into(),
        },
        (Role::Validator, _) if status.standby => "validator, on standby".into(),
        (Role::Validator, _) => match status.report().voting() {
            Err(reason) if is_waiting => format!("validator, and {reason}"),
            _ => "validator, NOT voting".into(),
        },
        (Role::Follower, _) if status.report().follower(has_voted).is_ok() => "follower".into(),
        (Role::Follower, None) => "not known yet".into(),
        (Role::Follower, Some(height)) => {
            format!("not known yet: no validator at height {height}, which may be old")
        }
    }
}

fn height(status: &Status) -> String {
    let Some(height) = status.height else { return "none known yet".into() };
    if let Some(seconds) = status.behind_ms.map(|ms| ms / 1000) {
        return format!("{height}, NOT FOLLOWING the chain for {seconds} s, {} behind", status.lag);
    }
    match (status.lag, status.block_age_ms.map(|age| age / 1000)) {
        (lag @ 2.., _) => format!("{height}, {lag} behind the newest block"),
        (_, Some(age @ STALLED_SECONDS..)) => format!("{height}, NO NEW BLOCK for {age} s"),
        _ if status.ready || status.state_unavailable => {
            format!("{height}, in step with the chain")
        }
        _ => format!("{height}, not in touch with the chain"),
    }
}

pub fn margin(status: &Status) -> String {
    match status.quorum_margin {
        None => "not known yet".into(),
        Some(1) => "1 more validator may fail".into(),
        Some(margin @ 2..) => format!("{margin} more validators may fail"),
        Some(0) => "NONE, one more failure halts the chain".into(),
        Some(short) => format!("NO QUORUM, {} more must sign", short.unsigned_abs()),
    }
}

pub fn protocol(Status { protocol, protocols, next_switch, .. }: &Status) -> String {
    let Some(next) = next_switch else { return protocol.to_string() };
    let warning =
        if protocols.contains(&next.protocol) { "" } else { ", UPGRADE THIS NODE before then" };
    format!("{protocol}, and {} from epoch {}{warning}", next.protocol, next.epoch)
}

fn fill(status: &Status) -> String {
    // Rounded down, so that only a complete state shows 100%.
    let percent = (status.fill * 1000.0).floor().min(999.0) / 10.0;
    match status.fill_seconds_left {
        _ if status.complete => "complete".into(),
        _ if status.opening => "being read from the disk and compared with a final block".into(),
        _ if status.fill_off => format!("{percent:.1}% held, and the fill is off"),
        Some(left) => {
            format!("{percent:.1}% held, {:.2}% a second, {left:.0} s left", status.fill_rate * 1e2)
        }
        None => format!("{percent:.1}% held"),
    }
}

/// Scripts wait for the word `whole` before they remove any data.
fn history(status: &Status) -> String {
    let lost = status.history_copies.map_or(0, |it| it.lost_blocks);
    match status.history_blocks_left {
        Some(blocks @ 1..) if lost > 0 => {
            format!("{blocks} old blocks to fetch, NO PEER HAS {lost}")
        }
        None => "not checked yet".into(),
        Some(0) if status.ready && status.complete => "whole, and so is the state".into(),
        Some(0) => "nothing to fetch".into(),
        Some(blocks) => {
            let gigabytes = status.history_bytes_left as f64 / 1e9;
            let when = if status.complete { "being fetched" } else { "to fetch" };
            format!("{blocks} old blocks {when}, about {gigabytes:.1} GB")
        }
    }
}

fn disk(DiskSpace { free_bytes, total_bytes, low, full_in_s }: DiskSpace) -> String {
    let [free, total] = [free_bytes, total_bytes].map(|bytes| bytes as f64 / 1e9);
    let days = full_in_s.map(|it| format!(", for {:.1} days of blocks", it as f64 / 86_400.0));
    format!(
        "{free:.2} of {total:.2} GB free{}{}",
        days.unwrap_or_default(),
        if low { ", NEARLY FULL" } else { "" }
    )
}

/// The key space from left to right, darker where more of it is held.
fn held_map(held: &[f32]) -> String {
    const SHADES: [char; 5] = ['·', '░', '▒', '▓', '█'];
    let cells = held.chunks(held.len().div_ceil(WIDTH).max(1));
    let shares = cells.map(|cell| cell.iter().sum::<f32>() / cell.len() as f32);
    shares.map(|share| SHADES[(share.clamp(0.0, 1.0) * 4.0) as usize]).collect()
}

fn vote_strip(votes: &[VoteRecord]) -> String {
    let mark = |vote: &VoteRecord| match vote.outcome {
        Outcome::OnTime => '+',
        Outcome::Late => '~',
        Outcome::Abstained => 'x',
        Outcome::Pending => '.',
    };
    votes.iter().map(mark).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_may_not_know_the_present_set_is_not_called_a_follower() {
        let shown = |height, ready, votes: &[VoteRecord]| {
            role(
                &Status { height, ready, quorum_margin: Some(-1), ..Status::default() },
                !votes.is_empty(),
            )
        };
        assert_eq!(shown(None, false, &[]), "not known yet");
        // It was restored from an old backup, as were all that it reaches.
        assert!(shown(Some(7), false, &[]).starts_with("not known yet: no validator at height 7"));
        assert_eq!(shown(Some(7), true, &[]), "follower");
        // The new set may be waiting for this machine's new key.
        let vote = VoteRecord { outcome: Outcome::OnTime, ..VoteRecord::default() };
        assert_eq!(shown(Some(7), false, &[vote]), "follower");
    }

    #[test]
    fn a_halted_chain_does_not_look_healthy() {
        let aged = |ms| Status {
            height: Some(7),
            ready: true,
            block_age_ms: Some(ms),
            ..Status::default()
        };
        assert_eq!(height(&aged(1500)), "7, in step with the chain");
        assert_eq!(height(&aged(100_000)), "7, NO NEW BLOCK for 100 s");
    }
}
