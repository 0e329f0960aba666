//! Accounts and transfers, and what a batch of transfers does to the state.

mod account;
mod address;
mod effects;
mod execute;
mod fees;
mod key;
pub(crate) mod note;
mod population;
mod rules;
pub(crate) mod signatures;
pub(crate) mod transfer;
mod unit;

pub(crate) use self::execute::execute_touching;
pub use account::{Account, MalformedAccount, Rejection};
pub use address::{Address, AddressError};
pub use effects::Effect;
pub use execute::{ExecuteError, Touched, execute, keys};
pub use fees::Fees;
pub use key::AccountKey;
pub use population::Population;
pub use rules::Rules;
pub use signatures::all_signed;
pub use transfer::Transfer;
pub use unit::Unit;
