//! The bodies of protocol 3: bundles with references and deadlines, shared accounts, and the trailer.

mod body;
mod bundle;
mod error;
mod pages;
mod policy;
mod signed;
mod terms;
mod trailer;

pub use body::{Body, BodyFault, MAX_RECORDS, block_key, fees_key, is_account};
pub use bundle::{Deadline, MAX_ROWS, Unsealed};
pub use error::FormError;
pub use pages::Group;
pub(crate) use pages::{PAGE, block_value, page_hash, path_to, root_from};
pub use policy::Policy;
pub use signed::{badly_signed, units_signed};
pub use terms::{Reference, Terms};
pub use trailer::Trailer;
