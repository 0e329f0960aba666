//! Validator sets, and the changes by which governors turn one set into the next.

mod action;
mod amendments;
mod change;
mod endpoint;
mod epochs;
mod error;
mod governance;
mod key;
mod set;
mod switch;
mod validator;

pub use action::Action;
pub(crate) use amendments::Amendments;
pub use change::{Approval, Change};
pub use endpoint::{Endpoint, EndpointError};
pub use epochs::Epochs;
pub use error::ChangeError;
pub use governance::Governance;
pub use key::NodeKey;
pub use set::{Leaders, ValidatorSet};
pub use switch::{Readiness, Switch};
pub use validator::{Candidate, Validator, Votes};
