//! The `kestrel` binary, driven as an operator would.
#![expect(clippy::unwrap_used, reason = "a test's helpers may fail as its body does")]

mod fates;
mod full_disk;
mod homes;
mod live;
mod mistakes;
mod payments;
mod shell;
mod testnet;
