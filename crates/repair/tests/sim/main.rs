//! Networks of nodes with the real store, syncer and repair, on disks in memory and a simulated clock.
#![expect(clippy::unwrap_used, reason = "all of this is a test")]

mod archive;
mod cases;
mod faults;
mod ledger;
mod liar;
mod net;
mod oracle;
mod process;
mod restores;
mod run;
mod seeds;
mod switched;
mod upgrades;
mod world;
