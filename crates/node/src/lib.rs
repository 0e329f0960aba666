//! A Kestrel node: the state layer, the chain, consensus, the mempool and the API, put together.
//!
//! [`run()`] is the whole of it. Each row uses only the rows below it.
//!
//! | Module | Job |
//! |---|---|
//! | `run` | opens the parts, joins them, and stops them |
//! | `validator`, `backend` | answer consensus; answer the API and the mempool |
//! | `choosing` | reads and chooses the transfers of this node's own block |
//! | `duty` | holds background work back until the node votes and answers |
//! | `first_vote` | holds a blank validator's first vote back while the state is scarce |
//! | `state`, `http` | execute blocks and read accounts; serve the API, the page and the metrics |
//! | `state_link`, `upstream`, [`census`], `known_peers` | what the node asks and answers on its state port, and whom |
//! | `monitor`, `evidence`, `governance` | tell the operator of the machine, the chain and the other validators; follow changes of the protocol |
//! | [`home`], [`config`], `options`, `memory`, `params`, `pools`, `error` | its files, settings, memory, constants, threads and failures |

mod admitted;
#[cfg(feature = "adversary")]
mod adversary;
pub mod archives;
mod backend;
mod backups;
pub mod census;
mod choosing;
pub mod config;
mod doubt;
mod duty;
mod error;
mod evidence;
mod first_vote;
mod founding;
mod governance;
#[cfg(feature = "hollow")]
pub mod hollow;
pub mod home;
mod http;
mod known_peers;
mod memory;
mod monitor;
mod options;
mod params;
mod pools;
mod run;
mod stages;
mod standby;
mod state;
mod state_link;
mod unsettled;
mod upstream;
mod validator;

#[cfg(feature = "adversary")]
pub use adversary::Adversary;
pub use error::Error;
use monitor::disk::Disk;
#[cfg(feature = "baselines")]
pub use options::Baseline;
pub use options::Options;
pub use run::run;
pub use state::open_store;
