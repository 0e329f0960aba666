//! `kestrel join`: a home on a running chain, from the URL of any node and one trusted digest.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_client::{Client, Nodes, VerifyingClient};
use kestrel_ledger::{Checkpoint, Endpoint, Trust, ValidatorSet, unix_ms};
use kestrel_node::home;
use tokio::time::timeout;

use crate::{
    params::RETRY_TIMEOUT, remote::Remote, setup::NewHome, trust_digest::TrustDigest,
    validator::Candidate,
};

const CANDIDATE_FILE: &str = "candidate.json";
const MOST_SUCCESSORS: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// The API of a node of the chain, which need not be trusted. Repeat, or separate with commas
    #[arg(long, value_name = "URL", required = true)]
    from: Vec<String>,
    /// What `kestrel validator checkpoint --digest` prints on a node that you trust
    #[arg(long, value_name = "DIGEST")]
    trust: TrustDigest,
    /// For https, trust the certificate authorities in this PEM file and not the system's
    /// [default: $KESTREL_CA_FILE]
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    #[command(flatten)]
    new: NewHome,
}

impl Args {
    pub async fn run(mut self) -> Result<()> {
        let path = &self.new.home.clone();
        if path.join(home::CONFIG_FILE).exists() {
            self.renew().await?;
        } else {
            let trust = self.fetch().await?;
            self.new.peers.extend(gained(trust.latest(), self.continued(&trust).await?.latest()));
            let is_genesis = trust.checkpoint() == Trust::new(trust.genesis()).checkpoint();
            self.new.write(trust.genesis(), (!is_genesis).then(|| trust.checkpoint()), None)?;
        }
        if home::read_config(path)?.network.advertise.is_some() {
            let file = path.join(CANDIDATE_FILE);
            home::write_json(&file, &Candidate::of_home(path).endorsed()?)?;
            eprintln!("To become a validator, give {} to the governors.", file.display());
        }
        Ok(())
    }

    /// Leaves a home as it is, but for its checkpoint, whose set never goes back.
    async fn renew(&self) -> Result<()> {
        let path = &self.new.home;
        let genesis = home::read_json(&path.join(home::GENESIS_FILE))?;
        let name = path.display();
        ensure!(self.trust.is_of(&genesis), "{name} is the home of a node on another chain");
        let fetched = match self.fetch().await {
            Err(error) if home::read_trust(path, &genesis)?.check_age(unix_ms()).is_ok() => {
                eprintln!("warning: the checkpoint has not expired, and is not renewed: {error}");
                return Ok(());
            }
            fetched => fetched?,
        };
        let own = home::own_checkpoint(path, &genesis);
        if let Some(Checkpoint { set, .. }) = &own
            && set.serial() > fetched.latest().serial()
        {
            ensure!(
                self.continued(&fetched).await?.sets().contains(set),
                "{name} knows later validators than these nodes do: name another node"
            );
        }
        let checkpoint = own.into_iter().fold(fetched.checkpoint(), Checkpoint::or_newer);
        let beside_blocks = Some(home::chain_dir(path)).filter(|it| it.is_dir());
        for folder in [path.join(home::TRUST_DIR)].into_iter().chain(beside_blocks) {
            kestrel_chain::save_own_checkpoint(&folder, &checkpoint)
                .with_context(|| format!("cannot write to {}", folder.display()))?;
        }
        eprintln!("{name} has the newest checkpoint, and keeps its key, settings and data.");
        Ok(())
    }

    fn nodes(&self) -> Result<Nodes> {
        Remote::at(self.from.clone(), self.ca_file.clone()).nodes()
    }

    /// `trust` with the later sets that the nodes prove.
    async fn continued(&self, trust: &Trust) -> Result<Trust> {
        let mut walk = VerifyingClient::trusting(self.nodes()?, trust.clone());
        if !matches!(timeout(RETRY_TIMEOUT, walk.follow_sets()).await, Ok(Ok(()))) {
            eprintln!("warning: no node says whether the digest's validators have been replaced");
        }
        Ok(walk.trust().clone())
    }

    /// What the digest stands for, from the first node that has it.
    async fn fetch(&self) -> Result<Trust> {
        let nodes = self.nodes()?;
        let ask = async |node: &Client| {
            let answer = timeout(RETRY_TIMEOUT, self.fetch_from(node)).await;
            answer.context("it is too slow").flatten().context(node.url().to_owned())
        };
        let mut answers: FuturesUnordered<_> = nodes.all().iter().map(&ask).collect();
        let mut failures = Vec::new();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(trust) => return Ok(trust.check_age(unix_ms()).map(|()| trust)?),
                Err(error) => failures.push(format!("{error:#}")),
            }
        }
        Err(anyhow!("nothing was written: {}", failures.join("; ")))
    }

    async fn fetch_from(&self, node: &Client) -> Result<Trust> {
        let genesis = node.genesis().await?;
        ensure!(self.trust.is_of(&genesis), "it is on another chain, {}", genesis.chain_id());
        if let Some(trust) = self.trust.pin(&genesis, genesis.validators()) {
            return Ok(trust);
        }
        let current = node.validators().await.ok();
        if let Some(trust) = current.and_then(|it| self.trust.pin(&genesis, &it.current)) {
            return Ok(trust);
        }
        // The set has changed since, or the chain is halted. Only the digest is believed of this walk.
        let alone = Nodes::new(vec![node.clone()])?;
        let mut walk = VerifyingClient::new(alone, &genesis).accept_expired();
        for _ in node.repeats() {
            walk.follow_sets().await?;
            if let Some(found) =
                walk.trust().sets().iter().find_map(|set| self.trust.pin(&genesis, set))
            {
                return Ok(found);
            }
        }
        Err(anyhow!("its genesis and validators do not match --trust"))
    }
}

/// Some addresses that the set has gained since the digest was made. All of its own may be gone.
fn gained(then: &ValidatorSet, now: &ValidatorSet) -> Vec<Endpoint> {
    let is_new = |address: &Endpoint| then.iter().all(|it| it.state_address != *address);
    now.iter().map(|it| it.state_address.clone()).filter(is_new).take(MOST_SUCCESSORS).collect()
}
