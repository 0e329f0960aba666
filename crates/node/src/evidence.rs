//! Keeps the proof that a validator has signed votes which contradict each other, in the home, where a wipe leaves it.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
};

use kestrel_chain::durable;
use kestrel_consensus::{Conflict, SignedVote, Step};
use kestrel_ledger::{ChainId, MeshKey};
use parking_lot::Mutex;
use serde_json::json;
use tracing::warn;

const FOLDER: &str = "evidence";
/// So many files are kept of one validator's conflicts of one kind. More would prove no more.
const MOST: usize = 4;

pub struct Evidence {
    home: PathBuf,
    chain: ChainId,
    writing: Mutex<()>,
}

impl Evidence {
    pub fn new(home: &Path, chain: ChainId) -> Self {
        Self { home: home.into(), chain, writing: Mutex::default() }
    }

    /// Blocks on the disk. If that refuses, the log has the proof.
    pub fn keep(&self, Conflict { validator, epoch, view, votes }: &Conflict) {
        let vote = |SignedVote { step, proposal, signature }: &SignedVote| json!({"step": name(*step), "proposal": hex::encode(proposal), "signature": hex::encode(signature)});
        let (key, _turn) = (validator.mesh_key, self.writing.lock());
        let kind = format!("{key}-{}-{}", name(votes[0].step), name(votes[1].step));
        if files(&self.home).filter(|it| it.starts_with(&kind)).count() >= MOST {
            return;
        }
        let proof = json!({"chain_id": self.chain, "validator": validator, "epoch": epoch, "view": view, "votes": votes.each_ref().map(vote)});
        let (folder, file) = (self.home.join(FOLDER), format!("{kind}-{epoch}-{view}.json"));
        let write = || -> io::Result<()> {
            std::fs::create_dir_all(&folder)?;
            durable::replace(&folder, &file, format!("{proof:#}\n").as_bytes())?;
            durable::sync_folder(&self.home)
        };
        match write() {
            Ok(()) => {
                warn!(validator = %key, "a validator has signed conflicting votes: see {FOLDER}/{file}")
            }
            Err(error) => {
                warn!(%error, %proof, "a validator has signed conflicting votes, and the proof cannot be saved")
            }
        }
    }
}

/// How many proofs a home has against each validator. Blocks on the disk.
pub fn count(home: &Path) -> BTreeMap<MeshKey, u64> {
    let mut counts = BTreeMap::new();
    for key in files(home).filter_map(|it| it.split_once('-')?.0.parse().ok()) {
        *counts.entry(key).or_default() += 1;
    }
    counts
}

fn files(home: &Path) -> impl Iterator<Item = String> {
    let entries = home.join(FOLDER).read_dir().into_iter().flatten().flatten();
    entries.filter_map(|it| it.file_name().into_string().ok()).filter(|it| it.ends_with(".json"))
}

fn name(step: Step) -> &'static str {
    match step {
        Step::Notarize => "notarize",
        Step::Finalize => "finalize",
        Step::Nullify => "nullify",
    }
}
