//! Kestrel's HTTP API from the outside: its types, a client, and a client that takes nothing on
//! trust. `docs/api.md` describes the routes.
//!
//! ```no_run
//! # async fn example(genesis: kestrel_ledger::Genesis, address: kestrel_ledger::Address)
//! # -> Result<(), kestrel_client::Error> {
//! use kestrel_client::{Client, VerifyingClient};
//!
//! let mut node = VerifyingClient::new(Client::new("http://127.0.0.1:9000")?, &genesis);
//! let verified = node.account(&address).await?;
//! println!("{:?} at height {}", verified.account, verified.height);
//! # Ok(())
//! # }
//! ```

mod client;
mod error;
mod events;
mod payment;
mod types;
mod verify;
mod verifying;

pub use client::{Client, retry};
pub use error::Error;
pub use events::Events;
pub use payment::{Payment, Receipt};
pub use types::*;
pub use verify::{Verified, VerifyError, verify_account, verify_block};
pub use verifying::VerifyingClient;
