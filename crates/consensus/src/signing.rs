//! Supplies the signing rule with all that it trusts. The rule itself is [`kestrel_safety`].
//!
//! The vote key is reachable only through `scheme`, which asks the `guard`. That wants `evidence`
//! that a block was executed and synced. The `inquirer` exchanges claims with the other validators, and
//! the marks of the `vote_store` carry this one's over a restart. With those claims go the `terms`.
//! The `keyholder` finds out what this disk may vouch for.

pub(crate) mod evidence;
pub(crate) mod guard;
pub(crate) mod inquirer;
pub(crate) mod inquiry;
pub(crate) mod keyholder;
mod leases;
pub(crate) mod scheme;
pub(crate) mod terms;
#[cfg(test)]
mod tests;
