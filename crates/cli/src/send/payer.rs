//! A key whose turn it is to pay: it sees the payment before through, signs, and has the library pay.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_client::{ErrorKind, Originals, Part, Run, Signer, VerifyingClient};
use kestrel_ledger::Genesis;

use super::{
    files,
    folder::{Entry, Folder, Label, is_paid, ticket},
    keeper::{Keeper, warn},
    verdict::{self, BadInput},
};
use crate::AlreadySaid;

pub struct Payer {
    pub key: Box<dyn Signer>,
    pub client: VerifyingClient,
    pub genesis: Genesis,
    pub folder: Folder,
    /// That of `--nonce`.
    pub nonce: Option<u64>,
    /// Whether there is a `--name`, which pays once although its file of `--once` is gone.
    pub has_name: bool,
    /// Whether standard output is for the results of `--csv`.
    pub is_quiet: bool,
    pub originals: Option<Originals>,
    /// Why the payment before is not settled. This one is then only looked for, and not sent.
    pub obstacle: Option<anyhow::Error>,
}

impl Payer {
    /// Waits until no other command pays with this key file or this record.
    pub fn take_turn(
        key: Box<dyn Signer>,
        key_file: Option<&Path>,
        record: Option<PathBuf>,
        client: VerifyingClient,
    ) -> Result<Self> {
        let genesis = client.trust().genesis().clone();
        let (mut folder, clone) =
            (Folder::open(key_file.unwrap_or(Path::new("")), record, &genesis)?, client.clone());
        folder.chain_ms = Box::new(move || clone.latest_timestamp());
        Ok(Self {
            key,
            client,
            genesis,
            folder,
            nonce: None,
            has_name: false,
            is_quiet: false,
            originals: None,
            obstacle: None,
        })
    }

    /// Sees the key's last payment through, unless it is `own`. Fails, once, if its command did not wait and
    /// it is not paid.
    pub async fn clear(&mut self, own: Option<&Label>) -> Result<()> {
        let Some(last) = self.folder.last()? else { return Ok(()) };
        let sender = self.key.address();
        if let Some(checkpoint) = &last.checkpoint {
            let reached = self.client.reach_set(checkpoint, &sender, last.height).await;
            reached.context("cannot go on from the key's last payment")?;
        }
        if let Some(height) = last.unproven_at {
            return Ok(self.client.sender(&sender, height).await.map(drop)?);
        }
        let entry = self.folder.read(&last.place)?;
        let Some(mut entry) = entry.filter(|_| own.is_none_or(|it| it.place != last.place)) else {
            return Ok(());
        };
        let used_by = self.see_through(&mut entry).await?;
        self.originals = entry.payment.originals();
        let is_news = entry.label.is_unheard && !is_paid(&entry.payment);
        if is_news {
            self.client.confirm(&mut entry.payment).await?;
            // Said first, since it is not said again once it is saved.
            io::stderr().write_all(format!("error: {}\n", verdict::unheard(&entry)).as_bytes())?;
            entry.label.is_unheard = false;
            self.folder.save(&entry.label, &entry.payment)?;
        }
        if let Some(height) = used_by.filter(|_| entry.payment.outcome().is_none()) {
            self.folder.leave_unproven(last, height)?;
        }
        ensure!(!is_news, AlreadySaid);
        Ok(())
    }

    /// Sends another command's payment until its nonces are used, and returns a height by which they were.
    pub async fn see_through(&mut self, entry: &mut Entry) -> Result<Option<u64>> {
        let (Entry { label, payment }, sender) = (entry, self.key.address());
        self.folder.ensure_own(payment, &sender)?;
        let (folder, genesis) = (&self.folder, &self.genesis);
        let mut keeper = Keeper::of(folder, genesis, label);
        let used_by = self.client.see_through(&*self.key, payment, &mut keeper).await;
        let used_by = used_by.with_context(|| verdict::still_open(payment))?;
        if let Some(height) = used_by {
            // A node that is behind would name a nonce that is used.
            self.client.sender(&sender, height).await?;
        }
        Ok(used_by)
    }

    /// Signs new payments, and saves them in the folder. No other command sends them yet.
    pub async fn sign(
        &mut self,
        mut label: Label,
        rows: &[Part],
        until: Option<u64>,
    ) -> Result<Entry> {
        let mut payment = self.client.prepare_run(&*self.key, rows, until).await?;
        let next = payment.first.transfer.nonce;
        BadInput::check_nonce(self.nonce, next)?;
        if self.has_name {
            self.ensure_knows_names(next)?;
        }
        if next == 0 && self.folder.is_new()? {
            self.folder.vouch_for_names()?;
        }
        if let Some(before) = self.originals.as_ref().filter(|it| it.nonces.end() + 1 == next) {
            payment.no_successor_from = Some(*before.nonces.start());
        }
        if !label.is_named {
            (label.name, payment.stays_lost) = (ticket(&payment).to_string(), true);
        }
        label.is_unfiled = label.file.is_some();
        self.folder.place(&mut label, &payment)?;
        self.folder.save(&label, &payment).inspect_err(|_| self.folder.remove(&label))?;
        Ok(Entry { label, payment })
    }

