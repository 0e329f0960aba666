//! Moves a home from one chain to the one that continues it, and keeps all that was the old chain's:
//!
//! ```text
//! ended-CHAIN/           its genesis and settings. While this is there, the node never runs on that chain
//! data/*/aside-CHAIN/    its state, blocks and votes
//! trust/aside-CHAIN/     its checkpoints, and the marks of a safety violation
//! trust/founded-CHAIN    the home has been given the first state of that chain, which it never is twice
//! ```
//!
//! Each step can be repeated, and a mark keeps the node from starting until the last.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use kestrel_chain::durable::{replace, sync_folder};
use kestrel_ledger::{ChainId, Genesis};

use super::{
    CONFIG_FILE, GENESIS_FILE, Home, HomeError, Memory, PROMOTE_FILE, RESTORED_FILE, TRUST_DIR,
    aside::{UNFINISHED, move_all},
    create_durably, data, data_folders,
    deposed::DeposedMark,
    folders::{ASIDE, list_if_there, present},
    has_had_a_block,
    names::own_entries,
};

const COMMAND: &str = "refound";

impl Home {
    /// Whether the home has left that chain for good.
    pub fn has_ended(&self, chain: &ChainId) -> Result<bool, HomeError> {
        let folder = self.ended_folder(chain);
        folder.try_exists().map_err(HomeError::io(&folder))
    }

    fn ended_folder(&self, chain: &ChainId) -> PathBuf {
        self.path.join(format!("ended-{chain}"))
    }

    fn founded_mark(&self, chain: &ChainId) -> PathBuf {
        self.path.join(TRUST_DIR).join(format!("founded-{chain}"))
    }

    fn unfinished_mark(&self) -> PathBuf {
        self.data.join(format!("{UNFINISHED}{COMMAND}"))
    }

    /// Whether [`Self::refound`] has anything left to do. A node that may have voted on the `new` chain
    /// must not be given its first state once more, whichever genesis the home has now.
    pub fn awaits_refounding(&self, new: &Genesis, with_state: bool) -> Result<bool, HomeError> {
        let (chain, exists) = (*new.chain_id(), |it: PathBuf| it.try_exists());
        let is_resumed = exists(self.unfinished_mark()).map_err(HomeError::io(&self.data))?;
        if !is_resumed {
            self.ensure_no_move()?;
        }
        let was_founded = exists(self.founded_mark(&chain)).map_err(HomeError::io(&self.path))?;
        let has_begun = has_had_a_block(&self.path, &chain) || was_founded && !is_resumed;
        if is_resumed || *self.genesis.chain_id() != chain {
            return if has_begun && with_state {
                Err(HomeError::HasBegun { chain })
            } else {
                Ok(true)
            };
        }
        if has_begun {
            return Ok(false);
        }
        match self.ensure_no_data(|_| false) {
            Err(HomeError::HasData { .. }) if !with_state => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Makes this a home of the `new` chain: a founder's with its first `state`, and else one with an empty disk.
    /// The folder of that state must be on the disk of `data/state`.
    pub fn refound(mut self, new: &Genesis, state: Option<&Path>) -> Result<(), HomeError> {
        let (mark, data) = (self.unfinished_mark(), self.data.clone());
        File::create(&mark).and_then(|_| sync_folder(&data)).map_err(HomeError::io(&mark))?;
        if self.genesis.chain_id() != new.chain_id() {
            self.end_chain(new).map_err(HomeError::io(&self.path))?;
            self.genesis = new.clone();
            self.memory = Memory::open(&self.path, new.chain_id(), &self.key.mesh_key(), false);
        }
        data::name_data(&data, new.chain_id())?;
        self.clear_data().map_err(HomeError::io(&data))?;
        if let Some(state) = state {
            self.found(state)?;
        }
        fs::remove_file(&mark).and_then(|()| sync_folder(&data)).map_err(HomeError::io(&mark))
    }

    /// The genesis file changes last, so the data is the old chain's for as long as that is.
    fn end_chain(&self, new: &Genesis) -> io::Result<()> {
        let old = self.genesis.chain_id();
        let ended = self.ended_folder(old);
        fs::create_dir_all(&ended)?;
        for name in [GENESIS_FILE, CONFIG_FILE] {
            if !ended.join(name).try_exists()? {
                replace(&ended, name, &fs::read(self.path.join(name))?)?;
            }
        }
        sync_folder(&self.path)?;
        self.set_chain_aside(&format!("{ASIDE}{}", Self::aside_name(old)))?;

        let mut config = self.config.clone();
        let chain = &mut config.chain;
        (chain.checkpoint, chain.pinned_blocks, chain.lost_blocks, chain.backups) = <_>::default();
        if config != self.config {
            replace(&self.path, CONFIG_FILE, config.to_toml().as_bytes())?;
        }
        data::unname_data(&self.data)?;
        let text = serde_json::to_string_pretty(new)? + "\n";
        replace(&self.path, GENESIS_FILE, text.as_bytes())
    }

    /// What the data of an ended chain is called while it is aside.
    pub fn aside_name(chain: &ChainId) -> String {
        chain.to_string()[..16].into()
    }

    fn set_chain_aside(&self, aside: &str) -> io::Result<()> {
        let set_aside = |folder: &Path, entries: Vec<PathBuf>| {
            if !entries.is_empty() {
                fs::create_dir_all(folder.join(aside))?;
                move_all(&entries, &folder.join(aside))?;
                sync_folder(folder)?;
            }
            io::Result::Ok(())
        };
        for folder in present(data_folders(&self.data).skip(1))? {
            set_aside(&folder, own_entries(&folder)?)?;
        }
        let named = |folder: &Path, is_old: fn(&str) -> bool| {
            let mut all = list_if_there(folder)?;
            all.retain(|it| it.file_name().and_then(|it| it.to_str()).is_some_and(is_old));
            io::Result::Ok(all)
        };
        let trust = self.path.join(TRUST_DIR);
        let is_old = |it: &str| it.starts_with("checkpoint") || it.contains("safety-violation-");
        set_aside(&trust, named(&trust, is_old)?)?;
        // Such a folder would say that votes are lost. It cannot be read, so it cannot change its parent.
        for lost in named(&self.data, |it| it == "consensus.damaged1")? {
            fs::rename(&lost, lost.with_added_extension(aside))?;
        }
        self.give_up_a_restore()?;
        let marks = present([RESTORED_FILE, PROMOTE_FILE].map(|it| self.data.join(it)))?;
        marks.iter().try_for_each(fs::remove_file)
    }

    fn found(&self, state: &Path) -> Result<(), HomeError> {
        let (trust, to) = (self.path.join(TRUST_DIR), self.state_dir());
        data::move_state(state, &to).map_err(HomeError::io(&to))?;
        data::name_state(&self.path, self.genesis.chain_id())?;
        Self::mark_founder(&self.path, &self.key.mesh_key())?;
        let mark = || {
            // Its operator has chosen it as the key's first home on the new chain.
            DeposedMark::of(self).set(false)?;
            fs::create_dir_all(&trust)?;
            File::create(self.founded_mark(self.genesis.chain_id()))?;
            [trust.clone(), self.chain_dir()].iter().try_for_each(|it| sync_folder(it))
        };
        mark().map_err(HomeError::io(&trust))?;
        create_durably(&self.path, &self.chain_dir())
    }
}
