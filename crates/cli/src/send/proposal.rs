//! `kestrel policy`, `send --out`, `sign` and `submit`: a payment that goes from signer to signer as a file.
//!
//! The file has one nonce and is never signed anew, so all its copies pay once between them. Nothing in it is believed
//! but its signatures.

use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_client::{ErrorKind, Part, Proposal};
use kestrel_ledger::{Address, Policy};
use kestrel_node::home::read_json;

use super::{
    files,
    verdict::{NOTHING_NEW, Never, Repeat},
};
use crate::{params::RETRY_TIMEOUT, remote::Remote, signer, utc::utc};

#[derive(clap::Args)]
pub struct NewPolicy {
    /// How many of the keys must sign each payment
    #[arg(long, value_name = "N")]
    threshold: u8,
    /// Up to 16 addresses of keys, as `kestrel address` prints them, in any order
    #[arg(required = true, value_name = "KEY", value_parser = Address::from_checksummed)]
    keys: Vec<Address>,
}

impl NewPolicy {
    pub fn run(self) -> Result<()> {
        let policy = Policy::new(self.threshold, self.keys)?;
        say!("{}", serde_json::to_string_pretty(&policy)?);
        eprintln!(
            "Its address is {}. Keep the policy with each key: no payment can be made without it.",
            policy.address()
        );
        Ok(())
    }
}

pub fn read(path: &Path) -> Result<Proposal> {
    let proposal: Proposal = read_json(path)?;
    proposal.bundle().with_context(|| format!("cannot take {}", path.display())).map(|_| proposal)
}

/// `send --out`. A second try finds its file, and leaves it as it is. One whose nonce is used may be last month's.
pub async fn write(
    out: &Path,
    (policy, key): (Option<&Path>, Option<Box<dyn kestrel_client::Signer>>),
    parts: &[Part],
    (nonce, until): (Option<u64>, Option<u64>),
    remote: &Remote,
) -> Result<()> {
    let policy = policy.map(read_json::<Policy>).transpose()?;
    let from = policy
        .as_ref()
        .map(Policy::address)
        .or(key.as_ref().map(|it| it.address()))
        .context("give --key")?;
    let mut client = remote.connect_verifying().await?.with_retry_timeout(RETRY_TIMEOUT);
    let mut new = client.propose(from, policy, parts, until).await?;
    let next = new.nonce;
    new.nonce = nonce.unwrap_or(next);
    if !out.exists() {
        ensure!(new.nonce >= next, "the sender's next nonce is {next}");
        key.iter().try_for_each(|it| new.sign(&**it))?;
        files::create(&files::resolve(out.into())?, &new)?;
    }
    let saved = read(out)?;
    let terms = |it: &Proposal| {
        let parts = Vec::from_iter(it.parts.iter().map(|it| Part { is_joined: false, ..*it }));
        (it.chain_id, it.from, parts, nonce.map(|_| it.nonce), it.last_height == u64::MAX)
    };
    ensure!(
        terms(&saved) == terms(&new),
        "{} holds another payment: give --out a new file",
        out.display()
    );
    // With `--nonce` the command names this very payment, and otherwise the next.
    ensure!(nonce.is_some() || saved.nonce >= next, Repeat::of_proposal(out));
    files::sync_name(&files::resolve(out.into())?)?;
    show(&saved)
}

/// Prints every transfer and term, from the bytes that are signed.
pub fn show(proposal: &Proposal) -> Result<()> {
    let bundle = proposal.bundle()?;
    let (first, signers) = (bundle.payments()[0], proposal.signatures.keys());
    say!("bundle   {}\nchain    {}\nfrom     {}", bundle.id(), proposal.chain_id, first.from);
    for it in bundle.payments() {
        let reference =
            it.reference().map(|it| format!(" for {:?}", it.as_str())).unwrap_or_default();
        say!("pays     {} to {}{reference}, with nonce {}", it.amount, it.to, it.nonce);
    }
    let terms = first.terms().context("it has no terms")??;
    match (terms.last_height, terms.last_second) {
        (u64::MAX, u64::MAX) => say!("until    it is paid or cancelled"),
        (height, second) => say!("until    block {height}, and {}", utc(second)),
    }
    for key in signers {
        say!("signed   {key}");
    }
    say!("lacks    {} signatures", proposal.lacks());
    Ok(())
}

