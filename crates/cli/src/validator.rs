//! `kestrel validator`: the set, and changes of it.
//!
//! A change needs the approval of several governors. With all their keys at hand, one command signs
//! and submits it. Otherwise `--out` writes it to a file, which goes from governor to governor for
//! `sign`, offline if they like, and then to `submit`.

mod change;
mod list;

use std::path::PathBuf;

use anyhow::{Context, Result};
use kestrel_ledger::{Action, Endpoint, MeshKey};
use kestrel_node::home::{self, Secret};

use self::change::{Delivery, Signing};
use crate::remote::Remote;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the validators, and the changes that are on their way
    List(list::Args),
    /// Print what governors need in order to add a node. It holds no secret
    Candidate(Candidate),
    /// Add a validator, from the next epoch on
    Add {
        /// A file from `kestrel validator candidate`
        candidate: PathBuf,
        #[command(flatten)]
        signing: Signing,
    },
    /// Remove a validator, from the next epoch on
    Remove {
        /// Its mesh key, as `list` shows it
        validator: MeshKey,
        #[command(flatten)]
        signing: Signing,
    },
    /// Give a validator new addresses, from the next epoch on
    Move {
        /// Its mesh key, as `list` shows it
        validator: MeshKey,
        /// Where other validators will reach it
        #[arg(long, value_name = "HOST:PORT")]
        mesh_address: Endpoint,
        /// Where nodes will ask it for state
        #[arg(long, value_name = "HOST:PORT")]
        state_address: Endpoint,
        #[command(flatten)]
        signing: Signing,
    },
    /// Show a change in a file, and add approvals to it. Needs no network
    Sign {
        /// A file from `--out`
        change: PathBuf,
        /// A governor's key file. Repeat for each
        #[arg(long = "key", value_name = "FILE")]
        keys: Vec<PathBuf>,
        #[command(flatten)]
        remote: Remote,
    },
    /// Send a change that has enough approvals
    Submit {
        /// A file from `--out`
        change: PathBuf,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Print the newest validator set, verified, for nodes and clients to pin
    Checkpoint(Remote),
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::List(args) => args.run().await,
            Self::Candidate(args) => args.run(),
            Self::Add { candidate, signing } => {
                signing.propose(Action::Add(home::read_json(&candidate)?)).await
            }
            Self::Remove { validator, signing } => signing.propose(Action::Remove(validator)).await,
            Self::Move { validator: mesh_key, mesh_address, state_address, signing } => {
                signing.propose(Action::Move { mesh_key, mesh_address, state_address }).await
            }
            Self::Sign { change, keys, remote } => change::sign(&change, &keys, &remote.genesis()?),
            Self::Submit { change, delivery } => delivery.submit(&home::read_json(&change)?).await,
            Self::Checkpoint(remote) => {
                let mut client = remote.verifying_client()?;
                remote.connect(Some(client.trust().genesis())).await?;
                client.follow_sets().await?;
                say!("{}", serde_json::to_string_pretty(&client.trust().checkpoint())?);
                Ok(())
            }
        }
    }
}

#[derive(clap::Args)]
pub struct Candidate {
    /// The node's home, for its key and its ports
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR", required_unless_present = "key")]
    home: Option<PathBuf>,
    /// The node's key file, where there is no home yet
    #[arg(long, value_name = "FILE", requires_all = ["mesh_address", "state_address"])]
    key: Option<PathBuf>,
    /// Where other validators reach it [default: the advertised host, at the mesh port]
    #[arg(long, value_name = "HOST:PORT")]
    mesh_address: Option<Endpoint>,
    /// Where nodes ask it for state [default: the advertised address]
    #[arg(long, value_name = "HOST:PORT")]
    state_address: Option<Endpoint>,
}

impl Candidate {
    fn run(self) -> Result<()> {
        let (mut mesh, mut state) = (self.mesh_address, self.state_address);
        let key = match (self.key, self.home) {
            (Some(key), _) => key,
            (None, home) => {
                let home = home.context("pass --home or --key")?;
                let config = home::read_config(&home)?;
                state = state.or(config.network.advertise);
                let beside =
                    |state: &Endpoint| Endpoint::new(state.host(), config.listen.mesh.port()).ok();
                mesh = mesh.or(state.as_ref().and_then(beside));
                home.join(home::KEY_FILE)
            }
        };
        let (mesh, state) = mesh.zip(state).context(
            "the node's address is not known: pass --state-address, or set network.advertise",
        )?;
        let candidate = Secret::read(&key)?.node_key().candidate(mesh, state);
        say!("{}", serde_json::to_string_pretty(&candidate)?);
        Ok(())
    }
}
