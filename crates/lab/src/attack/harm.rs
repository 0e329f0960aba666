//! What an attack does to a validator: to its votes, its CPU and its memory.

use std::{
    collections::{HashMap, HashSet},
    fmt, fs,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use kestrel_client::{Event, Step};
use procfs::process::Process;
use tokio::time::{sleep, timeout};

use super::node::Node;

const ON_TIME: Duration = Duration::from_secs(1);

pub struct Harm {
    /// For each block that was seen both proposed and final, how long the vote took, if it came.
    delays: Vec<Option<Duration>>,
    core_percent: u64,
    peak_heap_kb: u64,
    /// Of all TCP sockets on this machine, the attacker's too.
    peak_socket_pages: u64,
}

impl Harm {
    /// Watches the victim, which runs from `home`. The witness tells when proposals were made.
    pub async fn watch(home: &Path, victim: &Node, witness: &Node, span: Duration) -> Result<Self> {
        let process = process_of(home)?;
        let ticks = || process.stat().map(|stat| stat.utime + stat.stime);
        let (began, mut peak_heap_kb, mut peak_socket_pages) = (ticks()?, 0, 0);
        let memory = timeout(span, async {
            while let Ok(status) = process.status() {
                peak_heap_kb = peak_heap_kb.max(status.rssanon.unwrap_or(0));
                peak_socket_pages = peak_socket_pages.max(socket_pages().unwrap_or(0));
                sleep(Duration::from_millis(50)).await;
            }
        });
        let (_, own, others) = tokio::join!(memory, events(victim, span), events(witness, span));
        Ok(Self {
            delays: vote_delays(&own?, &others?),
            core_percent: (ticks()? - began) * 100 / procfs::ticks_per_second() / span.as_secs(),
            peak_heap_kb,
            peak_socket_pages,
        })
    }
}

impl fmt::Display for Harm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cast = || self.delays.iter().flatten();
        write!(
            f,
            "{} of {} votes on time, the slowest {} ms; {}% of a core; peak heap {} MB; all of \
             this machine's sockets {} MB",
            cast().filter(|delay| **delay <= ON_TIME).count(),
            self.delays.len(),
            cast().max().map_or(0, Duration::as_millis),
            self.core_percent,
            self.peak_heap_kb / 1000,
            self.peak_socket_pages * procfs::page_size() / 1_000_000,
        )
    }
}

/// A delay runs from the first sight of the proposal in either list to the vote in `own`.
fn vote_delays(own: &[(Instant, Event)], others: &[(Instant, Event)]) -> Vec<Option<Duration>> {
    let (mut seen, mut voted, mut finals) = (HashMap::new(), HashMap::new(), HashSet::new());
    for (at, event) in own.iter().chain(others) {
        match event {
            Event::Proposal { block, .. } => {
                seen.entry(block).and_modify(|first| *first = at.min(*first)).or_insert(at);
            }
            Event::Final { block, .. } => drop(finals.insert(block)),
            _ => {}
        }
    }
    for (at, event) in own {
        if let Event::Vote { step: Step::Notarize, block: Some(block), .. } = event {
            voted.entry(block).or_insert(at);
        }
    }
    seen.retain(|block, _| finals.contains(block));
    seen.iter().map(|(block, first)| Some(voted.get(block)?.duration_since(**first))).collect()
}

async fn events(node: &Node, span: Duration) -> Result<Vec<(Instant, Event)>> {
    let events = stream::unfold(node.api.events().await?, async |mut events| {
        let event = events.next().await.ok()??;
        Some(((Instant::now(), event), events))
    });
    Ok(events.take_until(sleep(span)).collect().await)
}

/// Paths are compared in full, since every test network on a machine has a `node0`.
fn process_of(home: &Path) -> Result<Process> {
    let home = home.canonicalize()?;
    let runs_it = |process: &Process| {
        let (Ok(words), Ok(folder)) = (process.cmdline(), process.cwd()) else { return false };
        let is_home = |word: &String| folder.join(word).canonicalize().is_ok_and(|it| it == home);
        words.iter().any(|word| word == "run") && words.iter().any(is_home)
    };
    procfs::process::all_processes()?.flatten().find(runs_it).context("the node is not running")
}

fn socket_pages() -> Option<u64> {
    let counts = fs::read_to_string("/proc/net/sockstat").ok()?;
    counts.lines().find(|line| line.starts_with("TCP:"))?.rsplit(' ').next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::{
        io::Read,
        process::{Command, Stdio},
    };

    use super::*;

    #[test]
    fn nodes_of_two_networks_with_one_relative_home_are_told_apart() {
        let networks = [(); 2].map(|()| {
            let folder = tempfile::tempdir().unwrap();
            fs::create_dir(folder.path().join("node0")).unwrap();
            let mut node = Command::new("sh");
            node.args(["-c", "echo; read _", "run", "node0"]).current_dir(&folder);
            let mut node = node.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            node.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
            (folder, node)
        });
        for (folder, mut node) in networks.into_iter().rev() {
            assert_eq!(process_of(&folder.path().join("node0")).unwrap().pid, node.id() as i32);
            node.wait().unwrap();
        }
    }
}