    fn ensure_knows_names(&self, next_nonce: u64) -> Result<()> {
        let may_lack = self.folder.may_lack_names(next_nonce)?;
        ensure!(!may_lack, verdict::Repeat::of_lost_folder(&self.folder.path));
        Ok(())
    }

    /// Fails unless a name that the folder lacks is proven never to have been signed.
    pub async fn ensure_never_signed(&mut self) -> Result<()> {
        let mut next_nonce = 0;
        if self.folder.is_new()? {
            let sender = self.client.recent_account(&self.key.address(), 0).await?;
            next_nonce = sender.account.unwrap_or_default().nonce;
        }
        self.ensure_knows_names(next_nonce)
    }

    /// Gives a new payment to its caller, in its file of `--once` and on standard output. If that fails, it is
    /// taken back. False if that file exists, and is left as it is.
    pub fn publish(&self, new: &mut Entry) -> Result<bool> {
        let Entry { label, payment } = &*new;
        let Some(file) = &label.file else {
            return self.show(new).inspect_err(|_| self.folder.remove(label)).map(|()| true);
        };
        let is_made = files::create(file, payment);
        if is_made.as_ref().map_or(!file.exists(), |is_made| !is_made) {
            self.folder.remove(label);
        }
        if !is_made? {
            return Ok(false);
        }
        self.note_file(new)?;
        self.show(new).map(|()| true)
    }

    /// From now on the caller may learn that the payment is made, remove its file, and use that path again.
    pub fn note_file(&self, Entry { label, payment }: &mut Entry) -> Result<()> {
        if std::mem::take(&mut label.is_unfiled) {
            self.folder.save(label, payment)
        } else {
            Ok(())
        }
    }

    /// Gives a new payment to a node, and does not wait for a block.
    pub async fn hand_over(&mut self, own: &Entry) -> Result<()> {
        self.folder.set_last(&own.label, &own.payment)?;
        self.client.submit_row(&own.payment.first).await?;
        eprintln!(
            "Accepted, and not paid yet. {} waits until it is.",
            verdict::follow_up(&own.label)
        );
        Ok(())
    }

    pub async fn pay(&mut self, own: &mut Entry, is_new: bool) -> Result<()> {
        let (Entry { label, payment }, folder, genesis) = (&mut *own, &self.folder, &self.genesis);
        if label.is_payroll {
            let total: u128 = payment.parts().map(|it| u128::from(it.amount)).sum();
            eprintln!("{} payments, of {total} in all, are saved.", payment.parts().count());
        }
        let (shown, originals) = (payment.first.transfer, self.originals.clone());
        let mut keeper = Keeper {
            folder,
            genesis,
            label,
            obstacle: self.obstacle.take(),
            is_new,
            nonce: self.nonce,
            originals,
        };
        let paid = self.client.pay(&*self.key, payment, &mut keeper).await;
        if paid.as_ref().is_err_and(|it| it.kind() == ErrorKind::Conflict)
            && std::mem::take(&mut label.is_unheard)
        {
            warn(folder.save(label, payment));
        }
        paid?;
        if shown != own.payment.first.transfer {
            self.show(own)?;
        }
        self.say_final(&own.payment)
    }

    /// Prints a payment's id and its ticket, before it is sent.
    pub fn show(&self, Entry { label, payment }: &Entry) -> Result<()> {
        let (transfer, id, fees) =
            (payment.first.transfer, payment.first.id(), self.genesis.fees());
        // With that id, `--resume` would give the other payment's receipt.
        if label.is_named && !is_paid(payment) && !self.folder.with_id(&id)?.is_empty() {
            return Ok(());
        }
        let fees = if fees.is_zero() { String::new() } else { format!("fees     {fees}\n") };
        let ticket =
            if label.is_named { String::new() } else { format!("ticket   {}\n", label.name) };
        let amount =
            if label.is_all { format!("amount   {}\n", transfer.amount) } else { String::new() };
        let until = payment
            .first
            .last_height()
            .map(|it| format!("until    block {it}\n"))
            .unwrap_or_default();
        self.say(&format!(
            "transfer {id}\nnonce    {}\n{amount}{until}{fees}{ticket}",
            transfer.nonce
        ))
    }

    fn say_final(&self, payment: &Run) -> Result<()> {
        if let Some(chain) = payment.chain(&self.genesis).filter(|it| it != self.genesis.chain_id())
        {
            eprintln!(
                "It was paid on chain {chain}, which this one continues. Heights are that chain's."
            );
        }
        self.say(&format!("final at {}\n", payment.settled_at().unwrap_or_default()))
    }

    /// In one write, so that a kill leaves all of the lines or none.
    fn say(&self, lines: &str) -> Result<()> {
        let said = if self.is_quiet { Ok(()) } else { io::stdout().write_all(lines.as_bytes()) };
        // Only the error's text is kept, because `main` is silent about a broken pipe.
        said.map_err(|error| anyhow!("cannot print: {error}"))
    }
}
