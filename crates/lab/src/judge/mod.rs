//! Turns a record into figures and a verdict. No I/O and no clock: the same record always gives
//! the same report. `docs/lab.md` has the definitions.

mod duty;
mod facts;
mod join;
mod limits;
mod replay;
mod report;
mod stats;
mod stint;
mod summary;
#[cfg(test)]
mod tests;
mod window;

pub use self::{
    duty::Progress,
    facts::Facts,
    report::Report,
    stint::{Stint, stints},
};
