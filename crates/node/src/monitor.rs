//! What a node watches for its operator. All of it shows in the status or the log. No answer
//! depends on it, and of the votes only a blank validator's first.

pub mod disk;
mod forecast;
pub mod host;
mod lateness;
pub mod participation;
mod quota;
pub mod stall;
pub mod supply;
