//! The `kestrel` binary, driven as an operator would.
#![expect(clippy::unwrap_used, reason = "a test's helpers may fail as its body does")]

#[cfg(target_os = "linux")]
mod backlog;
#[cfg(target_os = "linux")]
mod bad_disk;
mod by_hash;
mod clients;
mod db;
mod fates;
mod fees;
#[cfg(feature = "filler")]
mod filler;
mod full_disk;
mod homes;
#[cfg(target_os = "linux")]
mod hosts;
mod live;
mod load;
mod mistakes;
#[cfg(target_os = "linux")]
mod opening;
mod payments;
mod pins;
mod proxy;
mod runbook;
mod set;
mod shell;
#[cfg(target_os = "linux")]
mod slow_disk;
mod testnet;
mod trusting;
#[cfg(feature = "next-protocol")]
mod upgrade;
mod watch;
