//! What an operator does at the command line, done with the same commands.

use std::{fs, process::Command, sync::atomic::Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use kestrel_ledger::{Endpoint, Genesis, MeshKey};
use kestrel_node::{
    config::Config,
    home::{self, CONFIG_FILE, GENESIS_FILE, KEY_FILE, Secret},
};

use super::{Local, disk};
use crate::{lab::Lab, scenario::Node};

const SIGNING_KEYS: [&str; 2] = ["0.key", "1.key"];

/// Runs a command to its end, and gives its output or its complaint.
pub fn output(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "the command failed ({}): {}",
        output.status,
        complaint.trim()
    );
    Ok(output.stdout)
}

impl Local {
    pub fn mesh_key(&self, node: Node) -> Result<MeshKey> {
        Ok(Secret::read(&self.home(node).join(KEY_FILE))?.node_key().mesh_key())
    }

    /// `kestrel init` in place of a stopped node's home.
    pub(super) fn init(&self, node: Node, peers: &[Node]) -> Result<()> {
        self.data_to_replace(node)?;
        let home = self.home(node);
        let (old, host) = (home::read_config(&home)?, self.state_address(node)?);
        disk::remove(&home)?;
        let mut init = self.command();
        init.env(home::RUNTIME_DIR, &self.marks.path);
        init.args(["init", "--host", host.host(), "--home"]).arg(&home);
        init.arg("--genesis").arg(self.folder().join(GENESIS_FILE));
        init.arg(format!("--base-port={}", old.listen.api.port()));
        for peer in peers {
            init.arg(format!("--peer={}", self.state_address(*peer)?));
        }
        output(&mut init)?;
        // The lab must reach its API where it did before, and the scenario's window still holds.
        let mut config =
            Config { listen: old.listen, state: old.state, ..home::read_config(&home)? };
        config.chain.trust_disk = true;
        Ok(fs::write(home.join(CONFIG_FILE), config.to_toml())?)
    }

    pub(super) fn add_validator(&self, lab: &Lab, node: Node, via: Option<Node>) -> Result<()> {
        let candidate = self.scratch.path.join("candidate.json");
        let mut describe = self.command();
        describe.args(["validator", "candidate", "--home"]).arg(self.home(node));
        fs::write(&candidate, output(&mut describe)?)?;
        // A scenario may well add a validator while others are down.
        self.govern(lab, via, self.command().args(["validator", "add", "--force"]).arg(candidate))
    }

    pub(super) fn remove_validator(
        &self,
        lab: &Lab,
        node: Node,
        via: Option<Node>,
        force: bool,
    ) -> Result<()> {
        let mut remove = self.command();
        remove.args(["validator", "remove", &self.mesh_key(node)?.to_string()]);
        self.govern(lab, via, remove.args(force.then_some("--force")))
    }

    /// The new keys take the names of the old ones.
    pub(super) fn replace_governors(&self, lab: &Lab) -> Result<()> {
        let file = |name: &str| self.folder().join("governance").join(name);
        let mut replace = self.command();
        replace.args(["validator", "governors", "--threshold=2"]);
        for name in SIGNING_KEYS {
            let address =
                output(self.command().arg("keygen").arg(file(name).with_extension("new")))?;
            replace.arg("--governor").arg(str::from_utf8(&address)?.trim());
        }
        self.govern(lab, None, &mut replace)?;
        SIGNING_KEYS
            .iter()
            .try_for_each(|it| Ok(fs::rename(file(it).with_extension("new"), file(it))?))
    }

    pub(super) fn switch_protocol(
        &self,
        lab: &Lab,
        protocol: u32,
        after_epochs: u64,
        refused: bool,
    ) -> Result<()> {
        let genesis: Genesis = home::read_json(&self.folder().join(GENESIS_FILE))?;
        let epoch = genesis.epochs().of(lab.head.load(Relaxed)) + after_epochs;
        let mut switch = self.command();
        switch.args([
            "validator",
            "switch",
            &format!("--protocol={protocol}"),
            &format!("--epoch={epoch}"),
        ]);
        match self.govern(lab, None, &mut switch) {
            Err(error) if refused && error.to_string().contains("are ready") => Ok(()),
            Ok(()) if refused => bail!("the switch was not refused"),
            outcome => outcome,
        }
    }

    /// Signs a change with two of the test network's governors, and waits until it is final.
    fn govern(&self, lab: &Lab, via: Option<Node>, command: &mut Command) -> Result<()> {
        // A node that was killed a moment ago can still count as up.
        let running = (0..lab.nodes.len()).rev().filter(|node| self.processes.is_running(*node));
        let running = running.filter(|node| via.is_none_or(|via| via == *node));
        let up = running.map(|node| &lab.nodes[node]).filter(|watched| watched.up.load(Relaxed));
        let newest =
            up.max_by_key(|watched| watched.height.load(Relaxed)).context("no node is up")?;
        command
            .args(["--api", newest.client.url(), "--genesis"])
            .arg(self.folder().join(GENESIS_FILE));
        for key in SIGNING_KEYS {
            command.arg("--key").arg(self.folder().join("governance").join(key));
        }
        output(command).map(drop)
    }

    fn state_address(&self, node: Node) -> Result<Endpoint> {
        home::read_config(&self.home(node))?.network.advertise.context("it advertises no address")
    }
}