#[derive(clap::Args)]
pub struct Sign {
    /// A file from `kestrel send --out`. The signature is added to it
    file: PathBuf,
    /// The signer's key file. Without it, the payment is only shown
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// A program that signs in place of a key file, such as deploy/pkcs11-signer
    #[arg(long, value_name = "COMMAND", conflicts_with = "key")]
    signer: Option<String>,
}

impl Sign {
    pub fn run(self) -> Result<()> {
        let mut proposal = read(&self.file)?;
        show(&proposal)?;
        let Some(key) = signer::open(self.key.as_deref(), self.signer.as_deref())? else {
            return Ok(());
        };
        if io::stdin().is_terminal() {
            eprintln!("Sign this as {}? Type yes.", key.address());
            ensure!(
                io::stdin().lines().next().transpose()?.as_deref() == Some("yes"),
                "nothing was signed"
            );
        }
        proposal.sign(&*key)?;
        let file = files::resolve(self.file)?;
        // Others may have signed since it was shown.
        let (_lock, now) = (crate::rewrite::lock(&file)?, read(&file)?);
        let is_same =
            (now.chain_id, now.bundle()?.id()) == (proposal.chain_id, proposal.bundle()?.id());
        ensure!(is_same, "{} holds another payment by now, so nothing was signed", file.display());
        proposal.signatures.extend(now.signatures);
        files::replace(&file, &proposal)?;
        say!("Signed as {}. It lacks {} more.", key.address(), proposal.lacks());
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Submit {
    /// A file that enough keys have signed, or copies of one that they have signed between them
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    // It spares the wait for a final block. The gain was not measured. It is off because success then no longer
    // means that the payment is made. Turn it on for a payment whose funds are yet to come. See
    // journal/clients/paying-with-bundles.md.
    /// Return once a node has accepted it, which does not mean that it is paid
    #[arg(long)]
    no_wait: bool,
    // It settles a payment from the blocks of a chain that has halted or ended. The gain was not measured. It is off
    // because a chain that continues this one may lack those blocks. Turn it on when an error asks for an earlier
    // chain's blocks. See journal/clients/payments-across-a-refounding.md.
    /// Report its outcome although no quorum confirms that this chain goes on
    #[arg(long)]
    stale: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Submit {
    pub async fn run(self) -> Result<()> {
        let mut proposal = read(&self.files[0])?;
        for file in &self.files[1..] {
            let copy = read(file)?;
            let is_same = (copy.chain_id, copy.bundle()?.id())
                == (proposal.chain_id, proposal.bundle()?.id());
            ensure!(is_same, "{} holds another payment than the first file", file.display());
            proposal.signatures.extend(copy.signatures);
        }
        if let lacks @ 1.. = proposal.lacks() {
            bail!("{NOTHING_NEW}: it lacks {lacks} signatures, which `kestrel sign` adds");
        }
        let (mut run, open) =
            (proposal.seal()?, "it may or may not be paid, and this command finds out safely");
        let mut client = self.remote.connect_for(RETRY_TIMEOUT, self.stale).await.context(open)?;
        say!("transfer {}\nnonce    {}", run.first.id(), proposal.nonce);
        if self.no_wait {
            client.submit_row(&run.first).await.context(open)?;
            eprintln!(
                "Accepted, and not paid yet. The same command without --no-wait waits until it is."
            );
            return Ok(());
        }
        match client.send_run(&mut run).await {
            // Exit code 5 would be taken for the word that the payment is off.
            Err(error) if error.kind() == ErrorKind::Conflict && run.first.is_cancel() => bail!(
                "this cancel has come too late, so the payment may be paid: `kestrel submit` of its own file \
                 tells, or pays it. Or cancel it anew ({error})"
            ),
            Err(error) if error.kind() == ErrorKind::Conflict => bail!(Never::of(&run)),
            sent => sent.context(open)?,
        }
        say!("final at {}", run.settled_at().unwrap_or_default());
        Ok(())
    }
}
