//! The one place where a command gets what signs its payments.

use std::path::Path;

use anyhow::Result;
use kestrel_client::Signer;
use kestrel_node::home::Secret;

/// The signer that `--key` names.
pub fn open(key: &Path) -> Result<Box<dyn Signer>> {
    Ok(Box::new(Secret::read(key)?.account_key()))
}
