//! Parses what a node says, within a bound on memory.

use serde::de::DeserializeOwned;

use crate::{Error, params::MAX_JSON_VALUES};

/// JSON from a node. Two bytes of it can take a hundred in memory, so its values are counted first.
pub(crate) fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, Error> {
    if json.iter().filter(|it| matches!(it, b'[' | b'{' | b',')).count() > MAX_JSON_VALUES {
        return Err(Error::malformed("it has too many values"));
    }
    serde_json::from_slice(json).map_err(Error::malformed)
}
