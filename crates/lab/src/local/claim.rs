//! Cores and ports for one run, on a machine that other runs share.
//!
//! A claim is a bound abstract socket: other runs see it, it is no file, and it ends with the
//! process.

use std::{
    fs,
    net::{Ipv4Addr, TcpListener},
    ops::Range,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};

/// Below the range from which the kernel numbers outgoing connections.
const PORTS: Range<u16> = 16_000..20_000;
const PORTS_A_BLOCK: u16 = 50;
/// Left to the lab itself.
const SPARE_CORES: usize = 2;
const SAMPLE: Duration = Duration::from_millis(300);
/// Half of the sample, in the kernel's hundredths of a second.
const MIN_IDLE_TICKS: i64 = 15;

#[derive(Default)]
pub struct Claims(Vec<UnixDatagram>);

impl Claims {
    /// The first of `count` free ports in a row.
    pub fn ports(&mut self, count: u16) -> Result<u16> {
        let try_at = |base: u16| {
            let blocks = (base..base + count).step_by(PORTS_A_BLOCK.into());
            let claims: Vec<_> =
                blocks.map(|block| claim("ports", block.into())).collect::<Option<_>>()?;
            let free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
            (base..base + count).all(free).then_some((base, claims))
        };
        let mut bases =
            (PORTS.start..PORTS.end.saturating_sub(count)).step_by(PORTS_A_BLOCK.into());
        let (base, claims) = bases.find_map(try_at).context("no free ports")?;
        self.0.extend(claims);
        Ok(base)
    }

    /// The idlest `count` unclaimed cores, which this thread and those it starts then keep off.
    /// `None` if too few are at least half idle.
    pub fn cores(&mut self, count: usize) -> Result<Option<Vec<usize>>> {
        let mut ours = sched_getaffinity(Pid::from_raw(0))?;
        let mut cores: Vec<usize> =
            (0..CpuSet::count()).filter(|core| ours.is_set(*core) == Ok(true)).collect();
        if cores.len() < count + SPARE_CORES {
            return Ok(None);
        }
        let before = fs::read_to_string("/proc/stat")?;
        thread::sleep(SAMPLE);
        let after = fs::read_to_string("/proc/stat")?;
        let idle = |core: &usize| idle_ticks(&after, *core) - idle_ticks(&before, *core);
        // Tied to a core that something else is using, a node does worse than if left free.
        cores.retain(|core| idle(core) >= MIN_IDLE_TICKS);
        cores.sort_by_cached_key(|core| -idle(core));

        let unclaimed = cores.into_iter().filter_map(|core| Some((core, claim("core", core)?)));
        let (cores, claims): (Vec<_>, Vec<_>) = unclaimed.take(count).unzip();
        if cores.len() < count {
            return Ok(None);
        }
        self.0.extend(claims);
        cores.iter().try_for_each(|core| ours.unset(*core))?;
        sched_setaffinity(Pid::from_raw(0), &ours)?;
        Ok(Some(cores))
    }
}

fn claim(kind: &str, number: usize) -> Option<UnixDatagram> {
    let name = SocketAddr::from_abstract_name(format!("kestrel-lab/{kind}/{number}")).ok()?;
    UnixDatagram::bind_addr(&name).ok()
}

fn idle_ticks(stat: &str, core: usize) -> i64 {
    let label = format!("cpu{core} ");
    let counters = stat.lines().find_map(|line| line.strip_prefix(&label));
    counters.and_then(|counters| counters.split(' ').nth(3)?.parse().ok()).unwrap_or(0)
}
