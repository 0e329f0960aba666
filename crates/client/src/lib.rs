//! Kestrel's HTTP API from the outside: its types, a client, and a client that takes nothing on
//! trust. `docs/api.md` describes the routes.
//!
//! ```no_run
//! # async fn example(genesis: kestrel_ledger::Genesis, address: kestrel_ledger::Address)
//! # -> Result<(), kestrel_client::Error> {
//! use kestrel_client::{AccountKey, Client, Nodes, VerifyingClient};
//!
//! let nodes = [Client::new("http://127.0.0.1:9000")?, Client::new("https://node.example.org")?];
//! let nodes = Nodes::new(nodes)?.on_fault(|url, error| eprintln!("{url}: {error}"));
//! let mut client = VerifyingClient::new(nodes, &genesis);
//! let verified = client.recent_account(&address, 0).await?;
//! println!("{:?} at height {}", verified.account, verified.height);
//!
//! let key = AccountKey::generate(); // Save `key.seed()` before anyone is told the address.
//! let mut watch = client.watch([key.address()], verified.height + 1).after(verified.block);
//! loop {
//!     let block = watch.next().await?;
//!     println!("block {} holds {:?}", block.height, block.transfers);
//! }
//! # }
//! ```

mod ancestors;
mod client;
mod clock_reading;
mod downloads;
mod error;
mod events;
mod json;
mod nodes;
mod params;
mod payment;
mod portion;
mod spares;
mod statement;
mod types;
mod verify;
mod verifying;
mod watch;

pub use client::{Client, retry};
pub use clock_reading::ClockReading;
pub use error::{BadResume, Ending, Error, ErrorKind, InvalidPayment, RunError};
pub use events::Events;
pub use kestrel_ledger::{
    AccountKey, Address, Anchor, Checkpoint, Fees, Genesis, Policy, Reference,
};
pub use nodes::{Nodes, insist};
pub use payment::{
    Originals, Part, Payment, Proposal, Receipt, Record, Row, Run, Sent, Settlement, Signer,
};
pub use statement::{Line, Period, Statement, TimeSearch};
pub use types::*;
pub use verify::{
    Verified, VerifyError, verify_account, verify_accounts, verify_block, verify_receipt,
};
pub use verifying::VerifyingClient;
pub use watch::Watch;
