//! Turns a record into figures and a verdict. No I/O and no clock: the same record always gives
//! the same report. `docs/lab.md` has the definitions.

mod additions;
mod backlog;
mod breakdown;
mod cost;
mod duty;
mod facts;
mod gates;
mod join;
mod limits;
mod modelled;
mod promises;
mod replay;
mod report;
mod series;
mod sightings;
mod stats;
mod summary;
#[cfg(test)]
mod tests;
mod uptime;
mod views;
mod votes;
mod window;

pub use self::{
    breakdown::{Breakdown, Machine, Trace},
    duty::{MAX_BLOCKS_BEHIND, Progress},
    facts::Facts,
    report::Report,
    uptime::{Uptime, uptimes},
    views::Table,
};
