//! What a process tells its twins.

use bytes::Bytes;
use kestrel_ledger::{ChainId, MeshKey, Signature};
use serde::{Deserialize, Serialize};

/// What a process does with its key. One gives way to a twin with a higher stance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stance {
    /// It waits to be promoted.
    Standby,
    /// It has given way, and waits for its twin to end.
    Aside,
    Starting,
    /// It has got as far as this epoch and view. That it believes it may sign would be no rank, since a process
    /// that has just been resumed believes so too.
    Signed(u64, u64),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Beat {
    pub process: u64,
    pub age_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub key: MeshKey,
    pub beat: Beat,
    pub stance: Stance,
    pub heard: Vec<Beat>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signed {
    pub note: Note,
    pub signature: Signature,
    /// Its sender's [term](kestrel_consensus::SignedTerm), which has a signature of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub term: Option<String>,
}

impl Signed {
    pub fn holds(&self, chain: &ChainId) -> bool {
        self.note.key.has_signed_note(chain, &to_json(&self.note), &self.signature)
    }
}

pub fn to_json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("it has a JSON form").into()
}
