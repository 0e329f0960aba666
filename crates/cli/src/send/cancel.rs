//! `kestrel cancel`. It saves no wish: a payment is called off only by a final block, which every copy of it can read.

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_client::{Record, Run, VerifyingClient};
use serde_json::Value;

use super::{
    files,
    folder::{Entry, Folder, Label, ticket},
    keeper::{Keeper, warn},
    payer::Payer,
    payroll, proposal,
    verdict::{Never, OtherRows, describe},
};
use crate::{params::RETRY_TIMEOUT, remote::Remote, signer};

const OPEN: &str = "it may or may not be paid, and this command goes on safely";

#[derive(clap::Args)]
pub struct Cancel {
    /// The payment's name or ticket, or its file of --once or --out
    name: String,
    /// The sender's key file
    #[arg(long, value_name = "FILE", required_unless_present_any = ["out", "signer"])]
    key: Option<PathBuf>,
    /// A program that signs in place of a key file, such as deploy/pkcs11-signer
    #[arg(long, value_name = "COMMAND", conflicts_with = "key")]
    signer: Option<String>,
    /// Send nothing: write the cancel to this new file, for a shared account's keys to sign and submit
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// That of `kestrel send`
    #[arg(long, value_name = "FILE", conflicts_with = "out")]
    record: Option<PathBuf>,
    #[command(flatten)]
    remote: Remote,
}

/// For a file of `--out`, which keeps no outcome.
struct Unsaved;

impl Record for Unsaved {
    fn before_sending(&mut self, _: &Run) -> io::Result<()> {
        Ok(())
    }
}

impl Cancel {
    pub async fn run(self) -> Result<()> {
        let (file, key) =
            (Path::new(&self.name), signer::open(self.key.as_deref(), self.signer.as_deref())?);
        let mut client = self.remote.connect_verifying().await?.with_retry_timeout(RETRY_TIMEOUT);
        if let Some(out) = &self.out {
            let target = proposal::read(file)?;
            ensure!(
                target.chain_id == *client.trust().genesis().chain_id(),
                "it is for another chain, and counts only there"
            );
            let mut cancel = target.cancellation(&mut client).await?;
            key.iter().try_for_each(|it| cancel.sign(&**it))?;
            ensure!(
                files::create(&files::resolve(out.clone())?, &cancel)?,
                "{} exists",
                out.display()
            );
            eprintln!("Once this is final, it has ended every payment with one of its nonces.");
            return proposal::show(&cancel);
        }
        let (key, key_file) = (key.context("give --key")?, self.key.as_deref());
        let mut payer = Payer::take_turn(key, key_file, self.record.clone(), client)?;
        payer.folder.take_in_record(&payer.key.address())?;
        let (is_file, named) = match payer.folder.at_path(file)? {
            Some(saved) => (false, Some(saved)),
            None => meant(&payer.folder, &self.name)?,
        };
        if is_file && files::read::<Value>(file)?.is_some_and(|it| it.get("parts").is_some()) {
            let mut target = proposal::read(file)?;
            ensure!(
                target.policy.is_none(),
                "a shared account's cancel needs its signers too: give --out"
            );
            target.sign(&*payer.key)?;
            let mut run = target.seal()?;
            name_others(&mut payer, &run).await?;
            payer.client.cancel(&*payer.key, &mut run, &mut Unsaved).await.context(OPEN)?;
            return conclude(&run, &Label::default());
        }
        let Entry { mut label, mut payment } =
            match is_file.then(|| files::load(file)).transpose()?.flatten() {
                Some(run) => {
                    let (path, rows) = (files::resolve(file.into())?, Vec::from_iter(run.parts()));
                    let (is_payroll, name) = (run.rows().count() > 1, self.name.clone());
                    let label = Label {
                        name,
                        is_named: true,
                        is_payroll,
                        file: Some(path.clone()),
                        ..Label::default()
                    };
                    payer.with_its_copy(label, &path, run, &rows)?
                }
                None => named.with_context(|| {
                    format!(
                        "{} has no payment of that name, and there is no such file",
                        payer.folder.path.display()
                    )
                })?,
            };
        name_others(&mut payer, &payment).await?;
        // Its outcome is about to be heard.
        label.is_unheard = false;
        payer.folder.tell_first_nonce(&mut payment)?;
        let mut keeper = Keeper::of(&payer.folder, &payer.genesis, &mut label);
        payer.client.cancel(&*payer.key, &mut payment, &mut keeper).await.context(OPEN)?;
        warn(payer.folder.note_ending(&label, &payment));
        conclude(&payment, &label)
    }
}

