//! That another home has taken this one's key over, noted outside `data/`.
//!
//! The terms say so too, but go with the data when a disk is replaced or the chain is founded anew.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
};

use kestrel_chain::durable::sync_folder;

use super::{Home, TRUST_DIR};

/// An empty file in `trust/` that names the key.
#[derive(Clone)]
pub(crate) struct DeposedMark(PathBuf);

impl DeposedMark {
    pub fn of(home: &Home) -> Self {
        Self(home.path().join(TRUST_DIR).join(format!("deposed-{}", home.key.mesh_key())))
    }

    pub fn is_set(&self) -> bool {
        self.0.exists()
    }

    /// Durable on return. It blocks.
    pub fn set(&self, is_wanted: bool) -> io::Result<()> {
        let trust = self.0.with_file_name("");
        match (self.is_set(), is_wanted) {
            (false, true) => {
                fs::create_dir_all(&trust).and_then(|()| File::create(&self.0).map(drop))?
            }
            (true, false) => fs::remove_file(&self.0)?,
            _ => return Ok(()),
        }
        sync_folder(&trust)
    }
}
