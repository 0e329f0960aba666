//! A Kestrel node: the state layer, the chain, consensus, the mempool and the API, put together.
//!
//! [`run()`] is the whole of it. `state` executes blocks and reads accounts, `validator` answers
//! consensus with that, `backend` answers the API and the mempool, and `duty` holds background work
//! back until the node votes and answers.

mod backend;
pub mod census;
pub mod config;
mod disk;
mod duty;
mod error;
pub mod home;
pub mod http;
mod options;
mod pools;
mod run;
mod stall;
mod state;
mod state_link;
mod upstream;
mod validator;

pub use disk::Disk;
pub use error::Error;
#[cfg(feature = "baselines")]
pub use options::Baseline;
#[cfg(feature = "adversary")]
pub use options::Misbehave;
pub use options::Options;
pub use run::run;