/// Whether `name` means the file with that path, and otherwise the folder's payment with that name.
/// It fails if it could mean several, since the one that is left would still be paid.
fn meant(folder: &Folder, name: &str) -> Result<(bool, Option<Entry>)> {
    let (file, mut named) = (Path::new(name), folder.all_named(name)?);
    if file.is_file() && named.iter().all(|it| it.label.file.is_some()) {
        return Ok((true, None));
    }
    let in_file = files::load(file).ok().flatten();
    if in_file.as_ref().is_some_and(|run| named.iter().any(|it| ticket(&it.payment) == ticket(run)))
    {
        return Ok((true, None));
    }
    let saved = named.iter().map(|it| (folder.path_of(&it.label), &it.payment));
    let all = Vec::from_iter(saved.chain(in_file.iter().map(|it| (Path::new(".").join(file), it))));
    ensure!(all.len() < 2, OtherRows::ambiguous(name, &all));
    Ok((false, named.pop()))
}

/// Says what else a cancel of `target` ends or wakes.
async fn name_others(payer: &mut Payer, target: &Run) -> Result<()> {
    let Some(first) =
        target.rows().filter(|it| it.outcome().is_none()).map(|it| it.transfer.nonce).min()
    else {
        return Ok(());
    };
    let next = next_nonce(&mut payer.client, target).await?;
    if first < next {
        return Ok(());
    }
    eprintln!("Cancelling {}.", describe(target));
    let spares_successors = !payer.genesis.ancestors().is_empty();
    if next < first {
        let but = if spares_successors { ", unless that was made anew" } else { "" };
        eprintln!("That also ends any payment with a nonce from {next} to {}{but}.", first - 1);
    }
    let last = payer.folder.last()?.map(|it| payer.folder.read(&it.place)).transpose()?.flatten();
    let is_other = |it: &Entry| {
        it.payment.outcome().is_none() && it.payment.first.transfer != target.first.transfer
    };
    if let Some(Entry { label, payment }) = last.filter(is_other) {
        let may_go_on = spares_successors && payment.rows().any(|it| it.origin.is_some());
        let does = match payment.first.transfer.nonce <= target.last_nonce() {
            true if may_go_on => "takes the nonce of",
            true => "ends",
            false => "may wake",
        };
        eprintln!("It {does} {}, which is open under the name {}.", describe(&payment), label.name);
    }
    Ok(())
}

async fn next_nonce(client: &mut VerifyingClient, run: &Run) -> Result<u64> {
    Ok(client
        .account(&run.first.transfer.from)
        .await
        .context(OPEN)?
        .account
        .unwrap_or_default()
        .nonce)
}

fn conclude(run: &Run, label: &Label) -> Result<()> {
    if label.is_payroll {
        payroll::print(label.lines(), run, true)?;
    }
    match run.outcome().context(OPEN)? {
        outcome if outcome.paid => {
            bail!("too late: {} was paid in block {}", describe(run), outcome.height)
        }
        _ if run.rows().any(|it| it.is_paid()) => {
            bail!("too late for a part: it is {}", Never::of(run))
        }
        _ if label.is_payroll => eprintln!("{}", Never::of(run)),
        _ => say!("{}", Never::of(run)),
    }
    Ok(())
}
