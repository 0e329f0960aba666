//! Accounts and transfers, and what a batch of transfers does to the state.

mod account;
mod address;
mod execute;
mod fees;
mod key;
mod population;
pub(crate) mod signatures;
mod transfer;

pub(crate) use self::execute::execute_touching;
pub use account::{Account, MalformedAccount, Rejection};
pub use address::{Address, AddressError};
pub use execute::{ExecuteError, Touched, execute, keys};
pub use fees::{Fees, Tariff};
pub use key::AccountKey;
pub use population::Population;
pub use signatures::{all_signed, badly_signed};
pub use transfer::Transfer;
